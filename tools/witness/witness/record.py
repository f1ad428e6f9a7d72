"""The record: one JSON object a line, named by its `line` field. Times are ms since 1970."""

import json
import re
import threading
import time
from base64 import b64decode, b64encode
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path
from typing import get_args

VERSION = 1


def now_ms() -> int:
    return time.time_ns() // 1_000_000


@dataclass(frozen=True)
class Header:
    validators: int
    domain: str = ""
    vote_keys: list[str] = field(default_factory=list)
    leaders: list[int] = field(default_factory=list)
    """In the order of their terms."""
    version: int = VERSION
    deposit_price: int = 1


@dataclass(frozen=True)
class Payment:
    """A transfer that a probe signed."""

    id: str
    signed_ms: int
    payer: str
    source: str
    to: str
    tokens: int
    until_ms: int | None = None
    """The end of its window."""
    is_forged: bool = False
    """Whether it has another's signature, or is for another network."""
    from_ms: int = 0
    """The start of its window."""


@dataclass(frozen=True)
class Echo:
    """A call of echo.rho that a probe signed."""

    id: str
    text: str


@dataclass(frozen=True)
class Errand:
    """A call of a club that a probe signed, or with the kind `open`, the club itself."""

    id: str
    club: str
    kind: str
    amount: int
    time_ms: int
    """When a promise is due, or the club ends."""


@dataclass(frozen=True)
class Deal:
    """A use of the club's coin that a probe signed."""

    id: str
    kind: str
    wallet: str
    to: str
    amount: int
    drawn: int


@dataclass(frozen=True)
class KeyChange:
    """A change of the account's keys, to the version of that number. Keys come with serials."""

    id: str
    number: int
    signer: str
    owner: str
    limited: str
    payee: str
    allowance: int
    period_ms: int


@dataclass(frozen=True)
class KeyUse:
    """A payment from that account, signed as its owner or as its limited key."""

    id: str
    signer: str
    is_limited: bool
    to: str
    tokens: int


@dataclass(frozen=True)
class Exchange:
    """A request and its raw answer. The code is 0 if none came."""

    kind: str
    validator: int
    """Founders keep their first numbers, and those who join are numbered on from there."""
    subject: str
    """A deployment's id, the `minHeight` of a read, or a purse and perhaps `@` and a cursor."""
    sent_ms: int
    got_ms: int
    code: int
    body: bytes
    takes_short: bool = False
    """Whether it asked for a receipt in the short form."""

    def says_ready(self) -> bool:
        """A stalled validator's status comes with 200 too."""
        return self.kind == "status" and self.code == 200 and json.loads(self.body)["ready"] is True

    def admits(self, phase: str, metric: str) -> bool:
        """Whether a status has that phase, or metrics count some of that."""
        if self.kind == "status":
            return bool(json.loads(self.body).get("phase") == phase)
        return bool(self.metric(metric))

    def metric(self, name: str) -> int | None:
        """One that is starting lacks some."""
        found = re.search(rb"^tollgate_%b (\d+)$" % name.encode(), self.body, re.MULTILINE)
        return int(found[1]) if found else None

    def error(self) -> str:
        is_error = self.code >= 400 and self.kind not in ("status", "metrics")
        return str(json.loads(self.body)["error"]["code"]) if is_error else ""


@dataclass(frozen=True)
class Fault:
    """Harm that was wholly in force from `from_ms`, and began to be undone at `until_ms`."""

    name: str
    from_ms: int
    until_ms: int
    isolated: list[int] = field(default_factory=list)
    """Those who could not reach a quorum: all, if there was none."""
    restarted: list[int] = field(default_factory=list)
    """Those who were dead, and were started at `until_ms`."""
    may_halt: bool = False
    """Whether the network may stay stopped afterwards."""
    load_average: int | None = None
    """Of a machine that runs all the validators, once they had recovered."""
    liars: list[int] = field(default_factory=list)
    """Those who lied to their peers."""
    validators: int | None = None
    """The size of the committee, if it may differ from the header's."""

    def is_silent(self, validator: int) -> bool:
        """Whether it is a victim whose links do not break, as a dead one's do."""
        return validator in self.isolated and validator not in self.restarted


def fault_limit(validators: int) -> int:
    return (validators - 1) // 3


def isolated_by(victims: list[int], members: list[int]) -> list[int]:
    """Who cannot reach a quorum while these are dead, paused or cut off from the rest."""
    return victims if len(victims) <= fault_limit(len(members)) else members


@dataclass(frozen=True)
class Closing:
    """The faults are over and the probes have stopped. The history is read after this."""

    at_ms: int


Line = Header | Payment | Echo | Errand | Deal | KeyChange | KeyUse | Exchange | Fault | Closing
_KINDS = {kind.__name__: kind for kind in get_args(Line)}


def to_text(line: Line) -> str:
    fields = {"line": type(line).__name__} | vars(line)
    return json.dumps(fields, default=lambda body: b64encode(body).decode()) + "\n"


class Recorder:
    def __init__(self, path: Path) -> None:
        self._file = path.open("x", encoding="utf-8")
        self._lock = threading.Lock()

    def write(self, line: Line) -> None:
        text = to_text(line)
        with self._lock:
            self._file.write(text)

    def close(self) -> None:
        self._file.close()


def read(path: Path) -> Iterator[Line]:
    with path.open(encoding="utf-8-sig") as file:
        for text in filter(str.strip, file):
            fields = json.loads(text)
            if "body" in fields:
                fields["body"] = b64decode(fields["body"])
            if fields.get("version", VERSION) != VERSION:
                raise ValueError(f"{path} is of version {fields['version']}, not {VERSION}")
            yield _KINDS[fields.pop("line")](**fields)
