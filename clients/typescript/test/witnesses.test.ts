// Of 300 validators, 99 may lie.
import assert from "node:assert/strict";
import { test } from "node:test";
import { inquire } from "../src/inquiry.js";
import { Lack, PageTally } from "../src/page-tally.js";
import type { Peer } from "../src/peer.js";
import { Leg } from "../src/place.js";
import { ApiError } from "../src/problem.js";
import { Agreement } from "../src/tally.js";
import { rosterOf } from "./roster.js";

const { roster } = rosterOf(300);

test("each that is passed over takes three more", () => {
  const sample = roster.sample();
  const areEnough = (from: number, to: number) =>
    sample.missing(new Set(sample.drawn.slice(from, to))) === 0;
  assert.ok(areEnough(0, 12) && areEnough(1, 16) && areEnough(200, 300));
  assert.ok(!areEnough(0, 11) && !areEnough(1, 15) && !areEnough(201, 300));
});

test("a read asks the first twelve of its own draw", async () => {
  const [sample, asked] = [roster.sample(), [] as string[]];
  const ask = ({ identity }: Peer) => Promise.resolve(asked.push(identity));
  await inquire({ ask, tally: new Agreement(sample) }, roster, { hedgeMs: 1e6, patienceMs: 1e6 });
  assert.deepEqual(asked, sample.drawn.slice(0, 12));
  assert.notDeepEqual(sample.drawn, roster.sample().drawn);
});

test("the twelve pages that go furthest do not carry the others", () => {
  const tally = new PageTally(new Leg("7", true), roster.sample(), 50);
  for (const [i, member] of tally.witnesses.drawn.slice(0, 23).entries())
    tally.hear(
      { items: [], cursor: i % 2 ? "20" : "9000", more: true, retainedFromHeight: 0 },
      member,
    );
  assert.equal(tally.verdict(false)?.result.cursor, "20");
});

test("a follower is no witness, but is heard on where its receipts begin", async () => {
  const { roster: followed } = rosterOf(4, 1);
  const tally = new PageTally(new Leg("0", true), followed.sample(), 50);
  const ask = ({ standing }: Peer) =>
    Promise.reject(new Lack(new ApiError("pruned", ""), [standing === "follower" ? 3 : 5, 0]));
  await assert.rejects(inquire({ ask, tally }, followed, { hedgeMs: 1e6, patienceMs: 1e6 }));
  assert.deepEqual(tally.endsOfLack[0], [3, 0]);
});
