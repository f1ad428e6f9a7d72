// Runs vectors/inquiries.txt and keeping.txt, as the Java client does.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test, type TestContext } from "node:test";
import { Committee } from "../src/committee.js";
import { inquire } from "../src/inquiry.js";
import { Json } from "../src/json.js";
import type { Peer } from "../src/peer.js";
import { Present } from "../src/present.js";
import { ApiError, type ErrorCode } from "../src/problem.js";
import { Agreement } from "../src/tally.js";
import { outcomeOf, stoppedClock } from "./clock.js";
import { rosterOf } from "./roster.js";
import { network } from "./vectors.js";

function scriptsIn(cell: string): string[][] {
  return [...cell.matchAll(/(?:(\d+)\*)?(\S+)/g)].flatMap(([, count = "1", words = ""]) =>
    Array.from({ length: Number(count) }, () => words.split(",")),
  );
}

function say(words: string[] = []): Promise<string> {
  const word = (words.length > 1 ? words.shift() : words[0]) ?? "";
  if (word === "silent") return new Promise(() => undefined);
  if (word.startsWith("~"))
    return new Promise((resolve) => setTimeout(() => resolve(word.slice(1)), 2_000));
  if (/^[A-Z]/.test(word)) return Promise.resolve(word);
  const [code, reason = "", message = ""] = word.replace("stale", "behind").split("/");
  return Promise.reject(new ApiError(code as ErrorCode, message, reason));
}

function read(t: TestContext, kind: string, validators: string[][], followers: string[][]) {
  const { roster } = rosterOf(validators.length, followers.length);
  const scripts = new Map<Peer, string[] | undefined>();
  for (const peer of roster.peers) {
    const words = (peer.standing === "follower" ? followers : validators).shift();
    const status = JSON.stringify({ phase: words?.[0] === "stale" ? "stale" : "ready", height: 1 });
    t.mock.method(peer, "status", () => Promise.resolve(Json.parse(status)));
    scripts.set(peer, words);
  }
  const how =
    kind === "view"
      ? { tally: new Agreement<string>(roster.sample(), (answer) => answer) }
      : { isProved: true, awaitsEveryone: kind === "cuts" };
  const timing = { hedgeMs: 700, patienceMs: 5_000 };
  const poll = (tries: number): Promise<string> => {
    const once = inquire({ ...how, ask: (peer) => say(scripts.get(peer)) }, roster, timing);
    return tries === 1 ? once : once.catch(() => poll(tries - 1));
  };
  return poll(kind === "polled" ? 30 : 1);
}

test("an excuse for a checkpoint is no answer to another read", async (t) => {
  const pass = stoppedClock(t);
  const { roster } = rosterOf(4, 0);
  roster.peers.forEach((peer, i) =>
    t.mock.method(peer, "fetch", () => say([i === 0 ? "unknown" : "unreachable"])),
  );
  const got = await outcomeOf(
    new Present(roster, { hedgeMs: 700, patienceMs: 5_000 }).recent(),
    pass,
  );
  assert.equal(got instanceof ApiError && got.code, "not-ready");
});

test("one that is too busy to show handovers has not shown that there are none", async (t) => {
  const { roster } = rosterOf(1, 0);
  const peer = roster.peers[0] ?? assert.fail();
  t.mock.method(peer, "fetch", () => say(["busy"]));
  await assert.rejects(new Committee(network).catchUp(peer, t.signal), { code: "busy" });
});

function rowsOf(table: string): string[] {
  return readFileSync(`vectors/${table}.txt`, "utf8").match(/^\w.*/gm) ?? [];
}

function asARead(keeping: string): string {
  return keeping
    .replace(/^none \|/, "proved | pruned")
    .replace(/^all \|/, "cuts | pruned")
    .replace(/\| (not-yet|no-word)$/, "| not-ready,busy,unreachable")
    .replace(/\| (\S+)$/, "| | $1")
    .replaceAll("has", "A")
    .replaceAll("not-yet", "busy")
    .replaceAll("no-word", "unreachable")
    .replaceAll("gone", "pruned");
}

for (const row of [...rowsOf("inquiries"), ...rowsOf("keeping").map(asARead)]) {
  const [kind = "", validators = "", followers = "", end = ""] = row.split(/ *\| */);
  test(row, async (t) => {
    const pass = stoppedClock(t);
    const got = await outcomeOf(read(t, kind, scriptsIn(validators), scriptsIn(followers)), pass);
    const word = got instanceof ApiError ? [got.code, got.reason, got.message].join("/") : got;
    assert.match(String(word), new RegExp(`^(${end.replaceAll(",", "|")})`));
  });
}
