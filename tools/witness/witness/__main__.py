"""The commands. Exit 0 means that every promise held, 1 that one did not, and 2 a wrong call."""

import argparse
import gc
import json
import resource
import signal
import sys
import tempfile
import threading
import time
from base64 import b64decode
from collections.abc import Iterator
from contextlib import closing, contextmanager
from dataclasses import replace
from pathlib import Path
from subprocess import SubprocessError

from witness import account, club, coin, diary, followers, reads, record
from witness.closing import Closer, StalledError, await_ready, await_receipt, follow
from witness.devnet import ROOT, Devnet, tollgate
from witness.evidence import Evidence
from witness.generators import Generators
from witness.load import Load
from witness.nemesis import NAMED_ROUNDS, ROUNDS, Nemesis
from witness.network import Api, Network
from witness.probes import Probes, Programs
from witness.record import Header, Recorder, now_ms
from witness.report import Report
from witness.wire import BadProofError, Sizes

_AFTERMATH_S = 5
_TRANSFER, _ECHO = ROOT / "examples" / "transfer.rho", Path(__file__).parents[1] / "echo.rho"


def run_faults(options: argparse.Namespace) -> bool:
    folder, devnet = _new_devnet(options)
    devnet.may_lie = "lie" in (options.rounds or ROUNDS)
    generators = Generators(devnet, options)
    has_finished = False
    try:
        names = club.PROGRAMS + coin.PROGRAMS if options.contracts != "plain" else ()
        clubs = {name: _program(club.SOURCES / f"{name}.rho") for name in names}
        pay = _program(account.PAY) if options.release == ROOT else b""
        programs = Programs(_program(_TRANSFER), _program(_ECHO), clubs, pay)
        network = Network.read(devnet.folder)
        recording = _recording(network, programs, folder / "record.jsonl", options.seed)
        with recording as (api, probes):
            devnet.start(api.members)
            closer = Closer(api, await_ready(api))
            nemesis = Nemesis(devnet, api, probes, options.seed)
            with probes.running(), generators.running():
                time.sleep(options.lead + options.ramp + options.warm_up)
                has_recovered = _do_rounds(nemesis, options.rounds or ROUNDS)
                time.sleep(_AFTERMATH_S)
            with generators.audited():
                closer.close(probes.purses, probes.confirmed)
            if has_recovered and not options.rounds:
                with probes.running():
                    nemesis.do_the_worst()
                    time.sleep(_AFTERMATH_S)
            if devnet.exited():
                raise StalledError(f"validators {devnet.exited()} exited by themselves")
            has_finished = has_recovered and not generators.has_failed
    except StalledError as stalled:
        print(f"FAILED: {stalled}", file=sys.stderr)
    finally:
        devnet.stop()
    return _judge([folder / "record.jsonl"], sorted(folder.glob("load-*.jsonl"))) and has_finished


def _do_rounds(nemesis: Nemesis, names: list[str]) -> bool:
    """One that stalls ends them. The network may come back without the load, and show a loss."""
    try:
        for name in names:
            nemesis.do(name)
    except StalledError as stalled:
        print(f"FAILED: {stalled}", file=sys.stderr)
        return False
    return True


def run_followers(options: argparse.Namespace) -> bool:
    folder, devnet = _new_devnet(options)
    generators = Generators(devnet, options)
    try:
        programs = Programs(_program(_TRANSFER), _program(_ECHO))
        harmed = followers.Followers(devnet, options.seed)
        recording = _recording(harmed.network, programs, folder / "record.jsonl", options.seed)
        with recording as (api, probes):
            devnet.start([*api.members, *harmed.processes])
            closer = Closer(api, await_ready(api))
            with probes.running(), generators.running():
                time.sleep(options.lead + options.ramp + options.warm_up)
                for name in options.rounds or followers.ROUNDS:
                    harmed.do(name, api, probes)
                time.sleep(_AFTERMATH_S)
            with generators.audited():
                closer.close(probes.purses, probes.confirmed)
            if devnet.exited():
                raise StalledError(f"processes {devnet.exited()} exited by themselves")
    finally:
        devnet.stop()
    is_clean = _judge([folder / "record.jsonl"], sorted(folder.glob("load-*.jsonl")))
    return is_clean and not generators.has_failed


def _new_devnet(options: argparse.Namespace) -> tuple[Path, Devnet]:
    folder: Path = options.dir or Path(tempfile.mkdtemp(prefix="witness-")) / "run"
    folder.mkdir(parents=True)
    print(f"seed {options.seed}; the record and the logs are in {folder}", file=sys.stderr)
    devnet = Devnet(folder.resolve() / "net", options.validators, options.purses, options.release)
    devnet.give_cores(options.cores)
    return folder, devnet


def run_record(options: argparse.Namespace) -> bool:
    is_over = threading.Event()
    signal.signal(signal.SIGUSR1, lambda *_: is_over.set())
    _say("opening")
    programs = Programs(_program(options.program), _program(options.echo))
    network = Network.read(options.network)
    with _recording(network, programs, options.out, options.seed) as (api, probes):
        follow(api)
        closer = Closer(api, await_ready(api))
        with probes.running():
            await_receipt(probes.confirmed, since_ms=0)
            _say("probing")
            is_over.wait(options.seconds)
        _say("closing")
        closer.close(probes.purses, probes.confirmed)
    _say("closed")
    return True


def run_begin(options: argparse.Namespace) -> bool:
    network = Network.read(options.network)
    diary.begin(options.faults, network, options.name, options.victims, options.dead, now_ms())
    return True


def run_end(options: argparse.Namespace) -> bool:
    diary.end(options.faults, now_ms())
    return True


def run_check(options: argparse.Namespace) -> bool:
    return _judge(options.records, options.load)


def run_reads(options: argparse.Namespace) -> bool:
    network = Network.read(options.network)
    answers = (answer for file in options.answers for answer in reads.saved_in(file))
    chain = reads.certified_chain(network)
    counts = reads.judge(answers, chain, Sizes(len(network.apis)), options.value)
    print(json.dumps(counts))
    return bool(counts) and "wrong" not in counts


def _judge(records: list[Path], loads: list[Path]) -> bool:
    # Evidence has no cycles to look for, and may hold millions of receipts.
    gc.disable()
    lines = (line for path in records for line in record.read(path))
    report = Report(Evidence.of(lines, Load.read(loads)))
    print(report.text())
    return report.is_clean()


def _say(stage: str) -> None:
    print(stage, "at", now_ms(), flush=True)


def _program(file: Path) -> bytes:
    """From its source, or already built."""
    with tempfile.TemporaryDirectory() as scratch:
        built = file
        if file.suffix == ".rho":
            built = Path(scratch) / "program.json"
            tollgate("build", file, "--out", built)
        return b64decode(json.loads(built.read_bytes())["program"])


@contextmanager
def _recording(
    network: Network, programs: Programs, out: Path, seed: int
) -> Iterator[tuple[Api, Probes]]:
    if network.users < 2:
        raise ValueError("the network has no development purses for the probes to spend")
    with closing(Recorder(out)) as recorder:
        domain, leaders = network.domain.hex(), network.rota.order
        header = Header(len(network.apis), domain, network.vote_keys, leaders)
        recorder.write(replace(header, deposit_price=network.deposit_price))
        api = Api(network, recorder)
        yield api, Probes(network, api, programs, seed)


def _parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(prog="tools/witness/run", description=__doc__)
    commands = parser.add_subparsers(required=True)
    faults = commands.add_parser("faults", help="harm a new local network under load, and check")
    faults.set_defaults(run=run_faults)
    following = commands.add_parser("followers", help="the same, for followers and their sources")
    following.set_defaults(run=run_followers)
    following.add_argument("--rounds", nargs="+", choices=followers.ROUNDS, help="these alone")
    for harming in (faults, following):
        harming.add_argument("--dir", type=Path, help="a new folder for the network and the record")
        harming.add_argument(
            "--validators", type=int, default=13, choices=range(4, 65), metavar="N"
        )
        harming.add_argument("--purses", type=int, default=2_000_000)
        harming.add_argument("--rate", type=int, default=833, help="of the freight workload")
        harming.add_argument("--contracts", default="plain", choices=("plain", "services", "both"))
        harming.add_argument(
            "--cores", type=int, nargs="+", default=[], help="of its own, for each validator"
        )
        harming.add_argument("--ramp", type=int, default=0, help="seconds that rise to the rate")
        harming.add_argument(
            "--audit-after", type=int, metavar="S", help="the load lasts so long, and is audited"
        )
        harming.add_argument(
            "--mix", type=int, default=0, help="percent of the mixed load, beside it"
        )
        harming.add_argument(
            "--release", type=Path, default=ROOT, help="an older one, to start from"
        )
        harming.add_argument("--lead", type=int, default=10, help="seconds for the load to prepare")
        harming.add_argument(
            "--warm-up", type=int, default=20, help="seconds of load before any fault"
        )
    rounds = ROUNDS + NAMED_ROUNDS
    faults.add_argument("--rounds", nargs="+", choices=rounds, help="these alone, in this order")
    recording = commands.add_parser("record", help="probe a network while others harm it")
    recording.set_defaults(run=run_record)
    recording.add_argument("--program", type=Path, default=_TRANSFER, help="transfer.rho, built")
    recording.add_argument("--echo", type=Path, default=_ECHO, help="echo.rho, built")
    recording.add_argument("--seconds", type=int, required=True, help="or until a SIGUSR1")
    recording.add_argument("--out", type=Path, required=True, help="a new file for the record")
    for command in (faults, following, recording):
        command.add_argument("--seed", type=int, default=int(time.time()))
    begin = commands.add_parser("begin", help="note that a fault is now wholly in force")
    begin.set_defaults(run=run_begin)
    begin.add_argument("name", help="of the fault, for the report")
    begin.add_argument("victims", nargs="*", help="regions, hosts, or numbers such as 7 or 0-23")
    begin.add_argument("--dead", action="store_true", help="they are not just paused or cut off")
    end = commands.add_parser("end", help="note that the last fault is about to be undone")
    end.set_defaults(run=run_end)
    reading = commands.add_parser("reads", help="verify the answers that tools/readers saved")
    reading.set_defaults(run=run_reads)
    reading.add_argument("answers", type=Path, nargs="+")
    reading.add_argument("--value", type=json.loads, required=True, help="of every view")
    for command in (recording, begin, reading):
        command.add_argument("--network", type=Path, required=True, help="its file or folder")
    for command in (begin, end):
        command.add_argument("--faults", type=Path, required=True, help="the file of faults")
    check = commands.add_parser("check", help="hold a record to the promises")
    check.set_defaults(run=run_check)
    check.add_argument("records", type=Path, nargs="+", help="a record, and any files of faults")
    check.add_argument("--load", type=Path, nargs="+", default=[], help="of `tollgate load`")
    return parser


def main() -> int:
    options = _parser().parse_args()
    # Leaving by an exception stops the validators.
    for number in (signal.SIGTERM, signal.SIGHUP):
        signal.signal(number, lambda caught, _: sys.exit(128 + caught))
    # A few connections to each validator pass the usual soft limit, and would look like silence.
    _, files_max = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (files_max, files_max))
    try:
        return 0 if options.run(options) else 1
    except (OSError, ValueError, BadProofError, StalledError, SubprocessError) as problem:
        print(f"witness: {problem}", file=sys.stderr)
        return 1


if __name__ == "__main__":
    sys.exit(main())
