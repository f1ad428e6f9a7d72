"""The commands. Exit 0 means that every promise held, 1 that one did not, and 2 a wrong call."""

import argparse
import json
import signal
import subprocess
import sys
import tempfile
import time
from base64 import b64decode
from collections.abc import Iterator
from contextlib import closing, contextmanager
from pathlib import Path

from witness import record
from witness.closing import Closer, StalledError, await_ready
from witness.devnet import ROOT, Devnet, launch, tollgate
from witness.evidence import Evidence, read_load
from witness.nemesis import ROUNDS, Nemesis
from witness.network import Api, Network
from witness.probes import Probes
from witness.record import Header, Recorder
from witness.report import Report

_AFTERMATH_S = 5
_LOAD_S_MAX = 3_600


def run_faults(options: argparse.Namespace) -> bool:
    folder: Path = options.dir or Path(tempfile.mkdtemp(prefix="witness-")) / "run"
    folder.mkdir(parents=True)
    print(f"seed {options.seed}; the record and the logs are in {folder}", file=sys.stderr)
    devnet = Devnet(folder.resolve() / "net", options.validators, options.purses)
    has_finished = False
    try:
        with _recording(devnet.folder, folder / "record.jsonl", options.seed) as (api, probes):
            devnet.start(range(api.size))
            closer = Closer(api, await_ready(api, range(api.size)))
            nemesis = Nemesis(devnet, api, probes, options.seed)
            with probes.running(), _load(devnet, options.rate, options.seed):
                time.sleep(options.warm_up)
                for name in options.rounds or ROUNDS:
                    nemesis.do(name)
                time.sleep(_AFTERMATH_S)
            closer.close(probes)
            if not options.rounds:
                with probes.running():
                    nemesis.do_the_worst()
            if devnet.exited():
                raise StalledError(f"validators {devnet.exited()} exited by themselves")
            has_finished = True
    except StalledError as stalled:
        print(f"FAILED: {stalled}", file=sys.stderr)
    finally:
        devnet.stop()
    return _judge([folder / "record.jsonl"], [folder / "load.jsonl"]) and has_finished


def run_record(options: argparse.Namespace) -> bool:
    with _recording(options.network, options.out, options.seed) as (api, probes):
        closer = Closer(api, await_ready(api, range(api.size)))
        with probes.running():
            time.sleep(options.seconds)
        closer.close(probes)
    return True


def run_check(options: argparse.Namespace) -> bool:
    return _judge(options.records, options.load)


def _judge(records: list[Path], loads: list[Path]) -> bool:
    lines = (line for path in records for line in record.read(path))
    report = Report(Evidence.of(lines, [each for path in loads for each in read_load(path)]))
    print(report.text())
    return report.is_clean()


@contextmanager
def _recording(network_file: Path, out: Path, seed: int) -> Iterator[tuple[Api, Probes]]:
    network = Network.read(network_file)
    if network.users < 2:
        raise ValueError(f"{network_file} has no development purses for the probes to spend")
    with tempfile.TemporaryDirectory() as scratch:
        built = Path(scratch) / "transfer.json"
        tollgate("build", ROOT / "examples" / "transfer.rho", "--out", built)
        program = b64decode(json.loads(built.read_bytes())["program"])
    with closing(Recorder(out)) as recorder:
        recorder.write(Header(len(network.apis)))
        api = Api(network, recorder)
        yield api, Probes(network, api, program, seed)


@contextmanager
def _load(devnet: Devnet, rate: int, seed: int) -> Iterator[None]:
    """The rounds take as long as recovery does, so the load is stopped rather than timed."""
    folder = devnet.folder.parent
    plan = "--rate", rate, "--seconds", _LOAD_S_MAX, "--seed", seed
    files = "--dir", devnet.folder, "--history", folder / "load.jsonl"
    process = launch(folder / "load.log", "load", *plan, *files)
    try:
        yield
        if process.poll() is not None:
            raise StalledError(f"the load ended early: see {folder / 'load.log'}")
    finally:
        process.terminate()
        process.wait()


def _parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(prog="tools/witness/run", description=__doc__)
    commands = parser.add_subparsers(required=True)
    faults = commands.add_parser("faults", help="harm a new local network under load, and check")
    faults.set_defaults(run=run_faults)
    faults.add_argument("--dir", type=Path, help="a new folder for the network and the record")
    faults.add_argument("--validators", type=int, default=8, choices=range(4, 65), metavar="N")
    faults.add_argument("--purses", type=int, default=2_000_000)
    faults.add_argument("--rate", type=int, default=833, help="of the freight workload")
    faults.add_argument("--warm-up", type=int, default=20, help="seconds of load before any fault")
    faults.add_argument("--rounds", nargs="+", choices=ROUNDS, help="these alone, in this order")
    recording = commands.add_parser("record", help="probe a network while others harm it")
    recording.set_defaults(run=run_record)
    recording.add_argument("--network", type=Path, required=True, help="its file or folder")
    recording.add_argument("--seconds", type=int, required=True, help="the faults must end sooner")
    recording.add_argument("--out", type=Path, required=True, help="a new file for the record")
    for command in (faults, recording):
        command.add_argument("--seed", type=int, default=int(time.time()))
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
    try:
        return 0 if options.run(options) else 1
    except (OSError, ValueError, StalledError, subprocess.CalledProcessError) as problem:
        print(f"witness: {problem}", file=sys.stderr)
        return 1


if __name__ == "__main__":
    sys.exit(main())
