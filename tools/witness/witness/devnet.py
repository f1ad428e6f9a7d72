"""A development network whose validators are this process's children, and harm to their disks."""

import contextlib
import json
import os
import random
import shutil
import signal
import socket
import subprocess
from collections.abc import Iterable, Sequence
from itertools import count
from pathlib import Path

ROOT = Path(__file__).resolve().parents[3]
_STATE_BYTES_A_FLIP = 64 << 10
_CHANGE_S_MAX = 150
_MARKS = "validator.key.voted*"


def tollgate(*arguments: object, release: Path = ROOT) -> None:
    command = [str(each) for each in (release / "tollgate", *arguments)]
    subprocess.run(command, check=True, stdout=subprocess.DEVNULL)


def launch(
    log: Path, release: Path, *arguments: object, cores: Sequence[int] = ()
) -> subprocess.Popen[bytes]:
    """In a session of its own, as `devnet up` does, since Linux shares the cores by session."""
    with log.open("ab") as output:
        pin = ["taskset", "-c", ",".join(map(str, cores))] if cores else []
        command = [str(each) for each in (*pin, release / "tollgate", *arguments)]
        return subprocess.Popen(command, stdout=output, stderr=output, start_new_session=True)


class Devnet:
    def __init__(self, folder: Path, validators: int, purses: int, release: Path) -> None:
        self.folder = folder
        self.releases = [release] * validators
        """What each validator is next started from."""
        self.may_lie = False
        """Whether those that start from now on obey `lie`."""
        self._cores: dict[int, list[int]] = {}
        self._moves = count()
        self._processes: dict[int, subprocess.Popen[bytes]] = {}
        try:
            shape = "--validators", validators, "--purses", purses, "--regions", "four"
            tollgate("devnet", "up", "--dir", folder, *shape, release=release)
        finally:
            tollgate("devnet", "down", "--dir", folder)

    def give_cores(self, counts: list[int]) -> None:
        """So many of its own to each validator in turn. The probes and the load keep the rest."""
        free = sorted(os.sched_getaffinity(0))
        if sum(counts) >= len(free):
            raise ValueError(f"{len(free)} cores leave none for the load")
        for validator, cores in enumerate(counts):
            self._cores[validator], free = free[:cores], free[cores:]
        os.sched_setaffinity(0, free)

    def start(self, validators: Iterable[int]) -> None:
        for validator in validators:
            own = self._own(validator)
            command = self.releases[validator], "node", "--config", own / "config.json"
            options = ["--may-lie"] if self.may_lie else []
            cores = self._cores.get(validator, [])
            self._processes[validator] = launch(own / "node.log", *command, *options, cores=cores)

    def signal(self, validators: Iterable[int], number: signal.Signals) -> None:
        for validator in validators:
            self._processes[validator].send_signal(number)

    def kill(self, validators: list[int]) -> None:
        self.signal(validators, signal.SIGKILL)
        for validator in validators:
            self._processes.pop(validator).wait()

    def stop(self) -> None:
        self.kill(list(self._processes))

    def exited(self) -> list[int]:
        """Those that ended by themselves."""
        return [index for index, each in self._processes.items() if each.poll() is not None]

    def resume(self, validator: int) -> None:
        """Gives its operator's word that it may go on without silent peers and lost disks."""
        # It may have stopped waiting meanwhile.
        with contextlib.suppress(subprocess.CalledProcessError):
            tollgate("resume", "--config", self._own(validator) / "config.json")

    def partition(self, side: list[int]) -> None:
        tollgate("devnet", "partition", "--dir", self.folder, "--side", ",".join(map(str, side)))

    def heal(self) -> None:
        tollgate("devnet", "heal", "--dir", self.folder)

    def lie(self, validator: int, lie: str) -> None:
        draft = self._own(validator) / "lie.new"
        draft.write_text(lie)
        draft.rename(self._own(validator) / "lie")

    def stop_lying(self, validator: int) -> None:
        """Raises unless it did lie."""
        own = self._own(validator)
        lie = (own / "lie").read_text()
        (own / "lie").unlink()
        said = (own / "node.log").read_text(errors="replace").lower().replace("_", "-")
        if f"lying: {lie}" not in said:
            raise ValueError(f"validator {validator} did not tell the lie {lie}")

    def propose_move(self, members: list[int]) -> None:
        """A change of committee that keeps every seat, but moves the first to another region."""
        card = self._card(members[0])
        regions = [each for each in ("us-east", "us-west", "europe") if each != card["region"]]
        self._propose_card(members, card | {"region": regions[next(self._moves) % 2]})

    def propose_return(self, members: list[int], leaver: int) -> None:
        self._propose_card(members, self._card(leaver))

    def propose_joiner(self, members: list[int]) -> int:
        """Makes a new validator's folder, and returns its number."""
        joiner = len(self.releases)
        self.releases.append(ROOT)
        own, (peer, api) = self._own(joiner), _free_addresses(2)
        addresses = "--peer", peer, "--api", f"http://{api}"
        tollgate("validator-key", "--dir", own, "--region", "europe", *addresses)
        shutil.copy(self._own(0) / "config.json", own)
        self._propose(members, "--add", own / "card.json")
        return joiner

    def add_follower(self, sources: list[str]) -> tuple[int, str]:
        """Makes a follower's folder, and returns its number among the processes, and its API."""
        number = len(self.releases)
        self.releases.append(ROOT)
        own, (api,) = self._own(number), _free_addresses(1)
        addresses = "--peer", api, "--api", f"http://{api}"
        tollgate("validator-key", "--dir", own, "--region", "europe", *addresses)
        config = json.loads((self._own(0) / "config.json").read_bytes())
        config |= {"apiListen": api, "follow": {"sources": sources, "onlySources": True}}
        (own / "config.json").write_text(json.dumps(config))
        return number, f"http://{api}"

    def propose_leaver(self, members: list[int], leaver: int) -> None:
        self._propose(members, "--remove", members.index(leaver))

    def submit_change(self) -> None:
        self._committee("submit", "--timeout", _CHANGE_S_MAX)

    def format(self, validator: int) -> None:
        tollgate("format", "--config", self._own(validator) / "config.json")

    def _card(self, validator: int) -> dict[str, object]:
        card: dict[str, object] = {"format": "tollgate-validator-card", "version": 1}
        own = self._own(validator) / "card.json"
        if own.exists():
            card |= json.loads(own.read_bytes())
        else:
            card |= json.loads((self.folder / "network.json").read_bytes())["validators"][validator]
        return card

    def _propose_card(self, members: list[int], card: object) -> None:
        (self.folder / "card.json").write_text(json.dumps(card))
        self._propose(members, "--add", self.folder / "card.json")

    def _propose(self, members: list[int], *change: object) -> None:
        (self.folder / "change.json").unlink(missing_ok=True)
        self._committee("propose", *change, "--out")
        keys = (self._own(each) / "validator.key" for each in members)
        self._committee("approve", *(f"--key={key}" for key in keys))

    def _committee(self, *arguments: object) -> None:
        change, network = self.folder / "change.json", self.folder / "network.json"
        tollgate("committee", *arguments, change, "--network", network)

    def upgrade(self, validator: int) -> None:
        self.releases[validator] = ROOT

    def wipe(self, validator: int) -> None:
        shutil.rmtree(self._own(validator) / "data")

    def save_disk(self, validator: int) -> None:
        """Copies a paused validator's disk, as a volume snapshot would."""
        saved = self._own(validator) / "saved-data"
        shutil.rmtree(saved, ignore_errors=True)
        # A rename or deletion that was under way may still land, so a file can vanish.
        shutil.copytree(self._own(validator) / "data", saved, copy_function=_copy_if_there)
        for mark in self._own(validator).glob(_MARKS):
            _copy_if_there(mark, saved)

    def roll_back(self, validator: int, keeps_mark: bool) -> None:
        """Without the mark beside its key, only peers can show that the disk is old."""
        saved = self._own(validator) / "saved-data"
        for mark in list((saved if keeps_mark else self._own(validator)).glob(_MARKS)):
            mark.unlink()
        for mark in list(saved.glob(_MARKS)):
            mark.rename(self._own(validator) / mark.name)
        self.wipe(validator)
        saved.rename(self._own(validator) / "data")

    def tear(self, validator: int, chance: random.Random) -> None:
        """Cuts the end off the newest file of each kind, synced or not."""
        for file in {file.name.split("-")[0]: file for file in self._files(validator)}.values():
            with file.open("r+b") as opened:
                opened.truncate(max(0, _written_bytes(file) - chance.randint(1, 20_000)))

    def corrupt(self, validator: int, chance: random.Random) -> None:
        """Flips a bit in about half of the files."""
        for file in self._files(validator):
            if chance.random() < 0.5:
                _flip(file, 1, chance)

    def corrupt_state(self, validator: int, chance: random.Random) -> None:
        """Flips many bits, since most of the state's log is never read again."""
        for file in self._files(validator):
            if file.name.startswith("state-"):
                with contextlib.suppress(FileNotFoundError):
                    _flip(file, 1 + file.stat().st_size // _STATE_BYTES_A_FLIP, chance)

    def _files(self, validator: int) -> list[Path]:
        store = self._own(validator) / "data" / "store"
        return sorted(file for file in store.iterdir() if _size_if_there(file))

    def _own(self, validator: int) -> Path:
        return self.folder / f"validator-{validator}"


def _free_addresses(count: int) -> list[str]:
    """Below the ports that the kernel gives to outgoing connections, as a devnet's are."""
    found: set[str] = set()
    while len(found) < count:
        port = random.randrange(10_000, 32_768)
        with contextlib.suppress(OSError), socket.create_server(("127.0.0.1", port)):
            found.add(f"127.0.0.1:{port}")
    return list(found)


def _written_bytes(file: Path) -> int:
    """The vote log ends in zeros that only reserve room."""
    return len(file.read_bytes().rstrip(b"\0"))


def _flip(file: Path, bits: int, chance: random.Random) -> None:
    written = max(1, _written_bytes(file))
    with file.open("r+b", buffering=0) as opened:
        for at in (chance.randrange(written) for _ in range(bits)):
            byte = os.pread(opened.fileno(), 1, at)[0] ^ 1 << chance.randrange(8)
            os.pwrite(opened.fileno(), bytes([byte]), at)


def _size_if_there(file: Path) -> int:
    with contextlib.suppress(FileNotFoundError):
        return file.stat().st_size
    return 0


def _copy_if_there(source: str | Path, target: str | Path) -> None:
    with contextlib.suppress(FileNotFoundError):
        shutil.copy(source, target)
