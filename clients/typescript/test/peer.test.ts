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

test("a URL's password is sent in a header, and is in no message", async (t) => {
  const api = "http://ops:se%40same@api.invalid/a/";
  const peer = new Peer({ api, region: "", voteKey: new Uint8Array() });
  t.mock.method(globalThis, "fetch", (url: string, init: RequestInit) =>
    Promise.resolve(new Response(`${url} ${new Headers(init.headers).get("authorization") ?? ""}`)),
  );
  const asked = await peer.fetch({ path: "/v1/ready" }, new AbortController().signal);
  const expected = `http://api.invalid/a/v1/ready Basic ${btoa("ops:se@same")}`;
  assert.equal(new TextDecoder().decode(asked), expected);
  const failure = new Error("fetch failed", { cause: new Error("certificate has expired") });
  assert.equal(
    peer.judge(failure).message,
    "http://api.invalid/a: fetch failed: certificate has expired",
  );
});

test("a redirect that a browser hides is no false answer", async (t) => {
  const hidden = { type: "opaqueredirect", status: 0, body: null };
  t.mock.method(globalThis, "fetch", () => Promise.resolve(hidden));
  const peer = new Peer({ api: "http://api.invalid", region: "", voteKey: new Uint8Array() });
  await assert.rejects(peer.fetch({ path: "/v1/ready" }, new AbortController().signal), {
    code: "unreachable",
  });
});
