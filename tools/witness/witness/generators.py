"""The two processes of `tollgate load` that run beside the probes, and their audits."""

import subprocess
import sys
import time
from argparse import Namespace
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from witness.closing import PATIENCE_S
from witness.devnet import ROOT, Devnet, launch

_LOAD_S_MAX = 3_600
_FORMS = "full", "short"
# The usual rates of `tollgate load --beside mix`.
_MIX = {
    "companies": 833,
    "backend": 833,
    "new-programs": 83,
    "payouts": 25,
    "merchant": 100,
    "payroll": 100,
}


class Generators:
    """Each sends half, and has a form of receipt. With both kinds of contract, each has a kind."""

    def __init__(self, devnet: Devnet, options: Namespace) -> None:
        self._net = devnet.folder
        self._options = options
        self.has_failed = False
        """The history is still read and judged."""

    @contextmanager
    def running(self) -> Iterator[None]:
        """The rounds take as long as recovery does, so the load is stopped unless it is audited."""
        options = self._options
        start = "--dir", self._net, "--start-at", int(time.time()) + options.lead
        processes = {
            log: launch(log, options.release, "load", *start, *self._plan(part, form))
            for part, form in enumerate(_FORMS)
            for log in [self._file("load", form, "log")]
        }
        try:
            yield
            for log, process in processes.items():
                if process.poll() is not None:
                    self._fail(f"the load ended before the rounds: see {log}")
            if options.audit_after:
                self._await(processes, options.audit_after + PATIENCE_S)
        finally:
            _stop(processes)

    @contextmanager
    def audited(self) -> Iterator[None]:
        """Has `tollgate audit` judge the load meanwhile, if that ran to its end."""
        options, processes = self._options, {}
        plans = [[form] for form in _FORMS] if options.contracts == "both" else [list(_FORMS)]
        for forms in plans if options.audit_after else []:
            records = (self._file("load", form, "jsonl") for form in forms)
            log = self._file("audit", forms[0], "log")
            processes[log] = launch(log, ROOT, "audit", "--dir", self._net, "--history", *records)
        try:
            yield
            self._await(processes, _LOAD_S_MAX)
        finally:
            _stop(processes)

    def _await(self, processes: dict[Path, subprocess.Popen[bytes]], patience_s: int) -> None:
        for log, process in processes.items():
            if process.wait(patience_s):
                self._fail(f"see {log}")

    def _fail(self, problem: str) -> None:
        print(f"FAILED: {problem}", file=sys.stderr)
        self.has_failed = True

    def _plan(self, part: int, form: str) -> list[object]:
        options = self._options
        plan: list[object] = ["--history", self._file("load", form, "jsonl")]
        plan += "--seconds", options.audit_after or _LOAD_S_MAX
        contracts = options.contracts
        if contracts == "both":
            contracts = ("services", "plain")[part]
            plan += "--rate", options.rate // 2, "--seed", options.seed + part
        else:
            plan += "--rate", options.rate, "--seed", options.seed, "--part", f"{part + 1}/2"
        # An older release takes only its own defaults.
        plan += ["--contracts", contracts] if contracts != "plain" else []
        plan += ["--receipts", form] if options.release == ROOT else []
        plan += ["--ramp", options.ramp] if options.ramp else []
        if options.mix:
            shapes = (f"{it}:{max(1, rate * options.mix // 100)}" for it, rate in _MIX.items())
            plan += "--beside", ",".join(shapes)
        return plan

    def _file(self, command: str, form: str, suffix: str) -> Path:
        return self._net.parent / f"{command}-{form}.{suffix}"


def _stop(processes: dict[Path, subprocess.Popen[bytes]]) -> None:
    for process in processes.values():
        process.terminate()
        process.wait()
