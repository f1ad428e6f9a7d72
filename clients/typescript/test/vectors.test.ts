import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { base64, bech32m, hex, utf8 } from "@scure/base";
import { Decoder, demand, Encoder, hashOf } from "../src/codec.js";
import { decodeCheckpoint } from "../src/committee.js";
import { type Data, decodeArguments, encodeArguments } from "../src/data.js";
import {
  Committee,
  Deployment,
  formatAddress,
  formatPublicKey,
  MalformedError,
  parseAddress,
  parsePublicKey,
  Purse,
  SigningKey,
  verifyBalance,
  verifyReceipt,
  Account,
  replaceOwners,
} from "../src/index.js";
import { verifies } from "../src/key.js";
import { ERROR_CODES } from "../src/problem.js";
import { decodeReceipt, eventsFrom } from "../src/receipt.js";
import { type Certificate, decodeCertificate, ProofAssembler } from "../src/assembler.js";
import { answersIn } from "../src/batch.js";
import { ApiError } from "../src/problem.js";
import { at, ledger, network } from "./vectors.js";

const committee = new Committee(network);
const keys = ledger.keys.map(({ seed }) => new SigningKey(hex.decode(seed)));
const purses = ledger.purses.map(
  (each) =>
    new Purse(
      each.threshold,
      each.keys.toReversed().map(formatPublicKey),
      each.label,
      each.program === null ? undefined : { hash: each.program, imports: [] },
    ),
);

test("keys, addresses, the genesis and the error codes are Java's", () => {
  assert.deepEqual(
    keys.map((key) => key.publicKey),
    ledger.keys.map((key) => key.publicKey),
  );
  assert.deepEqual(
    purses.map((purse) => purse.address),
    ledger.purses.map((purse) => purse.address),
  );
  const genesis = Decoder.whole(hex.decode(ledger.genesis.checkpoint), decodeCheckpoint);
  assert.equal(genesis.hash, ledger.genesis.checkpointHash);
  assert.equal(genesis.stateRoot, ledger.genesis.stateRoot);
  const api = JSON.parse(readFileSync("vectors/api.json", "utf8")) as { errorCodes: string[] };
  assert.deepEqual(ERROR_CODES, api.errorCodes);
});

test("signatures are judged by the validators' rule", () => {
  const lines = readFileSync("vectors/ed25519.txt", "utf8")
    .split("\n")
    .filter((line) => /^(in)?valid /.test(line));
  assert.ok(lines.length > 10);
  for (const line of lines) {
    const [verdict, key = "", message = "", signature = ""] = line.split(" ");
    assert.equal(
      verifies(key, hex.decode(message), hex.decode(signature)),
      verdict === "valid",
      line,
    );
  }
});

test("deployments built here have Java's bytes", () => {
  const [first, second] = [at(keys, 0), at(keys, 1)];
  const start = (index: number) => {
    const { fromMs, untilMs, nonce, program } = at(ledger.deployments, index);
    return { ...network, fromMs, untilMs, nonce: BigInt(nonce), program };
  };
  const simple = {
    ...start(0),
    arguments: encodeArguments([]),
    signers: [first.publicKey],
    purses: purses.slice(0, 1),
    imports: [],
  };
  const joint = {
    ...start(1),
    arguments: encodeArguments(["lot", -300n, [null]]),
    signers: [second.publicKey, first.publicKey],
    purses,
    imports: [
      {
        publisher: Purse.of(second).address,
        label: "bid/积载",
        pin: hashOf(utf8.decode("pin")),
      },
    ],
  };
  const rotated = Account.first(first).withOwners([second]);
  const built = [
    Deployment.unsigned(simple, new Uint8Array()).fundedBy(first),
    Deployment.unsigned(joint, new Uint8Array()).fundedBy(first),
    Deployment.unsigned(joint, utf8.decode("a program")).fundedBy(first).fundedBy(second),
    Deployment.unsigned({ ...simple, ceiling: 300n }, new Uint8Array()).fundedBy(first),
    replaceOwners(network, rotated, rotated.withOwners([second, at(keys, 2)], 2), {
      window: { fromMs: simple.fromMs, untilMs: simple.untilMs },
      nonce: 1n,
    }),
  ];
  for (const [index, vector] of ledger.deployments.entries()) {
    for (const each of [at(built, index), Deployment.fromBytes(hex.decode(vector.bytes))]) {
      assert.equal(hex.encode(each.toBytes()), vector.bytes);
      assert.equal(each.id, vector.id);
      assert.equal(hex.encode(each.statement), vector.statement);
    }
  }
  assert.deepEqual(
    built.map((each) => each.isAuthorized(network)),
    [true, false, true, true, true],
  );
  assert.deepEqual(at(built, 1).awaitedSigners, [second.publicKey]);
  assert.equal(at(built, 0).isAuthorized({ ...network, epoch: 1 }), false);
});

test("a receipt of the second version gives its surcharge and its events' emitters", () => {
  for (const { bytes, deposit, fee, emitter, refusal } of ledger.secondVersionReceipts) {
    const receipt = decodeReceipt(new Decoder(hex.decode(bytes)));
    assert.deepEqual(receipt.surcharge, { deposit: BigInt(deposit), fee: BigInt(fee) });
    assert.equal(receipt.status === "refused" ? receipt.refusal.code : null, refusal);
    assert.equal(eventsFrom(receipt, emitter ?? receipt.id).length, emitter ? 1 : 0);
    assert.deepEqual(eventsFrom(receipt, receipt.id), []);
  }
});

test("receipts and balances get Java's verdicts", () => {
  for (const vector of ledger.certifiedReceipts) {
    const verify = () => verifyReceipt(hex.decode(vector.bytes), committee);
    if (!vector.valid) {
      assert.throws(verify, MalformedError);
      continue;
    }
    const receipt = verify();
    assert.equal(receipt.id, vector.id);
    assert.equal(receipt.status, vector.status.toLowerCase());
    assert.equal(receipt.status === "refused" ? receipt.refusal.code : null, vector.refusal);
  }
  for (const vector of ledger.certifiedBalances) {
    const { address, tokens } = verifyBalance(hex.decode(vector.bytes), committee);
    assert.deepEqual([address, tokens], [vector.address, BigInt(vector.balance)]);
  }
});

test("a short receipt gets Java's verdict, and only inside its window", () => {
  for (const { what, timeMs, valid, bytes } of ledger.shortReceipts) {
    const verify = (fromMs: number) => () =>
      verifyReceipt(hex.decode(bytes), committee, { fromMs, untilMs: fromMs });
    if (valid) verify(timeMs)();
    else assert.throws(verify(0), MalformedError, what);
    assert.throws(verify(timeMs + 1), MalformedError, what);
    assert.throws(() => verifyReceipt(hex.decode(bytes), committee), /not taken here/);
  }
});

test("a batch's frame gives each receipt a proof of its own, in its form", async () => {
  type Api = Record<"batchFrame" | "shortBatchFrame", string> &
    Record<"receipt" | "shortReceipt", { proof: string }>;
  const api = JSON.parse(readFileSync("vectors/api.json", "utf8")) as Api;
  const assembler = new ProofAssembler(committee);
  const answers = (frame: string) =>
    Promise.all(
      [...answersIn(hex.decode(frame).subarray(4))].map(async ({ answer }) =>
        answer === "admitted" || answer instanceof ApiError
          ? answer
          : (await assembler.proofOf(answer, network))(),
      ),
    );
  const [admitted, rejected, full] = await answers(api.batchFrame);
  assert.equal(admitted, "admitted");
  assert.deepEqual(rejected, new ApiError("not-admitted", "try another", "busy"));
  assert.deepEqual(full, base64.decode(api.receipt.proof));
  const mixed = (await answers(api.shortBatchFrame)) as Uint8Array[];
  assert.deepEqual(at(mixed, 0), base64.decode(api.shortReceipt.proof));
  assert.deepEqual(
    mixed.map((proof) => proof[0]),
    [2, 2, 1],
  );
});

test("certificates that arrive together are chained to the newest, but a full one stays full", async () => {
  // A balance's proof ends with two checkpoints, and the votes for the second.
  const balance = hex.decode(at(ledger.certifiedBalances, 0).bytes);
  const genesis = hex.decode(ledger.genesis.checkpoint);
  const both = balance.subarray(Buffer.from(balance).indexOf(genesis) - 1);
  const { chain, votes } = decodeCertificate(new Decoder(both), "full");
  const [older, newer] = [0, 1].map((i) => ({ chain: [at(chain, i)], votes }));
  const proofOfFirst = async (...certificates: (Certificate | undefined)[]) => {
    const assembler = new ProofAssembler(new Committee(network));
    const proofs = certificates.map((certificate) => {
      assert.ok(certificate !== undefined);
      return assembler.proofOf({ receiptAndPath: new Uint8Array(), certificate }, network);
    });
    return at(await Promise.all(proofs), 0)().subarray(1);
  };
  assert.deepEqual(await proofOfFirst(older, newer), both);
  const short = newer && { ...newer, finality: { cut: genesis, votes } };
  assert.deepEqual(await proofOfFirst(older, short), await proofOfFirst(older));
});

test("votes once verified stand in for others on their ballot, but few never for a quorum", () => {
  const proofOf = ({ bytes }: { bytes: string }) => hex.decode(bytes);
  const fresh = new Committee(network);
  const full = proofOf(at(ledger.certifiedReceipts, 0));
  const votesIn = (proof: Uint8Array) => proof.subarray(-(34 + 2 + 97));
  const junk = votesIn(full).with(-1, 0);
  assert.deepEqual(fresh.bestVotes(junk), junk);
  verifyReceipt(full, fresh);
  assert.deepEqual(fresh.bestVotes(junk), votesIn(full));

  const short = proofOf(at(ledger.shortReceipts, 0));
  verifyReceipt(short, fresh, { fromMs: 0, untilMs: 0 });
  const cutBytes = 76;
  const stripped = short.subarray(0, -(votesIn(short).length + 1 + cutBytes)).with(0, 1);
  assert.throws(() => verifyReceipt(stripped, fresh), /not a quorum/);
});

test("a proof with any byte changed or missing is refused", () => {
  // A balance's proof starts with its address, and holds for any address that shares its leaf.
  const verifyOwnBalance = (proof: Uint8Array) =>
    demand(
      verifyBalance(proof, committee).address === at(ledger.certifiedBalances, 0).address,
      "another purse's",
    );
  for (const [verify, vector] of [
    [(proof: Uint8Array) => verifyReceipt(proof, committee), at(ledger.certifiedReceipts, 0)],
    [verifyOwnBalance, at(ledger.certifiedBalances, 0)],
  ] as const) {
    const proof = hex.decode(vector.bytes);
    verify(proof);
    for (const [index, byte] of proof.entries()) {
      assert.throws(() => verify(proof.with(index, byte ^ 1)), MalformedError, `byte ${index}`);
      assert.throws(() => verify(proof.subarray(0, index)), MalformedError);
    }
  }
});

test("a certificate holds for no other network, committee or quorum", () => {
  const proof = hex.decode(at(ledger.certifiedReceipts, 0).bytes);
  const { validators } = network;
  const under = (change: object) => () =>
    verifyReceipt(proof, new Committee({ ...network, ...change }));
  assert.throws(under({ epoch: 1 }), /did not sign/);
  assert.throws(
    under({ validators: validators.with(0, at(validators, 1)).with(3, at(validators, 1)) }),
    /did not sign/,
  );
  assert.throws(under({ validators: [...validators, ...validators.slice(2)] }), /not a quorum/);
});

test("64-bit numbers stay exact, and larger ones are refused", () => {
  const edges = [2n ** 63n - 1n, -(2n ** 63n), 2n ** 53n + 1n];
  assert.deepEqual(decodeArguments(encodeArguments(edges)), edges);
  assert.equal(new Decoder(hex.decode("ffffffffffffffff7f")).tokens(), 2n ** 63n - 1n);
  assert.throws(() => encodeArguments([2n ** 63n]), /64 bits/);
  assert.throws(() => encodeArguments([5 as unknown as Data]), /bigint/);
  assert.throws(() => new Decoder(hex.decode("8000")).nat(), /shortest/);
  assert.throws(() => new Encoder().text("\ud800"), /surrogate/);
});

test("limits hold at their edges", () => {
  const { intent } = Deployment.fromBytes(hex.decode(at(ledger.deployments, 0).bytes));
  const nested = (depth: number): Data => (depth === 1 ? null : [nested(depth - 1)]);
  const spare = 65_536 - at(ledger.deployments, 0).bytes.length / 2 - 2;
  const edges: [number, (size: number) => unknown][] = [
    [64, (depth) => encodeArguments([nested(depth)])],
    [64, (bytes) => new Purse(1, intent.signers.map(formatPublicKey), "x".repeat(bytes))],
    [
      30 * 24 * 3_600_000,
      (ms) => Deployment.unsigned({ ...intent, untilMs: intent.fromMs + ms }, new Uint8Array()),
    ],
    [spare, (bytes) => Deployment.unsigned(intent, new Uint8Array(bytes))],
  ];
  for (const [max, build] of edges) {
    build(max);
    assert.throws(() => build(max + 1), MalformedError);
  }
});

test("addresses and public keys have the text forms of the vectors", () => {
  const lines = readFileSync("vectors/addresses.txt", "utf8").trim().split("\n");
  for (const line of lines.filter((each) => !each.startsWith("#"))) {
    const [kind, first = "", ...rest] = line.split(" ");
    if (kind === "forms") {
      assert.deepEqual([formatAddress(first), formatPublicKey(first)], rest);
      assert.deepEqual([parseAddress(at(rest, 0)), parsePublicKey(at(rest, 1))], [first, first]);
    } else if (kind === "refused") {
      assert.throws(() => parseAddress(first), { message: new RegExp(rest.join(" ")) });
    } else {
      assert.equal(bech32m.decodeUnsafe(first) !== undefined, kind === "valid", line);
    }
  }
});
