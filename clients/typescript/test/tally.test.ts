import assert from "node:assert/strict";
import { test } from "node:test";
import { Agreement, type Moment } from "../src/tally.js";
import { Witnesses } from "../src/witnesses.js";

function agreedOf(...moments: Moment[]): Moment | undefined {
  const tally = new Agreement<Moment>(
    new Witnesses(() => 2),
    () => "",
    (it) => it,
  );
  for (const [i, moment] of moments.entries()) if (tally.wanted > 0) tally.hear(moment, `${i}`);
  return tally.verdict()?.result;
}

test("an agreed height lies between honest ones", () => {
  assert.equal(agreedOf({ height: 50 }, { height: 50 })?.height, 50);
  assert.equal(agreedOf({ height: 1 }, { height: 50 }), undefined);
  assert.equal(agreedOf({ height: 1 }, { height: 50 }, { height: 51 })?.height, 50);
  assert.equal(agreedOf({ height: 999 }, { height: 50 }, { height: 51 })?.height, 51);
});

test("so does a dry run's time", () => {
  const honest = { height: 50, timeMs: 5_000 };
  for (const timeMs of [1, 9_999])
    assert.deepEqual(agreedOf({ ...honest, timeMs }, honest, honest), honest);
});
