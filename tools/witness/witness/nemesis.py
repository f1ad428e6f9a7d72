"""Rounds of faults on a devnet, up to the limit and past it. Each is written in the record."""

import json
import os
import random
import signal
import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from functools import partial
from itertools import cycle

from witness.closing import (
    PATIENCE_S,
    StalledError,
    await_ready,
    await_receipt,
    follow,
    watch_committee,
)
from witness.devnet import ROOT, Devnet
from witness.leaders import TERM_VIEWS
from witness.network import Api
from witness.probes import Probes
from witness.record import Fault, fault_limit, isolated_by, now_ms

# Longer than a validator may take to see that it is stale, and than it may show an old balance.
_HOLD_S = 13
_DOWN_S = 3
_CALM_S = 3
_BEHIND_S = 1
_SNAPSHOT_BEGUN_S = 0.3
_LEADERS = 3
_CHANGES_SLEPT = 3
# A term that has this many views left outlasts the time that a fault takes to begin.
_VIEWS_LEFT_MIN = 100

ROUNDS = [
    "kill",
    "pause",
    "slow",
    "kill-behind",
    "minority",
    "kill-leaders",
    "pause-leaders",
    "cut-off-leaders",
    "split",
    "tear",
    "corrupt",
    "corrupt-state",
    "wipe",
    "rollback",
    "rollback-with-mark",
    "kill-recovering",
    "kill-too-many",
    "pause-too-many",
    "blackout",
    "blackout-and-wipe",
    "blackout-late",
    "wipe-one",
    "rot",
    "lie",
    # Last, since the order of leaders is not followed past a handover.
    "handover",
    "handover-missed",
    "handovers-slept",
    "handover-cut-off",
    "handover-rollback",
    "handover-blackout",
    "join",
    "rejoin",
    "leave",
]
NAMED_ROUNDS = ["upgrade", "switch"]

_LEADERS_LIES = [
    "equivocate",
    "censor",
    "future-time",
    "withhold-blocks",
    "shun-a-region",
    "invalid-votes",
]
_OTHER_LIES = [
    "silence",
    "withhold-votes",
    "vote-twice",
    "fork-lane",
    "invalid-entries",
    "bad-relay",
    "replay",
    "false-answers",
    "bad-snapshots",
    "garble",
    "withhold-answers",
    "edge-values",
]
# How long its peers ignore one that they have caught.
_IGNORED_S = 10


def _wait() -> None:
    time.sleep(_HOLD_S)


class Nemesis:
    def __init__(self, devnet: Devnet, api: Api, probes: Probes, seed: int) -> None:
        self._devnet = devnet
        self._api = api
        self._probes = probes
        self._random = random.Random(seed)
        dealer = random.Random(seed)
        self._leaders_lies, self._other_lies = (
            cycle(dealer.sample(lies, len(lies))) for lies in (_LEADERS_LIES, _OTHER_LIES)
        )

    @property
    def _everyone(self) -> list[int]:
        return self._api.members

    @property
    def _limit(self) -> int:
        return fault_limit(self._api.size)

    def do(self, name: str) -> None:
        """Does one round, and waits until every validator is ready and receipts come again."""
        net, few, too_many = self._devnet, self._some(self._limit), self._some(self._limit + 1)
        corrupt_state = partial(net.corrupt_state, chance=self._random)
        rounds: dict[str, Callable[[str], Fault]] = {
            "kill": partial(self._crash, few),
            "pause": partial(self._pause, few),
            "slow": partial(self._slow, few),
            "kill-behind": partial(self._kill_behind, few),
            "minority": partial(self._partition, few),
            "kill-leaders": lambda name: self._crash(self._leaders(), name, down_s=_HOLD_S),
            "pause-leaders": lambda name: self._pause(self._leaders(), name),
            "cut-off-leaders": lambda name: self._partition(self._leaders(), name),
            "split": partial(self._partition, self._some(self._api.size // 2)),
            "tear": partial(self._crash, few, harm=partial(net.tear, chance=self._random)),
            "corrupt": partial(self._crash, few, harm=partial(net.corrupt, chance=self._random)),
            "corrupt-state": partial(self._crash, few, harm=corrupt_state),
            "rot": partial(self._rot, few, harm=corrupt_state),
            "wipe": partial(self._crash, few, harm=net.wipe),
            "wipe-one": partial(self._crash, few[:1], harm=net.wipe),
            "rollback": partial(self._roll_back, few, keeps_mark=True),
            "rollback-with-mark": partial(self._roll_back, few),
            "kill-recovering": partial(self._kill_recovering, few),
            "kill-too-many": partial(self._crash, too_many, down_s=_HOLD_S),
            "pause-too-many": partial(self._pause, too_many),
            "blackout": partial(self._crash, self._everyone),
            "blackout-late": self._black_out_late,
            "handover": partial(self._hand_over, []),
            "handover-missed": partial(self._hand_over, few),
            "handovers-slept": partial(self._pause, few, meanwhile=self._change_often),
            "handover-cut-off": partial(self._partition, few, meanwhile=self._change),
            "handover-rollback": partial(self._roll_back, few, meanwhile=self._change),
            "handover-blackout": self._black_out_at_handover,
            "join": self._join,
            "rejoin": self._rejoin,
            "leave": self._leave,
            "lie": self._lie,
            "upgrade": self._upgrade,
            "switch": self._switch,
            "blackout-and-wipe": partial(self._black_out_and_wipe, few),
        }
        time.sleep(_CALM_S)
        members = self._everyone
        fault = replace(rounds[name](name), validators=self._api.size)
        try:
            await_ready(self._api)
            await_receipt(self._probes.confirmed, fault.until_ms)
        except StalledError as stalled:
            raise StalledError(f"after {name}, {stalled}; exited: {net.exited()}") from stalled
        finally:
            self._api.recorder.write(replace(fault, load_average=round(os.getloadavg()[0])))
        net.kill([each for each in members if each not in self._everyone])
        print(f"{name}: recovered after {now_ms() - fault.until_ms} ms", file=sys.stderr)

    def do_the_worst(self) -> None:
        """Gives too many an old disk, and then none. The network need not survive either."""
        victims = self._some(self._limit + 1)
        fault = self._roll_back(victims, "rollback-too-many", _HOLD_S)
        self._api.recorder.write(replace(fault, may_halt=True))
        time.sleep(2 * _HOLD_S)
        fault = self._crash(victims, "wipe-too-many", self._devnet.wipe, _HOLD_S)
        time.sleep(2 * _HOLD_S)
        # Lost validators may not vote, so there is still no quorum although all are running.
        self._api.recorder.write(replace(fault, until_ms=now_ms(), restarted=[], may_halt=True))

    def _crash(
        self,
        victims: list[int],
        name: str,
        harm: Callable[[int], None] = lambda _: None,
        down_s: int = _DOWN_S,
    ) -> Fault:
        self._devnet.kill(victims)
        from_ms = now_ms()
        for victim in victims:
            harm(victim)
        time.sleep(down_s)
        fault = Fault(name, from_ms, now_ms(), isolated_by(victims, self._everyone), victims)
        self._devnet.start(victims)
        return fault

    def _roll_back(
        self,
        victims: list[int],
        name: str,
        down_s: int = _DOWN_S,
        keeps_mark: bool = False,
        meanwhile: Callable[[], None] = _wait,
    ) -> Fault:
        for victim in victims:
            copy = partial(self._devnet.save_disk, victim)
            self._api.recorder.write(self._pause([victim], "pause-to-copy", copy))
        meanwhile()
        harm = partial(self._devnet.roll_back, keeps_mark=keeps_mark)
        return self._crash(victims, name, harm, down_s)

    def _rot(self, victims: list[int], name: str, harm: Callable[[int], None]) -> Fault:
        """Harms the disks of validators that run on, and so meet the damage only as they read."""

        def harm_all() -> None:
            for victim in victims:
                harm(victim)

        fault = self._pause(victims, name, harm_all)
        _wait()
        return fault

    def _lie(self, name: str) -> Fault:
        """As many as may be out, the leader among them. Each round deals the next lies."""
        (leader,) = self._coming_leaders(1)
        others = self._random.sample([i for i in self._everyone if i != leader], self._limit - 1)
        lies = {leader: next(self._leaders_lies)} | {i: next(self._other_lies) for i in others}
        print(f"{name}: {lies}", file=sys.stderr)
        from_ms = now_ms()
        for liar, lie in lies.items():
            self._devnet.lie(liar, lie)
        fault = self._hold(f"{name} {lies[leader]}", [], _wait)
        for liar in lies:
            self._devnet.stop_lying(liar)
        time.sleep(_IGNORED_S)
        return replace(fault, from_ms=from_ms, liars=sorted(lies))

    def _upgrade(self, name: str) -> Fault:
        """As many as may be out, but never the last old one."""
        return self._crash(self._old()[1:][: self._limit], name, self._devnet.upgrade)

    def _switch(self, name: str) -> Fault:
        """Upgrades the rest, and kills all as soon as one of them has run the new rules."""
        if len(self._old()) > self._limit:
            raise ValueError("more rounds of upgrade must come before the switch")
        last = self._crash(self._old(), "upgrade-last", self._devnet.upgrade)
        deadline = time.monotonic() + PATIENCE_S
        while not self._has_switched(self._some(1)[0]):
            if time.monotonic() > deadline:
                raise StalledError("the rules did not switch")
            time.sleep(0.01)
        self._api.recorder.write(last)
        return self._crash(self._everyone, name)

    def _hand_over(self, victims: list[int], name: str) -> Fault:
        """The victims are dead while the committee changes."""
        self._devnet.propose_move(self._everyone)
        self._devnet.kill(victims)
        from_ms = now_ms()
        self._devnet.submit_change()
        time.sleep(_DOWN_S)
        fault = Fault(name, from_ms, now_ms(), victims, victims)
        self._devnet.start(victims)
        return fault

    def _change(self) -> None:
        self._devnet.propose_move(self._everyone)
        self._devnet.submit_change()

    def _change_often(self) -> None:
        for _ in range(_CHANGES_SLEPT):
            self._change()

    def _black_out_at_handover(self, name: str) -> Fault:
        """As soon as one has moved on, when few have saved the state that they moved on with."""
        self._devnet.propose_move(self._everyone)
        (watched,) = self._some(1)
        has_moved_on = watch_committee(self._api, watched)
        with ThreadPoolExecutor() as operator:
            submitted = operator.submit(self._devnet.submit_change)
            while not submitted.done() and not has_moved_on():
                time.sleep(0.005)
            fault = self._crash(self._everyone, name)
        submitted.result()
        return fault

    def _rejoin(self, name: str) -> Fault:
        """One leaves, follows, and is added again, all in one process."""
        leaver = self._random.choice(self._everyone[1:-1])
        from_ms = now_ms()
        for propose in (self._devnet.propose_leaver, self._devnet.propose_return):
            propose(self._everyone, leaver)
            self._devnet.submit_change()
            follow(self._api)
        return Fault(name, from_ms, now_ms())

    def _join(self, name: str) -> Fault:
        """The joiner is out from the handover until it serves."""
        joiner = self._devnet.propose_joiner(self._everyone)
        from_ms = now_ms()
        self._devnet.submit_change()
        follow(self._api)
        self._devnet.format(joiner)
        fault = Fault(name, from_ms, now_ms(), [joiner], [joiner])
        self._devnet.start([joiner])
        return fault

    def _leave(self, name: str) -> Fault:
        """Never the last, so that some move up. It is stopped once the others are ready."""
        leaver = self._random.choice(self._everyone[:-1])
        self._devnet.propose_leaver(self._everyone, leaver)
        from_ms = now_ms()
        self._devnet.submit_change()
        follow(self._api)
        time.sleep(_DOWN_S)
        return Fault(name, from_ms, now_ms())

    def _has_switched(self, validator: int) -> bool:
        answer = self._api.status(validator)
        status = json.loads(answer.body) if answer.code == 200 else {}
        return "rules" in status and status["rules"] == status["rulesSupported"]

    def _old(self) -> list[int]:
        return [each for each in self._everyone if self._devnet.releases[each] != ROOT]

    def _kill_recovering(self, victims: list[int], name: str) -> Fault:
        self._api.recorder.write(self._crash(victims, name + "-first", self._devnet.wipe))
        time.sleep(self._random.uniform(3, 8))
        return self._crash(victims, name)

    def _black_out_and_wipe(self, victims: list[int], name: str) -> Fault:
        """With over a tenth of the disks lost, operators must resume the rest."""
        net = self._devnet
        fault = self._crash(self._everyone, name, lambda i: net.wipe(i) if i in victims else None)
        if 10 * len(victims) <= self._api.size:
            return fault
        rest = [i for i in self._everyone if i not in victims and i not in self._old()]
        deadline = time.monotonic() + PATIENCE_S
        while not all(b'"waiting"' in self._api.status(each).body for each in rest):
            if time.monotonic() > deadline:
                raise StalledError("the validators did not say that they wait")
            time.sleep(0.1)
        with ThreadPoolExecutor() as operators:
            list(operators.map(net.resume, rest))
        return fault

    def _black_out_late(self, name: str) -> Fault:
        """While the minute's snapshot is being saved, when there is the most to replay."""
        time.sleep((_SNAPSHOT_BEGUN_S - time.time()) % 60)
        return self._crash(self._everyone, name)

    def _pause(self, victims: list[int], name: str, meanwhile: Callable[[], None] = _wait) -> Fault:
        self._devnet.signal(victims, signal.SIGSTOP)
        fault = self._hold(name, victims, meanwhile)
        self._devnet.signal(victims, signal.SIGCONT)
        return fault

    def _slow(self, victims: list[int], name: str) -> Fault:
        """They run for a quarter of the time. They can reach a quorum, so none is isolated."""

        def stutter() -> None:
            end = time.monotonic() + _HOLD_S
            while time.monotonic() < end:
                stopped_s = self._random.uniform(0.05, 0.6)
                self._pause(victims, name, partial(time.sleep, stopped_s))
                time.sleep(stopped_s / 3)

        return self._hold(name, [], stutter)

    def _kill_behind(self, victims: list[int], name: str) -> Fault:
        """After a short pause, when they run each cut while the one before is sealed."""
        paused = self._pause(victims, name, partial(time.sleep, _BEHIND_S))
        time.sleep(self._random.uniform(0.1, 0.5))
        killed = self._crash(victims, name)
        self._api.recorder.write(replace(paused, name="pause-to-trail"))
        return killed

    def _partition(
        self, side: list[int], name: str, meanwhile: Callable[[], None] = _wait
    ) -> Fault:
        self._devnet.partition([self._everyone.index(each) for each in side])
        fault = self._hold(name, side, meanwhile)
        self._devnet.heal()
        return fault

    def _hold(self, name: str, victims: list[int], meanwhile: Callable[[], None]) -> Fault:
        from_ms = now_ms()
        meanwhile()
        return Fault(name, from_ms, now_ms(), isolated_by(victims, self._everyone))

    def _leaders(self) -> list[int]:
        """As many as may be out: the leader, the next two, and others."""
        leaders = self._coming_leaders(min(_LEADERS, self._limit))
        others = [each for each in self._everyone if each not in leaders]
        return sorted(leaders + self._random.sample(others, self._limit - len(leaders)))

    def _coming_leaders(self, count: int) -> list[int]:
        if not self._probes.view:
            raise ValueError("no validator's metrics have told its view")
        while self._probes.view % TERM_VIEWS > TERM_VIEWS - _VIEWS_LEFT_MIN:
            await_receipt(self._probes.confirmed, now_ms())
        return self._api.rota.coming(self._probes.view, count)

    def _some(self, count: int) -> list[int]:
        return sorted(self._random.sample(self._everyone, count))
