// What an answer costs a client stays in proportion, whether it is a busy purse's or a liar's.
import assert from "node:assert/strict";
import { test } from "node:test";
import { bls12_381 } from "@noble/curves/bls12-381.js";
import { hex } from "@scure/base";
import { answersIn } from "../src/batch.js";
import { Decoder, Encoder, hashOf, toHex } from "../src/codec.js";
import { decodeCheckpoint } from "../src/committee.js";
import { Pages } from "../src/history.js";
import { Committee, verifyReceipt } from "../src/index.js";
import { inquire } from "../src/inquiry.js";
import { Json } from "../src/json.js";
import { statement } from "../src/network.js";
import { Peer } from "../src/peer.js";
import { Leg } from "../src/place.js";
import { Roster } from "../src/roster.js";
import { readState } from "../src/state.js";
import { Agreement } from "../src/tally.js";
import { at, network as vectorsNetwork } from "./vectors.js";

const { G2, shortSignatures } = bls12_381;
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

function votesFor(height: number, checkpoint: Uint8Array, voters: readonly number[]): Uint8Array {
  const ballot = new Encoder().u8(3).nat(height).hash(hashOfCheckpoint(checkpoint)).toBytes();
  const message = statement(network, "vote", hashOf(ballot));
  const secret = voters.reduce((sum, voter) => sum + voter + 1, 0);
  const signature = shortSignatures
    .hash(message, "BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_")
    .multiply(BigInt(secret));
  const bits = Uint8Array.of(voters.reduce((all, voter) => all | (1 << voter), 0));
  return new Encoder().raw(ballot).bytes(bits).bytes(signature.toBytes(false)).toBytes();
}

function hashOfCheckpoint(bytes: Uint8Array): string {
  return decodeCheckpoint(new Decoder(bytes)).hash;
}

/** One receipt in each of the cuts from height 1, each under its own cut's votes. */
function pageOf(
  cuts: number,
  voters: readonly number[],
  receiptAt = (height: number) => receiptOf(0, height),
): Uint8Array {
  const out = new Encoder().u8(1).nat(cuts);
  for (let [height, parent] = [1, ZERO]; height <= cuts; height++) {
    const receipt = receiptAt(height);
    const root = Encoder.tagged("R").raw(receipt).digest();
    const head = new Encoder().u8(1).nat(height).hash(parent).hash(ZERO).nat(1).hash(ZERO);
    const checkpoint = head.hash(root).nat(height).hash(ZERO).raw(new Uint8Array(4)).toBytes();
    out.text(`${height}.0`).u8(1).raw(receipt).nat(0).nat(1).raw(checkpoint);
    out.raw(votesFor(height, checkpoint, voters));
    parent = hashOfCheckpoint(checkpoint);
  }
  return out.text(`${cuts}`).bool(false).nat(0).toBytes();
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

test("an answer that cannot be tallied fails the read, and not the process", async () => {
  const tally = new Agreement<number>(undefined, () => {
    throw new RangeError("too deep");
  });
  const roster = new Roster(new Committee(network), []);
  const timing = { hedgeMs: 60_000, patienceMs: 60_000 };
  await assert.rejects(inquire({ ask: () => Promise.resolve(1), tally }, roster, timing));
});
