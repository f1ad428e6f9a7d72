"""A run can be followed across cuts, and a reader gets the values that it emitted."""

import json
from collections.abc import Iterator
from itertools import pairwise

from witness.evidence import Evidence, Finding, expect
from witness.wire import Receipt, Status

_NOTES_SINCE_RULES = 4


def runs_are_linked(evidence: Evidence) -> Iterator[Finding]:
    """Each receipt of a run but the first names the height of the one before."""
    for id_ in evidence.receipts:
        run = _run(evidence, id_)
        if run and run[0].debits:
            yield expect(not run[0].links(), f"{id_.hex()} begins with a link")
        for earlier, later in pairwise(run):
            if evidence.rules[later.height] >= _NOTES_SINCE_RULES:
                is_linked = later.links() == [f"after {earlier.height}"]
                yield expect(is_linked, f"{id_.hex()} has a wrong link at height {later.height}")


def values_are_as_sent(evidence: Evidence) -> Iterator[Finding]:
    """Of echo.rho: in the certified text, and in the JSON of its whole run."""
    for id_, echo in evidence.echoes.items():
        if run := _typed_run(evidence, id_):
            quoted = '"' + echo.text.replace("\\", "\\\\").replace('"', '\\"') + '"'
            texts = [e.text.decode() for r in run if "typed" in r.notes for e in r.events]
            is_right = texts == [quoted, f"({quoted}, \\10, 10)"]
            yield expect(is_right and run[-1].status == Status.EXECUTED, f"{echo.id}: {texts}")
    for asked in evidence.runs:
        id_, answer = bytes.fromhex(asked.subject), json.loads(asked.body)
        if answer["status"] != "running" and _typed_run(evidence, id_):
            text = evidence.echoes[id_].text
            values = answer.get("wholeRun", answer).get("eventData")
            is_right = values == [text, {"tuple": [text, {"bytes": "10"}, {"int": "10"}]}]
            yield expect(is_right, f"validator {asked.validator} gave {values} for {id_.hex()}")


def _run(evidence: Evidence, id_: bytes) -> list[Receipt]:
    alone = Status.FOLLOW_UP, Status.REFUSED
    return [each for each in evidence.receipts.get(id_, []) if each.status not in alone]


def _typed_run(evidence: Evidence, id_: bytes) -> list[Receipt]:
    """Nothing, unless the run has ended, and all of it was under rules that type their text."""
    run = _run(evidence, id_)
    has_ended = run and run[-1].status != Status.RUNNING
    return run if has_ended and evidence.rules[run[0].height] >= _NOTES_SINCE_RULES else []
