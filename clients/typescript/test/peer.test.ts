import assert from "node:assert/strict";
import { test } from "node:test";
import { Peer } from "../src/peer.js";

test("a final slash of an API's URL changes no path", async (t) => {
  t.mock.method(globalThis, "fetch", (url: string) => Promise.resolve(new Response(url)));
  for (const base of ["http://api.invalid", "http://api.invalid/a"]) {
    for (const api of [base, `${base}/`]) {
      const peer = new Peer({ api, region: "", voteKey: new Uint8Array() });
      const asked = await peer.fetch({ path: "/v1/ready" }, new AbortController().signal);
      assert.equal(new TextDecoder().decode(asked), `${base}/v1/ready`);
    }
  }
});
