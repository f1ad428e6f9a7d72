"""Reads, once the faults are over, the history and balances that the record is held against.

A round trip can take a quarter of a second, so every step asks many validators at once.
"""

import json
import time
from collections import Counter
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from itertools import count, pairwise
from typing import TypeVar

from witness import wire
from witness.network import Api
from witness.probes import Signed
from witness.record import Closing, Exchange, now_ms

T = TypeVar("T")
R = TypeVar("R")

PATIENCE_S = 120
_THREADS = 100
_HEIGHTS_A_READ = 50
_PURSES_MAX = 10_000
_PURSES_A_READ = 250
_LOOKUPS = 1_000


class StalledError(Exception):
    """The network did not come to serve in time."""


def await_ready(api: Api) -> int:
    """Returns the highest height that the validators reported."""
    statuses = _insist(api.status, api.members, Exchange.says_ready)
    return max(int(json.loads(status.body)["height"]) for status in statuses)


def follow(api: Api) -> None:
    """Learns of the newest committee that any member in reach knows."""
    for answer in _together(api.handovers, api.members):
        api.follow(answer)


def watch_committee(api: Api, validator: int) -> Callable[[], bool]:
    """Returns a test of whether it has moved on since. A request that fails shows nothing."""
    (known,) = _insist(api.handovers, [validator])

    def has_moved_on() -> bool:
        answer = api.handovers(validator)
        return answer.code == 200 and answer.body != known.body

    return has_moved_on


def await_receipt(confirmed: list[Signed], since_ms: int) -> None:
    deadline = time.monotonic() + PATIENCE_S
    while not any(signed.signed_ms >= since_ms for signed in confirmed):
        if time.monotonic() > deadline:
            raise StalledError("no new deployment is confirmed")
        time.sleep(0.1)


class Closer:
    """Turns to another validator for each read, so that all have to serve their part."""

    def __init__(self, api: Api, opening_height: int) -> None:
        self._api = api
        self._next_height = opening_height + 1
        self._turns = count()

    def close(self, own_purses: list[bytes], confirmed: list[Signed]) -> None:
        api = self._api
        api.recorder.write(Closing(now_ms()))
        follow(api)
        first_height = self._next_height
        uses = self._read_history(await_ready(api))
        self._stream(own_purses[0], range(first_height, self._next_height))
        purses = own_purses + [purse for purse, _ in uses.most_common(_PURSES_MAX)]
        starts = range(0, len(purses), _PURSES_A_READ)
        _insist(lambda at: api.balances(self._turn(), purses[at : at + _PURSES_A_READ], 0), starts)
        self._look_up(confirmed)
        self._page(own_purses[0])
        _insist(api.metrics, api.members)
        # Release 0.3.0 has no such path.
        _insist(api.handovers, api.members, lambda answer: answer.code in (200, 404))
        _insist(api.latest, api.members)
        self._read_history(await_ready(api))

    def _look_up(self, confirmed: list[Signed]) -> None:
        """Each validator has to say whether it holds its share. A denial is an answer."""
        turns = max(_LOOKUPS, self._api.size) if confirmed else 0

        def ask(turn: int) -> Exchange:
            signed = confirmed[turn * len(confirmed) // turns]
            return self._api.lookup(self._api.members[turn % self._api.size], signed.id)

        _insist(ask, range(turns), lambda answer: answer.code in (200, 404, 410))

    def _page(self, purse: bytes) -> None:
        """Each validator gives the newest page, and then the one after its neighbour's."""
        api, everyone = self._api, self._api.members
        pages = _insist(lambda validator: api.history(validator, purse), everyone)
        cursors = [json.loads(page.body).get("cursor") or "" for page in pages]
        _insist(lambda at: api.history(everyone[at], purse, cursors[at - 1]), range(api.size))

    def _stream(self, purse: bytes, heights: range) -> None:
        """Each validator streams its share of the heights."""
        api = self._api
        ends = [at * len(heights) // api.size for at in range(api.size + 1)]
        shares = zip(api.members, (heights[low:high] for low, high in pairwise(ends)), strict=True)
        _insist(lambda share: api.stream(share[0], purse, share[1]), shares)

    def _read_history(self, last_height: int) -> Counter[bytes]:
        """Returns how often each purse was used."""
        heights = range(self._next_height, last_height + 1)
        self._next_height += len(heights)
        spans = [heights[at:][:_HEIGHTS_A_READ] for at in range(0, len(heights), _HEIGHTS_A_READ)]
        return Counter(purse for used in _together(self._read_span, spans) for purse in used)

    def _read_span(self, heights: range) -> list[bytes]:
        used: list[bytes] = []
        while heights:
            (page,) = _insist(lambda span: self._api.cuts(self._turn(), span), [heights])
            cuts, _ = wire.read_cuts(wire.Reader(page.body), self._api.sizes)
            wire.require(bool(cuts), f"validator {page.validator} gave a page with no cut")
            heights = heights[len(cuts) :]
            for receipt in (receipt for cut in cuts for receipt in cut):
                used += (purse for purse, _ in receipt.debits + receipt.credits)
        return used

    def _turn(self) -> int:
        return self._api.members[next(self._turns) % self._api.size]


def _insist(
    ask: Callable[[T], Exchange],
    subjects: Iterable[T],
    will_do: Callable[[Exchange], bool] = lambda answer: answer.code == 200,
) -> list[Exchange]:
    """Asks about all the subjects at once, and about each until its answer will do."""
    deadline = time.monotonic() + PATIENCE_S

    def repeat(subject: T) -> Exchange:
        while not will_do(answer := ask(subject)):
            if time.monotonic() > deadline:
                said = f"{answer.code} {answer.body[:300]!r}"
                raise StalledError(f"validator {answer.validator}'s {answer.kind} is still {said}")
            time.sleep(0.1)
        return answer

    return _together(repeat, subjects)


def _together(work: Callable[[T], R], subjects: Iterable[T]) -> list[R]:
    with ThreadPoolExecutor(_THREADS) as pool:
        return list(pool.map(work, subjects))
