"""An echo over two cuts is clean, and each way to spoil it trips its promise."""

import json
import unittest

from tests.story import PAYER, Outcome, Story
from witness.record import Echo, Exchange
from witness.wire import Status

ECHO = bytes([9]) * 32
TEXT = 'a", 9'
VALUES = [TEXT, {"tuple": [TEXT, {"bytes": "10"}, {"int": "10"}]}]


def whole_run(values: object) -> Exchange:
    body = json.dumps({"status": "executed", "wholeRun": {"eventData": values}})
    return Exchange("run", 0, ECHO.hex(), 9_000, 9_000, 200, body.encode())


class RunsTest(unittest.TestCase):
    def setUp(self) -> None:
        emitters = (ECHO + PAYER,)
        self.first = Outcome(ECHO, {PAYER: 10}, {}, 4, 4, Status.RUNNING, emitters=emitters)
        self.first.text, self.first.notes = rb'"a\", 9"', (b"typed",)
        self.last = Outcome(ECHO, {}, {PAYER: 1}, 5, 9, emitters=emitters, unexplained=-10)
        self.last.text, self.last.notes = rb'("a\", 9", \10, 10)', (b"typed", b"after 2")
        self.story = Story(lines=[Echo(ECHO.hex(), TEXT), whole_run(VALUES)])
        self.story.cuts[1].append(self.first)
        self.story.cuts[2].append(self.last)

    def test_an_honest_echo(self) -> None:
        self.assertEqual(self.story.broken(), set())

    def test_a_link_that_is_wrong_or_missing(self) -> None:
        for notes in ((b"typed", b"after 1"), (b"typed",)):
            self.last.notes = notes
            self.assertEqual(self.story.broken(), {"runs-are-linked"})

    def test_rules_3_have_no_links_and_no_escapes(self) -> None:
        self.story.rules = (3, 3, 3, 3)
        self.first.notes = self.last.notes = ()
        self.assertEqual(self.story.broken(), set())

    def test_a_text_that_could_be_misread(self) -> None:
        self.last.text = self.last.text.replace(rb"\10", b"10")
        self.assertEqual(self.story.broken(), {"values-are-as-sent"})

    def test_json_that_lacks_the_earlier_event(self) -> None:
        self.story.lines.append(whole_run(VALUES[1:]))
        self.assertEqual(self.story.broken(), {"values-are-as-sent"})

    def test_a_deposit_that_stays_after_the_run(self) -> None:
        self.last.credits = {}
        self.assertEqual(self.story.broken(), {"deposits-come-back"})
