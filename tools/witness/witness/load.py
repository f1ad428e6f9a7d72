"""The records of `tollgate load`: what it was told of each deployment, and how long it waited."""

import json
import math
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from witness.network import development_address


@dataclass(frozen=True)
class Answer:
    """A receipt in brief, or with no height that the deployment expired."""

    id: bytes
    height: int | None
    digest: bytes = b""


@dataclass(frozen=True)
class Wait:
    scheduled_ms: int
    wait_ms: float
    """Infinite for one that went unserved."""


@dataclass(frozen=True)
class Opening:
    """The terms of a service. Only an auction has a reserve and a seller."""

    kind: str
    ends_ms: int
    reserve: int = 0
    seller: bytes = b""


@dataclass
class Load:
    answers: list[Answer] = field(default_factory=list)
    waits: list[Wait] = field(default_factory=list)
    services: dict[bytes, Opening] = field(default_factory=dict)
    is_expected: bool = False
    """Whether a load was meant to run, even if its records are empty."""

    @staticmethod
    def read(paths: list[Path]) -> "Load":
        load = Load(is_expected=bool(paths))
        for path in paths:
            load._add(path)
        return load

    def _add(self, path: Path) -> None:
        start_ms = 0
        plan: dict[str, Any] = {}
        with path.open("rb") as file:
            # A load that was stopped may leave half a line.
            for line in (json.loads(text) for text in file if text.endswith(b"\n")):
                start_ms = line.get("startMs", start_ms)
                plan = line.get("plan", plan)
                if answer := line.get("answer"):
                    digest = answer["digest"].to_bytes(4, signed=True)
                    self.answers.append(Answer(bytes.fromhex(line["id"]), answer["height"], digest))
                elif line.get("unserved") == "expired":
                    self.answers.append(Answer(bytes.fromhex(line["id"]), None))
                if planned := line.get("planned"):
                    wait_ms = answer["waitMs"] if answer else math.inf
                    self.waits.append(Wait(start_ms + planned["atMs"], wait_ms))
                    action = planned.get("action", {})
                    if plan.get("contracts") == "SERVICES" and "closesAtMs" in action:
                        purses = plan["population"]["purses"]["count"]
                        self.services[bytes.fromhex(line["id"])] = _opening(
                            action, start_ms, purses
                        )


def _opening(action: dict[str, Any], start_ms: int, purses: int) -> Opening:
    seller = development_address(action["seller"], purses) if "seller" in action else b""
    return Opening(
        action["kind"], start_ms + action["closesAtMs"], action.get("reserve", 0), seller
    )
