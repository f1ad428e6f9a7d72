"""The records of `tollgate load`: what it was told of each deployment, and how long it waited."""

import json
import math
from dataclasses import dataclass, field
from pathlib import Path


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


@dataclass
class Load:
    answers: list[Answer] = field(default_factory=list)
    waits: list[Wait] = field(default_factory=list)

    @staticmethod
    def read(paths: list[Path]) -> "Load":
        load = Load()
        for path in paths:
            load._add(path)
        return load

    def _add(self, path: Path) -> None:
        start_ms = 0
        with path.open("rb") as file:
            # A load that was stopped may leave half a line.
            for line in (json.loads(text) for text in file if text.endswith(b"\n")):
                start_ms = line.get("startMs", start_ms)
                if answer := line.get("answer"):
                    digest = answer["digest"].to_bytes(4, signed=True)
                    self.answers.append(Answer(bytes.fromhex(line["id"]), answer["height"], digest))
                elif line.get("unserved") == "expired":
                    self.answers.append(Answer(bytes.fromhex(line["id"]), None))
                if planned := line.get("planned"):
                    wait_ms = answer["waitMs"] if answer else math.inf
                    self.waits.append(Wait(start_ms + planned["atMs"], wait_ms))
