import assert from "node:assert/strict";
import { test } from "node:test";
import { ProofAssembler } from "../src/assembler.js";
import { Committee } from "../src/committee.js";
import { stoppedClock } from "./clock.js";
import { network } from "./vectors.js";

test("only at high rates do claims wait for later cuts to share their pairing", async (t) => {
  const pass = stoppedClock(t);
  const assembler = new ProofAssembler(new Committee(network));
  const empty = new Uint8Array();
  const claim = { receiptAndPath: empty, certificate: { chain: [], votes: empty } };
  const waitOf = async (claims: number) => {
    const startMs = performance.now();
    const turn = { isOver: false };
    const proofs = Array.from({ length: claims }, () => assembler.proofOf(claim, network));
    void Promise.all(proofs).then(() => (turn.isOver = true));
    while (!turn.isOver) {
      pass(1);
      await new Promise((resolve) => process.nextTick(resolve));
    }
    return performance.now() - startMs;
  };
  for (const claims of [1, 1_000, 2_000]) assert.ok((await waitOf(claims)) < 5);
  assert.ok((await waitOf(1)) > 100);
  pass(2_000);
  await waitOf(1);
  assert.ok((await waitOf(1)) < 5);
});
