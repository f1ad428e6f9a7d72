"""A development network whose validators are this process's children, and harm to their disks."""

import contextlib
import random
import shutil
import signal
import subprocess
from collections.abc import Iterable
from pathlib import Path

ROOT = Path(__file__).resolve().parents[3]
TOLLGATE = ROOT / "tollgate"


def tollgate(*arguments: object) -> None:
    subprocess.run([TOLLGATE, *map(str, arguments)], check=True, stdout=subprocess.DEVNULL)


def launch(log: Path, *arguments: object) -> subprocess.Popen[bytes]:
    """In a session of its own, as `devnet up` does, since Linux shares the cores by session."""
    with log.open("ab") as output:
        command = [str(each) for each in (TOLLGATE, *arguments)]
        return subprocess.Popen(command, stdout=output, stderr=output, start_new_session=True)


class Devnet:
    def __init__(self, folder: Path, validators: int, purses: int) -> None:
        self.folder = folder
        self._processes: dict[int, subprocess.Popen[bytes]] = {}
        try:
            shape = "--validators", validators, "--purses", purses, "--regions", "four"
            tollgate("devnet", "up", "--dir", folder, *shape)
        finally:
            tollgate("devnet", "down", "--dir", folder)

    def start(self, validators: Iterable[int]) -> None:
        for validator in validators:
            own = self._own(validator)
            config = own / "config.json"
            self._processes[validator] = launch(own / "node.log", "node", "--config", config)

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

    def partition(self, side: list[int]) -> None:
        tollgate("devnet", "partition", "--dir", self.folder, "--side", ",".join(map(str, side)))

    def heal(self) -> None:
        tollgate("devnet", "heal", "--dir", self.folder)

    def wipe(self, validator: int) -> None:
        shutil.rmtree(self._own(validator) / "data")

    def save_disk(self, validator: int) -> None:
        """Copies a paused validator's disk, as a volume snapshot would."""
        saved = self._own(validator) / "saved-data"
        shutil.rmtree(saved, ignore_errors=True)
        # A rename or deletion that was under way may still land, so a file can vanish.
        shutil.copytree(self._own(validator) / "data", saved, copy_function=_copy_if_there)

    def roll_back(self, validator: int) -> None:
        self.wipe(validator)
        (self._own(validator) / "saved-data").rename(self._own(validator) / "data")

    def tear(self, validator: int, chance: random.Random) -> None:
        """Cuts the end off the newest file of each kind, synced or not."""
        for file in {file.name.split("-")[0]: file for file in self._files(validator)}.values():
            with file.open("r+b") as opened:
                opened.truncate(max(0, file.stat().st_size - chance.randint(1, 20_000)))

    def corrupt(self, validator: int, chance: random.Random) -> None:
        """Flips a bit in about half of the files."""
        for file in self._files(validator):
            if chance.random() < 0.5:
                content = bytearray(file.read_bytes())
                content[chance.randrange(len(content))] ^= 1 << chance.randrange(8)
                file.write_bytes(content)

    def _files(self, validator: int) -> list[Path]:
        store = self._own(validator) / "data" / "store"
        return sorted(file for file in store.iterdir() if file.stat().st_size)

    def _own(self, validator: int) -> Path:
        return self.folder / f"validator-{validator}"


def _copy_if_there(source: str, target: str) -> None:
    with contextlib.suppress(FileNotFoundError):
        shutil.copy(source, target)
