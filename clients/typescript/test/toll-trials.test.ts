import assert from "node:assert/strict";
import { test } from "node:test";
import type { Deployment, Receipt } from "../src/index.js";
import { TollTrials } from "../src/toll-trials.js";

const call = { intent: { program: "11", imports: [] } } as unknown as Deployment;

test("a call is held back while its dry run falls short, and is tried until one passes", async () => {
  let [runs, faults] = [0, [{ message: "its toll is 9, and the offer is 0" }]];
  const trials = new TollTrials(() => {
    runs++;
    return Promise.resolve({ status: "executed", faults } as unknown as Receipt);
  });
  assert.equal((await trials.objectionTo(call))?.reason, "toll-unknown");

  [runs, faults] = [0, []];
  const burst = await Promise.all([trials.objectionTo(call), trials.objectionTo(call)]);
  assert.deepEqual([...burst, await trials.objectionTo(call)], [undefined, undefined, undefined]);
  assert.equal(runs, 1);
});
