import assert from "node:assert/strict";
import { test } from "node:test";
import { noRoomReason } from "../src/index.js";

test("the refusals that share no-room are told apart", () => {
  const texts = {
    "over-ceiling": "the 9 tokens that this asks of its payer under the signed ceiling of 1",
    "over-allowance": "40 of asset 0af3 under its limited key's allowance, which has 30 left",
    "not-authorized": "a deployment that is not authorized by its limited key: it pays others",
    "too-slow": "so much work ahead of the deadlines of a second run of this deployment",
    "crowded-names": "reading all that waits on the open names that this program declares",
    twin: "a second run of this deployment. Signed by other keys, it has run or is queued",
    "see-twin": "another try at this deployment. Signed by other keys, it has a receipt as 0af3",
    "full-ledger": "the 512 bytes that this could keep: it holds 131072",
  };
  for (const [reason, what] of Object.entries(texts)) assert.equal(noRoomReason({ what }), reason);
});
