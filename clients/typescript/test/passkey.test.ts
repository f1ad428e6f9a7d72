// No passkey has an address until it has made a signature that validators would accept.
import assert from "node:assert/strict";
import { test } from "node:test";
import { p256 } from "@noble/curves/nist.js";
import { sha256 } from "@noble/hashes/sha2.js";
import { concatBytes } from "@noble/hashes/utils.js";
import { base64urlnopad, utf8 } from "@scure/base";
import { messageOf } from "../src/credential.js";
import { Passkey } from "../src/index.js";
import { userSigned } from "../src/key.js";

const SITE = "example.org";
const secret = sha256(utf8.decode("a passkey"));
const point = p256.getPublicKey(secret, false);

/** Puts a provider in the browser's place, and counts how often its user is asked to sign. */
function provide({ shown = point as Uint8Array | null, flags = 0b101, sorts = false }) {
  const asked = { count: 0 };
  const credentials = {
    create: () => Promise.resolve({ id: "AA", response: { getPublicKey: () => shown } }),
    get: ({ publicKey }: { publicKey: { challenge: Uint8Array } }) => {
      asked.count++;
      const [type, challenge] = ["webauthn.get", base64urlnopad.encode(publicKey.challenge)];
      const clientData = utf8.decode(
        JSON.stringify(sorts ? { challenge, type } : { type, challenge }),
      );
      const authenticatorData = concatBytes(
        sha256(utf8.decode(SITE)),
        Uint8Array.of(flags, 0, 0, 0, 1),
      );
      const signature = p256.sign(messageOf({ authenticatorData, clientData }), secret, {
        format: "der",
      });
      const response = { authenticatorData, clientDataJSON: clientData, signature };
      return Promise.resolve({ id: "AA", response });
    },
  };
  Object.defineProperty(globalThis, "navigator", { value: { credentials }, configurable: true });
  return asked;
}

test("a passkey can spend, whatever key its provider shows", async () => {
  const other = p256.getPublicKey(sha256(secret), false);
  for (const [shown, count] of [
    [point, 1],
    [null, 2],
    [other, 2],
  ] as const) {
    const asked = provide({ shown });
    const key = await Passkey.create("Ann", SITE);
    assert.equal(asked.count, count);
    assert.ok(userSigned(key.publicKey, secret, await key.sign(secret)));
  }
});

test("one whose signatures validators would refuse gets no address", async () => {
  for (const [fault, why] of [
    [{ sorts: true }, /client data/],
    [{ flags: 1 }, /present and verified/],
  ] as const) {
    provide(fault);
    await assert.rejects(Passkey.create("Ann", SITE), why);
    await assert.rejects(Passkey.signIn(SITE), why);
  }
});

test("nor does one that was saved with no key", () => {
  for (const damaged of ["", "01".repeat(64)])
    assert.throws(() => new Passkey({ id: "AA", point: damaged, site: SITE }), /no key of P-256/);
});
