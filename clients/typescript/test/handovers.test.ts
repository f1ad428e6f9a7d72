import assert from "node:assert/strict";
import { test } from "node:test";
import { base64 } from "@scure/base";
import { Encoder } from "../src/codec.js";
import { proofsIn } from "../src/handovers.js";
import { Json } from "../src/json.js";

/** Each letter is a seat. What follows the seats is never looked at. */
function proof(epoch: number, seats: string): string {
  const out = new Encoder().u8(1).nat(epoch);
  out.list(seats.split(""), (seat) => {
    out.hash(seat.repeat(64));
    for (let field = 0; field < 5; field++) out.text(seat.repeat(field));
  });
  return base64.encode(out.text("the rest").toBytes());
}

test("an abridged handover takes its other seats from the one before", () => {
  const entries = [
    { proof: proof(1, "abcde") },
    {
      abridgedProof: proof(2, "af"),
      keptSeats: [
        [1, 1, 1],
        [3, 3, 2],
      ],
    },
    { abridgedProof: proof(3, "b"), keptSeats: [[1, 2, 3]] },
  ];
  assert.deepEqual(
    proofsIn(Json.parse(JSON.stringify(entries)).list()).map((it) => base64.encode(it)),
    [proof(1, "abcde"), proof(2, "abfde"), proof(3, "bfde")],
  );
});
