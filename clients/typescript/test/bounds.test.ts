// What one validator's answers can cost, in bytes and time.
import assert from "node:assert/strict";
import { once } from "node:events";
import { test, type TestContext } from "node:test";
import { Batcher } from "../src/batch.js";
import { Encoder, joined } from "../src/codec.js";
import { parseJson, Peer } from "../src/peer.js";
import { ERROR_CODES } from "../src/problem.js";
import { outcomeOf, stoppedClock } from "./clock.js";
import { at } from "./vectors.js";

const { signal } = new AbortController();
const newPeer = () => new Peer({ api: "http://api.invalid", region: "", voteKey: Uint8Array.of() });

/** A validator that begins each answer with these pieces, and never ends it. */
function endless(t: TestContext, pieces: Uint8Array[]) {
  const seen = { requests: [] as AbortSignal[], bytes: 0 };
  const peer = newPeer();
  async function* body(request: AbortSignal) {
    seen.requests.push(request);
    for (const piece of pieces) {
      seen.bytes += piece.length;
      yield piece;
    }
    await once(request, "abort");
    request.throwIfAborted();
  }
  t.mock.method(peer, "open", (_: unknown, request: AbortSignal) => Promise.resolve(body(request)));
  const pass = stoppedClock(t);
  const batcher = new Batcher(peer, "submission", {} as never, () => "full");
  const submitAndWait = (ms: number) => {
    batcher.submit(Uint8Array.of(1), new AbortController().signal).catch(() => undefined);
    return outcomeOf(new Promise((resolve) => setTimeout(resolve, ms)), pass);
  };
  return { seen, submitAndWait };
}

test("a batch is dropped soon after its last answer", async (t) => {
  const busy = ERROR_CODES.indexOf("busy");
  const frame = new Encoder().u8(1).nat(0).u8(1).u8(busy).text("").text("").toBytes();
  const { seen, submitAndWait } = endless(t, [
    joined([Uint8Array.of(0, 0, 0, frame.length), frame]),
  ]);
  await submitAndWait(1_000);
  assert.ok(at(seen.requests, 0).aborted);
});

test("and one with no answer in the end", async (t) => {
  const { seen, submitAndWait } = endless(t, []);
  await submitAndWait(21_000);
  assert.ok(at(seen.requests, 0).aborted);
});

test("only two unfinished frames grow large", async (t) => {
  const sixteenMiB = Array<Uint8Array>(256).fill(new Uint8Array(1 << 16));
  const { seen, submitAndWait } = endless(t, [Uint8Array.of(1, 255, 0, 0), ...sixteenMiB]);
  for (let i = 0; i < 10; i++) await submitAndWait(100);
  assert.equal(seen.requests.length, 10);
  assert.ok(seen.bytes < 36 << 20, `${seen.bytes} bytes`);
});

test("a padded error or status is a false answer", async (t) => {
  const text = JSON.stringify({ error: { code: "busy", message: "" }, more: " ".repeat(1 << 20) });
  for (const status of [200, 503]) {
    t.mock.method(globalThis, "fetch", () => Promise.resolve(new Response(text, { status })));
    const peer = newPeer();
    await assert.rejects(peer.status(signal), (it) => peer.judge(it).code === "false-answer");
  }
});

test("an answer with millions of values is not parsed, but a text may have any marks", () => {
  const parse = (text: string) => parseJson(new TextEncoder().encode(text));
  const padding = "{},".repeat(2_000_000);
  assert.throws(() => parse(`["\\\\",${padding}0]`), /too many values/);
  assert.equal(parse(`"\\"${padding}"`).text().length, 1 + padding.length);
});
