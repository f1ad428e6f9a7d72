// Failing over, with a clock that the test moves and validators that it plays.
import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { carry, Itinerary, type Job } from "../src/failover.js";
import { Peer } from "../src/peer.js";
import { ApiError } from "../src/problem.js";
import { Waits } from "../src/waits.js";
import { stoppedClock } from "./clock.js";
import { at } from "./vectors.js";

const TIMING = { hedgeMs: 1_200, patienceMs: 30_000 };

/** Two neighbours and a far validator, who usually admit in 8 ms and answer in 400. */
function rig(t: TestContext) {
  const pass = stoppedClock(t);
  const peers = ["near", "near", "far"].map(
    (region) => new Peer({ api: "", region, voteKey: new Uint8Array() }),
  );
  const waits = new Waits();
  for (let i = 0; i < 8; i++) {
    waits.in("near").admission.add(8);
    waits.in("near").receipt.add(400);
  }
  const asked: { peer: number; atMs: number }[] = [];
  const submit = (admits: boolean, more: Pick<Job<void>, "watch"> = {}) => {
    const job: Job<void> = {
      ...more,
      waits,
      ask: (peer, _, onAdmitted) => {
        asked.push({ peer: peers.indexOf(peer), atMs: performance.now() });
        if (admits) setTimeout(onAdmitted, 8);
        return new Promise(() => undefined);
      },
      onProblem: () => "retry",
      onTimeout: () => undefined,
    };
    void carry(job, peers, TIMING);
  };
  const runUntil = (endMs: number) => pass(endMs - performance.now());
  return { peers, asked, submit, runUntil };
}

test("a silent validator costs one short wait, and is avoided until it is heard", (t) => {
  const { peers, asked, submit, runUntil } = rig(t);
  submit(false);
  runUntil(48);
  assert.equal(asked.length, 1);
  runUntil(55);
  assert.equal(at(asked, 1).peer, 1);
  assert.ok(at(peers, 0).isAvoided);
  at(peers, 0).onHeard();
  assert.ok(!at(peers, 0).isAvoided);
});

test("an overdue receipt is sought from a neighbour", (t) => {
  const { asked, submit, runUntil } = rig(t);
  submit(true);
  runUntil(489);
  assert.equal(asked.length, 1);
  runUntil(495);
  assert.equal(at(asked, 1).peer, 1);
});

test("a slow receipt is awaited by id at a neighbour, which spares the copy", async (t) => {
  const { peers, asked, submit, runUntil } = rig(t);
  const watch = t.mock.fn((peer: Peer) => {
    assert.equal(peer, at(peers, 1));
    return Promise.resolve();
  });
  submit(true, { watch });
  runUntil(399);
  assert.equal(watch.mock.callCount(), 0);
  runUntil(405);
  assert.equal(watch.mock.callCount(), 1);
  await Promise.resolve();
  runUntil(2_000);
  assert.equal(asked.length, 1);
});

test("a watch that fails changes nothing", async (t) => {
  const { asked, submit, runUntil } = rig(t);
  submit(true, { watch: () => Promise.reject(new Error("no such route")) });
  runUntil(405);
  await Promise.resolve();
  runUntil(489);
  assert.equal(asked.length, 1);
  runUntil(495);
  assert.equal(at(asked, 1).peer, 1);
});

test("when everything is overdue, early copies stop with their budget", (t) => {
  const { asked, submit, runUntil } = rig(t);
  for (let i = 0; i < 1_000; i++) submit(true);
  runUntil(1_190);
  assert.equal(asked.length, 1_200);
});

test("after three busy validators, any may be next", async (t) => {
  t.mock.method(Math, "random", () => 0.7);
  const peers = Array.from(
    { length: 10 },
    () => new Peer({ api: "", region: "near", voteKey: new Uint8Array() }),
  );
  const busy = new ApiError("not-admitted", "no room", "busy");
  const job: Job<number> = {
    ask: (peer) =>
      peers.indexOf(peer) < 3 ? Promise.reject(busy) : Promise.resolve(peers.indexOf(peer)),
    onProblem: () => "retry",
    onTimeout: () => -1,
  };
  assert.equal(await carry(job, peers, { hedgeMs: 600_000, patienceMs: 600_000 }), 7);
});

test("every fourth try goes back to a validator that was busy, and not always the same", (t) => {
  t.mock.method(Math, "random", () => 0);
  const peers = Array.from(
    { length: 20 },
    () => new Peer({ api: "", region: "near", voteKey: new Uint8Array() }),
  );
  const itinerary = new Itinerary(peers);
  const asked = Array.from({ length: 10 }, () => {
    const peer = itinerary.next();
    assert.ok(peer);
    itinerary.release(peer);
    itinerary.onBusy(peer);
    return peers.indexOf(peer);
  });
  assert.deepEqual(asked, [0, 1, 2, 3, 1, 4, 5, 6, 4, 7]);
});
