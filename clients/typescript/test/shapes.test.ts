import assert from "node:assert/strict";
import { test } from "node:test";
import { runInNewContext } from "node:vm";
import { fromData, spell, toData } from "../src/shapes.js";

test("bytes of another realm are bytes", () => {
  const foreign: unknown = runInNewContext("new Uint8Array(2)");
  assert.equal(toData("Bytes<32>", foreign, "note"), foreign);
});

test("an enumeration takes and gives only its members", () => {
  const state = { oneOf: ["Open", "Closed"] };
  assert.equal(spell(state), "String<24>");
  assert.equal(fromData(state, toData(state, "Open", "state")), "Open");
  assert.throws(() => toData(state, "open", "state"), /one of Open, Closed/);
  assert.throws(() => fromData(state, "Lost"), /write them again/);
});
