// A P-256 signer that is used without `await`. An unhandled rejection would fail these tests.
import assert from "node:assert/strict";
import { test } from "node:test";
import { setImmediate as nextTurn } from "node:timers/promises";
import { p256 } from "@noble/curves/nist.js";
import { p256Signer } from "../src/index.js";
import { userSigned } from "../src/key.js";

const [secret, other] = [new Uint8Array(32).fill(1), new Uint8Array(32).fill(2)];
const point = p256.getPublicKey(secret, false);
const message = new Uint8Array(32);

test("a key service that fails its test ends nothing, and signs once it is back", async () => {
  let isDown = true;
  const signer = p256Signer(point, (bytes) =>
    isDown ? Promise.reject(new Error("503")) : p256.sign(bytes, secret),
  );
  await assert.rejects(async () => signer.sign(message), /503/);
  await nextTurn();

  isDown = false;
  assert.ok(userSigned(signer.publicKey, message, await signer.sign(message)));
});

test("one that signs with another key gives no signature, and then no address", async () => {
  const signer = p256Signer(point, (bytes) => p256.sign(bytes, other));
  await assert.rejects(async () => signer.sign(message), /validators would refuse/);
  await nextTurn();

  assert.throws(() => signer.publicKey, /validators would refuse/);
});
