"""The close asks everyone at once and misses no height, and a diary notes the right victims."""

import tempfile
import threading
import unittest
from contextlib import closing
from pathlib import Path
from unittest.mock import Mock

from tests.story import PAID, Story, denial, metrics, page, stream, transfer
from witness import diary, record
from witness.closing import Closer, watch_committee
from witness.evidence import Evidence
from witness.load import Load
from witness.network import Api, Network
from witness.probes import Signed
from witness.record import Exchange, Fault, Header, Recorder

HOSTS = ["http://a:1", "http://a:2", "http://b:1", "http://c:1"]
NETWORK = Network(b"", HOSTS, ["east", "east", "east", "west"], [], users=2)
HEIGHTS = 120


class StoryApi(Api):
    """No status comes until all have been asked for. Validator 2 has no history, 3 is slow."""

    def __init__(self, recorder: Recorder) -> None:
        super().__init__(NETWORK, recorder)
        cuts = [[transfer(PAID, 1)]] + [[] for _ in range(HEIGHTS - 1)]
        self._story = Story(cuts, tuple(range(HEIGHTS + 1)))
        self._everyone = threading.Barrier(self.size, timeout=60)
        self._has_refused = False
        self.streamed: list[int] = []

    def status(self, validator: int) -> Exchange:
        self._everyone.wait()
        return self._story.status(validator, 0, HEIGHTS)

    def latest(self, validator: int) -> Exchange:
        if validator == 3 and not self._has_refused:
            self._has_refused = True
            return denial("checkpoint", 0, b"", "not-ready", 503)
        return self._noted(self._story.latest(validator, 0, 1))

    def lookup(self, validator: int, id_: str) -> Exchange:
        return denial("lookup", 0, PAID, "unknown", 404)

    def history(self, validator: int, purse: bytes, cursor: str = "") -> Exchange:
        return page(0, [])

    def stream(self, validator: int, purse: bytes, heights: range) -> Exchange:
        self.streamed += heights
        return stream(heights, [])

    def handovers(self, validator: int) -> Exchange:
        return Exchange("handovers", validator, "", 0, 0, 200, b"\0")

    def metrics(self, validator: int) -> Exchange:
        return metrics(0)

    def balances(self, validator: int, addresses: list[bytes], height_min: int) -> Exchange:
        return self._story.balances(validator, 0, 1)

    def cuts(self, validator: int, heights: range) -> Exchange:
        if validator == 2:
            return denial("cuts", 0, b"", "pruned", 410)
        return self._noted(self._story.history(0, heights[:30]))

    def _noted(self, exchange: Exchange) -> Exchange:
        self.recorder.write(exchange)
        return exchange


class ClosingTest(unittest.TestCase):
    def setUp(self) -> None:
        self.file = Path(self.enterContext(tempfile.TemporaryDirectory())) / "lines.jsonl"

    def test_short_and_refused_pages_leave_no_gap_and_every_validator_is_heard(self) -> None:
        with closing(Recorder(self.file)) as recorder:
            recorder.write(Header(len(HOSTS)))
            api = StoryApi(recorder)
            Closer(api, opening_height=3).close([PAID], [Signed(PAID.hex(), b"", 0)])
        evidence = Evidence.of(record.read(self.file), Load())
        heights = [cut.checkpoint.height for cut in evidence.history]
        self.assertEqual(heights, list(range(4, HEIGHTS + 1)))
        self.assertCountEqual(api.streamed, heights)
        heard = [s.exchange.validator for s in evidence.shown if s.exchange.kind == "checkpoint"]
        self.assertCountEqual(heard, range(len(HOSTS)))

    def test_a_dropped_connection_is_no_handover(self) -> None:
        answers = [(0, b""), (200, b"old"), (200, b"old"), (0, b""), (503, b"busy"), (200, b"new")]
        api = Mock(Api)
        api.handovers.side_effect = [Exchange("handovers", 1, "", 0, 0, *each) for each in answers]
        has_moved_on = watch_committee(api, 1)
        self.assertEqual([has_moved_on() for _ in range(4)], [False, False, False, True])

    def test_past_the_limit_everyone_is_isolated(self) -> None:
        diary.begin(self.file, NETWORK, "one", ["west", "c", "3"], are_dead=False, at_ms=1)
        diary.end(self.file, at_ms=2)
        diary.begin(self.file, NETWORK, "two", ["0-1"], are_dead=True, at_ms=3)
        diary.end(self.file, at_ms=4)
        faults = [Fault("one", 1, 2, [3]), Fault("two", 3, 4, [0, 1, 2, 3], [0, 1])]
        self.assertEqual(list(record.read(self.file)), faults)
        with self.assertRaises(ValueError):
            diary.end(self.file, at_ms=5)

    def test_a_victim_that_the_network_lacks_is_refused(self) -> None:
        for victim in ("north", "4", "2-4"):
            with self.assertRaises(ValueError):
                diary.begin(self.file, NETWORK, "typo", [victim], are_dead=False, at_ms=1)
