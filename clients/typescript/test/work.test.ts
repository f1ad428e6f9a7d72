// What an answer costs a client stays in proportion, whether it is a busy purse's or a liar's.
import assert from "node:assert/strict";
import { EventEmitter, once } from "node:events";
import { Session } from "node:inspector/promises";
import { test } from "node:test";
import { setImmediate } from "node:timers/promises";
import { bls12_381 } from "@noble/curves/bls12-381.js";
import { hex } from "@scure/base";
import { answersIn } from "../src/batch.js";
import { Decoder, Encoder, hashOf, toHex } from "../src/codec.js";
import { decodeCheckpoint } from "../src/committee.js";
import { Pages } from "../src/history.js";
import { Committee, type News, verifyReceipt } from "../src/index.js";
import { inquire } from "../src/inquiry.js";
import { Json } from "../src/json.js";
import { statement } from "../src/network.js";
import { Peer, SMALL_BYTES_MAX } from "../src/peer.js";
import { Leg } from "../src/place.js";
import { ApiError } from "../src/problem.js";
import { leafOf, ReceiptTree } from "../src/proofs.js";
import { Roster } from "../src/roster.js";
import { readState } from "../src/state.js";
import { Agreement } from "../src/tally.js";
import { at, network as vectorsNetwork } from "./vectors.js";

const { G1, G2, shortSignatures } = bls12_381;
const PURSE = "11".repeat(32);
const ZERO = "00".repeat(32);
/** Validator `i` votes with the secret `i + 1`. */
const network = {
  ...vectorsNetwork,
  validators: [1n, 2n, 3n, 4n].map((secret) => ({
    api: "",
    region: "",
    voteKey: G2.Point.BASE.multiply(secret).toBytes(),
  })),
};

/** It credits `PURSE`, and prints empty lines. */
function receiptOf(lines: number, height = 1): Uint8Array {
  const out = new Encoder().u8(1).hash(ZERO).u8(0).nat(height).nat(1).hash(ZERO);
  out.raw(new Uint8Array(6)).nat(0).nat(1).hash(PURSE).nat(5).nat(0);
  return out
    .nat(lines)
    .raw(new Uint8Array(lines + 5))
    .toBytes();
}

function votesFor(
  height: number,
  checkpoint: Uint8Array,
  voters: readonly number[],
  epoch = network.epoch,
): Uint8Array {
  const ballot = new Encoder().u8(3).nat(height).hash(hashOfCheckpoint(checkpoint)).toBytes();
  const message = statement({ ...network, epoch }, "vote", hashOf(ballot));
  const secret = voters.reduce((sum, voter) => sum + voter + 1, 0);
  const signature = shortSignatures
    .hash(message, "BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_")
    .multiply(BigInt(secret));
  const bits = Uint8Array.from({ length: (Math.max(...voters) >> 3) + 1 }, (_, byte) =>
    voters.reduce((all, voter) => (voter >> 3 === byte ? all | (1 << (voter & 7)) : all), 0),
  );
  return new Encoder().raw(ballot).bytes(bits).bytes(signature.toBytes(false)).toBytes();
}

function hashOfCheckpoint(bytes: Uint8Array): string {
  return decodeCheckpoint(new Decoder(bytes)).hash;
}

/** One receipt in each of the cuts from height 1, each under its own cut's votes. */
function pageOf(
  cuts: number,
  voters: readonly number[] | ((height: number) => number[]),
  receiptAt = (height: number) => receiptOf(0, height),
  {
    stride = 1,
    spoil,
    between,
  }: {
    stride?: number;
    spoil?: (votes: Uint8Array, height: number) => void;
    /** Gets the checkpoints that a stride passes over. */
    between?: Map<number, Uint8Array>;
  } = {},
): Uint8Array {
  const out = new Encoder().u8(1).nat(cuts);
  for (let [height, parent] = [1, ZERO]; height <= cuts * stride; height += stride) {
    const receipt = receiptAt(height);
    const root = Encoder.tagged("R").raw(receipt).digest();
    const next = (at: number) => {
      const head = new Encoder().u8(1).nat(at).hash(parent).hash(ZERO).nat(1).hash(ZERO);
      const bytes = head.hash(root).nat(at).hash(ZERO).raw(new Uint8Array(4)).toBytes();
      parent = hashOfCheckpoint(bytes);
      return bytes;
    };
    const checkpoint = next(height);
    out.text(`${height}.0`).u8(1).raw(receipt).nat(0).nat(1).raw(checkpoint);
    const votes = votesFor(
      height,
      checkpoint,
      typeof voters === "function" ? voters(height) : voters,
    );
    spoil?.(votes, height);
    out.raw(votes);
    for (let at = height + 1; at < height + stride; at++) {
      const passed = next(at);
      between?.set(at, passed);
    }
  }
  return out
    .text(`${cuts * stride}`)
    .bool(false)
    .nat(0)
    .toBytes();
}

function read(page: Uint8Array, committee: Committee, after = "0") {
  const peer = new Peer(at(network.validators, 0));
  peer.fetch = () => Promise.resolve(page);
  const pages = new Pages(PURSE, committee, peer, new AbortController().signal, (work) => work());
  return pages.placed(new Leg(after, true), 200, 0);
}

function stateOf(field: unknown): Json {
  const messages = [{ channel: "kept", fields: [field] }];
  return Json.parse(JSON.stringify({ height: 1, deployment: ZERO, messages }));
}

test("two validators' pages of a busy purse take one pairing for 16 cuts, and each proof holds alone", async () => {
  const committee = new Committee(network);
  const pages = [pageOf(40, [0, 1, 2]), pageOf(40, [1, 2, 3])].map((it) => read(it, committee));
  const proofs = (await Promise.all(pages)).flatMap(({ items }) =>
    items.map(({ receipt }) => receipt.proof),
  );
  assert.equal(proofs.length, 80);
  assert.equal(new Set(proofs.map((proof) => toHex(proof.subarray(-96)))).size, 3);
  const stranger = new Committee(network);
  for (const proof of proofs) assert.equal(verifyReceipt(proof, stranger).id, ZERO);
});

/** The library is frozen, so the engine counts its calls. */
async function pairingsIn(work: () => Promise<unknown>): Promise<number> {
  const session = new Session();
  session.connect();
  try {
    await session.post("Profiler.enable");
    await session.post("Profiler.startPreciseCoverage", { callCount: true });
    await work();
    const { result } = await session.post("Profiler.takePreciseCoverage");
    const all = result.flatMap(({ functions }) => functions);
    return all.find((it) => it.functionName === "pairingBatch")?.ranges[0]?.count ?? 0;
  } finally {
    session.disconnect();
  }
}

test("two validators' pages of 50 scattered cuts take four pairings, and each proof holds alone", async () => {
  const committee = new Committee(network);
  const pages = [
    [0, 1, 2],
    [1, 2, 3],
  ].map((voters) => pageOf(50, voters, undefined, { stride: 3 }));
  let items: News[] = [];
  const pairings = await pairingsIn(async () => {
    const both = await Promise.all(pages.map((it) => read(it, committee)));
    items = both.flatMap((page) => page.items);
  });
  assert.deepEqual([items.length, pairings], [100, 4]);
  const stranger = new Committee(network);
  for (const { receipt } of items) assert.equal(verifyReceipt(receipt.proof, stranger).id, ZERO);
});

test("a page in which each cut has other voters takes a pairing for 16 cuts", async () => {
  const seats = [...Array(64).keys()];
  const validators = seats.map((seat) => ({
    api: "",
    region: "",
    voteKey: G2.Point.BASE.multiply(BigInt(seat + 1)).toBytes(),
  }));
  const between = new Map<number, Uint8Array>();
  const voters = (height: number) => seats.toSpliced(height % 64, 1);
  const page = pageOf(50, voters, undefined, { stride: 3, between });
  const readWith = (checkpointAt: (height: number) => Uint8Array | undefined) => {
    const peer = new Peer(at(validators, 0));
    peer.fetch = ({ path }) => {
      const [, height] = /checkpoints\/(\d+)/.exec(path) ?? [];
      const checkpoint = height && checkpointAt(Number(height));
      if (checkpoint === undefined && height) return Promise.reject(new ApiError("pruned", "gone"));
      return Promise.resolve(checkpoint ? Uint8Array.of(1, ...checkpoint) : page);
    };
    const [committee, { signal }] = [
      new Committee({ ...network, validators }),
      new AbortController(),
    ];
    return new Pages(PURSE, committee, peer, signal, (work) => work()).placed(
      new Leg("0", true),
      200,
      0,
    );
  };

  let items: readonly News[] = [];
  const pairings = await pairingsIn(
    async () => ({ items } = await readWith((it) => between.get(it))),
  );
  // The first two receipts, one for each stretch, and the sum of the signatures.
  assert.deepEqual([items.length, pairings], [50, 2 + 10 + 1]);
  const stranger = new Committee({ ...network, validators });
  for (const { receipt } of items) assert.equal(verifyReceipt(receipt.proof, stranger).id, ZERO);

  await assert.rejects(
    readWith((it) => between.get(it === 9 ? 8 : it)),
    /not a chain/,
  );
  assert.equal((await readWith((it) => (it < 130 ? between.get(it) : undefined))).items.length, 50);
});

test("false votes do not pass among true ones, even if they cancel out", async () => {
  const adding =
    (errors: Record<number, typeof G1.Point.BASE>) => (votes: Uint8Array, height: number) => {
      const signature = votes.subarray(-96);
      signature.set(
        G1.Point.fromBytes(signature)
          .add(errors[height] ?? G1.Point.ZERO)
          .toBytes(false),
      );
    };
  const claiming = (bits: number) => (votes: Uint8Array, height: number) => {
    if (height === 10) votes[votes.length - 98] = bits;
  };
  const { BASE } = G1.Point;
  for (const [spoil, why] of [
    [adding({ 10: BASE }), /did not sign/],
    [adding({ 10: BASE, 13: BASE.negate() }), /did not sign/],
    [(votes: Uint8Array, height: number) => height === 10 && votes.fill(1, -96), /did not sign/],
    [claiming(0b1111), /did not sign/],
    [claiming(0b11), /not a quorum/],
    [claiming(0b10011), /not in the committee/],
  ] as const) {
    const page = pageOf(6, [0, 1, 2], undefined, { stride: 3, spoil });
    await assert.rejects(read(page, new Committee(network)), why);
  }
});

test("votes of different voters and epochs are verified ahead too", async () => {
  const committee = new Committee({ ...network, handovers: [handoverPage().subarray(1)] });
  const all = [0, 1, 2, 3, 4].map((height) => {
    const [checkpoint, voters] = [checkpointAt(height), [0, 1, 2, 3].toSpliced(height, 1)];
    const votes = votesFor(height, checkpoint, voters, network.epoch + (height > 1 ? 1 : 0));
    return { votes, proof: new Encoder().nat(1).raw(checkpoint).raw(votes).toBytes() };
  });
  await committee.verifyAhead(
    all.map(({ votes }) => votes),
    new AbortController().signal,
  );
  const readAll = () =>
    Promise.resolve(all.map(({ proof }) => committee.readCertified(new Decoder(proof))));
  assert.equal(await pairingsIn(readAll), 0);
});

test("a page of old or repeated receipts is refused at the first, and not after them all", async (t) => {
  for (const [page, after] of [
    [pageOf(40, [0, 1, 2]), "40"],
    [pageOf(40, [0, 1, 2], () => receiptOf(0)), "0"],
    [pageOf(40, [0, 1, 2], (height) => receiptOf(height)), "0"],
  ] as const) {
    const committee = new Committee(network);
    const checks = t.mock.method(committee, "readCertified");
    await assert.rejects(read(page, committee, after), /out of order|twice|not the receipt's/);
    assert.ok(checks.mock.callCount() <= 2);
  }
});

/** Each cut has two receipts. The second is on the page, so its cursor takes the checkpoint below. */
function checkpointAt(height: number): Uint8Array {
  const parent = height === 0 ? ZERO : hashOfCheckpoint(checkpointAt(height - 1));
  const { root } = new ReceiptTree(ZERO, [ZERO, leafOf(receiptOf(0, height))]);
  const head = new Encoder().u8(1).nat(height).hash(parent).hash(ZERO).nat(1).hash(ZERO);
  return head
    .hash(root)
    .nat(2 * height)
    .hash(ZERO)
    .raw(new Uint8Array(4))
    .toBytes();
}

/** From the first committee to the same four, at height 1. */
function handoverPage(): Uint8Array {
  const lineup = new Encoder().nat(network.epoch + 1);
  lineup.list(network.validators, ({ voteKey }) =>
    lineup.hash(ZERO).bytes(voteKey).raw(new Uint8Array(4)),
  );
  const seats = lineup.nat(0).toBytes();
  const seal = Encoder.tagged("E").hash(ZERO).hash(hashOf(seats)).digest();
  const head = new Encoder().u8(1).nat(1).hash(ZERO).hash(seal).nat(1).hash(ZERO);
  const last = head.hash(ZERO).nat(0).hash(ZERO).raw(new Uint8Array(4)).toBytes();
  const out = new Encoder().nat(1).u8(1).raw(seats).hash(ZERO).raw(last);
  return out.raw(votesFor(1, last, [0, 1, 2])).toBytes();
}

test("many answers after a handover share one request", async (t) => {
  const checkpoint = checkpointAt(2);
  const votes = votesFor(2, checkpoint, [0, 1, 2], network.epoch + 1);
  const proof = new Encoder().nat(1).raw(checkpoint).raw(votes).toBytes();
  const committee = new Committee(network);
  const peer = new Peer(at(network.validators, 0));
  const requests = t.mock.method(peer, "fetch", ({ path }: { path: string }) =>
    Promise.resolve(path.endsWith(`=${network.epoch}`) ? handoverPage() : Uint8Array.of(0)),
  );
  const { signal } = new AbortController();
  const check = () => committee.readCertified(new Decoder(proof)).height;
  const answers = Array.from({ length: 20 }, () => committee.following(peer, signal, check));
  assert.deepEqual(new Set(await Promise.all(answers)), new Set([2]));
  assert.equal(requests.mock.callCount(), 1);
});

test("a page whose cursors take long to check on a slow link is cut short, and not lost", async (t) => {
  const out = new Encoder().u8(1).nat(12);
  for (let height = 1; height <= 12; height++) {
    const checkpoint = checkpointAt(height);
    out.text(`${height}.1`).u8(1).raw(receiptOf(0, height));
    out.list([ZERO, ZERO], (sibling) => out.bool(true).hash(sibling));
    out
      .nat(1)
      .raw(checkpoint)
      .raw(votesFor(height, checkpoint, [0, 1, 2]));
  }
  const page = out.text("12").bool(false).nat(0).toBytes();
  let nowMs = 0;
  t.mock.method(performance, "now", () => nowMs);
  const readWith = async (delayMs: number) => {
    const peer = new Peer(at(network.validators, 0));
    peer.fetch = ({ path }) => {
      const [, height] = /checkpoints\/(\d+)/.exec(path) ?? [];
      nowMs += delayMs;
      return Promise.resolve(height ? Uint8Array.of(1, ...checkpointAt(Number(height))) : page);
    };
    const { signal } = new AbortController();
    const pages = new Pages(PURSE, new Committee(network), peer, signal, (work) => work());
    const { items, cursor, more } = await pages.placed(new Leg("0", true), 200, 0);
    return [items.length, cursor, more];
  };
  assert.deepEqual(await readWith(0), [12, "12", false]);
  assert.deepEqual(await readWith(1_000), [8, "8.1", true]);
});

test("only a few of one validator's large answers are held at a time", async (t) => {
  const [piece, pieces] = [new Uint8Array(SMALL_BYTES_MAX / 4), 64];
  const peer = new Peer(at(network.validators, 0));
  let taken = 0;
  t.mock.method(peer, "open", () =>
    Promise.resolve(
      (async function* () {
        for (let i = 0; i < pieces; i++, taken++) yield await Promise.resolve(piece);
      })(),
    ),
  );
  const checking = new EventEmitter();
  const done = once(checking, "done");
  const { signal } = new AbortController();
  const reads = Array.from({ length: 10 }, () => {
    const pages = new Pages(PURSE, new Committee(network), peer, signal, (work) => done.then(work));
    return assert.rejects(pages.unplaced(new Leg("0", true), 200));
  });
  piece.set([1, 1]);
  await setImmediate();
  assert.equal(taken, 2 * pieces + 8 * 4);
  checking.emit("done");
  await Promise.all(reads);
  assert.equal(taken, 10 * pieces);
});

test("no line of a receipt is read before the receipt is proved", async (t) => {
  const texts = t.mock.method(TextDecoder.prototype, "decode");
  const honest = toHex(pageOf(1, [0, 1, 2]));
  const page = hex.decode(honest.replace(toHex(receiptOf(0)), toHex(receiptOf(10_000))));
  await assert.rejects(read(page, new Committee(network)), /not in its checkpoint/);
  const certificate = hex.decode(honest.split(toHex(receiptOf(0)))[1] ?? "").subarray(1, -4);
  const frame = new Encoder().u8(1).nat(0).u8(2).raw(certificate).raw(receiptOf(10_000)).nat(0);
  assert.equal([...answersIn(frame.toBytes())].length, 1);
  assert.ok(texts.mock.callCount() < 10, `${texts.mock.callCount()} texts`);
});

test("a page of state is no deeper or larger than a ledger's", () => {
  const nested = (depth: number): unknown => (depth === 1 ? null : [nested(depth - 1)]);
  assert.equal(readState(stateOf(nested(64))).messages.length, 1);
  assert.throws(() => readState(stateOf(nested(65))), /nested over 64/);
  const wide = Array.from({ length: 600 }, () => Array.from({ length: 600 }, () => null));
  assert.throws(() => readState(stateOf(wide)), /too large/);
});

test("no reason makes the error of one that has left say that receipts are pruned", async () => {
  const roster = new Roster(new Committee(network), []);
  at(roster.peers, 0).standing = "left";
  const ask = ({ standing }: Peer) =>
    Promise.reject(
      new ApiError(
        standing === "left" ? "internal" : "unreachable",
        "",
        standing === "left" ? "maybe-pruned" : undefined,
      ),
    );
  const read = inquire({ ask }, roster, { hedgeMs: 60_000, patienceMs: 200 });
  await assert.rejects(read, { code: "internal", needsArchive: false });
});

test("an answer that cannot be tallied fails the read, and not the process", async () => {
  const tally = new Agreement<number>(undefined, () => {
    throw new RangeError("too deep");
  });
  const roster = new Roster(new Committee(network), []);
  const timing = { hedgeMs: 60_000, patienceMs: 60_000 };
  await assert.rejects(inquire({ ask: () => Promise.resolve(1), tally }, roster, timing));
});
