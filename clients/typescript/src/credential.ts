// Keys of other kinds than Ed25519. Each has a 32-byte name, and signs in an envelope that shows it.
import { p256 } from "@noble/curves/nist.js";
import { equalBytes } from "@noble/curves/utils.js";
import { sha256 } from "@noble/hashes/sha2.js";
import { concatBytes } from "@noble/hashes/utils.js";
import { base64urlnopad, utf8 } from "@scure/base";
import { Decoder, Encoder, type Hash } from "./codec.js";

export const ENVELOPE_BYTES_MAX = 1024;
export const POINT_BYTES = 64;
const ECDSA_BYTES = 64;
const [PLAIN, PASSKEY] = [1, 2];
const SITE_BYTES = 32;
const AUTHENTICATOR_BYTES_MIN = 37;
const USER_PRESENT_AND_VERIFIED = 0b101;
export const UNCOMPRESSED = Uint8Array.of(4);

/** What an authenticator and a browser add to a passkey's signature. */
export interface Assertion {
  readonly authenticatorData: Uint8Array;
  readonly clientData: Uint8Array;
}

/** @param site a passkey's: the hash of its relying party's id */
export function nameOf(point: Uint8Array, site?: Uint8Array): Hash {
  const out = new Encoder()
    .text("tollgate/key")
    .u8(site ? PASSKEY : PLAIN)
    .raw(point);
  return (site ? out.raw(site) : out).digest();
}

export function siteOf({ authenticatorData }: Assertion): Uint8Array {
  return authenticatorData.subarray(0, SITE_BYTES);
}

/** What a passkey's ECDSA signs. */
export function messageOf({ authenticatorData, clientData }: Assertion): Uint8Array {
  return concatBytes(authenticatorData, sha256(clientData));
}

/** @param signature of ECDSA, in 64 bytes or in DER. A high `s` is lowered */
export function envelopeOf(
  point: Uint8Array,
  signature: Uint8Array,
  assertion?: Assertion,
): Uint8Array {
  const { r, s } = p256.Signature.fromBytes(
    signature,
    signature.length === ECDSA_BYTES ? "compact" : "der",
  );
  const twin = p256.Point.Fn.neg(s);
  const low = new p256.Signature(r, s < twin ? s : twin).toBytes("compact");
  const out = new Encoder()
    .u8(assertion ? PASSKEY : PLAIN)
    .raw(point)
    .raw(low);
  if (assertion) out.bytes(assertion.authenticatorData).bytes(assertion.clientData);
  return out.toBytes();
}

/** The validators' rule. */
export function envelopeVerifies(name: Hash, statement: Uint8Array, envelope: Uint8Array): boolean {
  try {
    return (
      envelope.length <= ENVELOPE_BYTES_MAX &&
      Decoder.whole(envelope, (from) => {
        const [kind, point, signature] = [from.u8(), from.raw(POINT_BYTES), from.raw(ECDSA_BYTES)];
        const holds = (message: Uint8Array) =>
          p256.verify(signature, message, concatBytes(UNCOMPRESSED, point), { lowS: true });
        if (kind === PLAIN) return nameOf(point) === name && holds(statement);
        const assertion = { authenticatorData: from.bytes(), clientData: from.bytes() };
        return (
          kind === PASSKEY &&
          faultOf(assertion, statement) === undefined &&
          nameOf(point, siteOf(assertion)) === name &&
          holds(messageOf(assertion))
        );
      })
    );
  } catch {
    return false;
  }
}

/** Why validators refuse what goes with a passkey's signature, if they do. */
export function faultOf(
  { authenticatorData, clientData }: Assertion,
  statement: Uint8Array,
): string | undefined {
  const start = utf8.decode(
    `{"type":"webauthn.get","challenge":"${base64urlnopad.encode(statement)}"`,
  );
  const flags = authenticatorData[SITE_BYTES] ?? 0;
  if (authenticatorData.length < AUTHENTICATOR_BYTES_MIN)
    return "its authenticator's data is too short";
  if ((flags & USER_PRESENT_AND_VERIFIED) !== USER_PRESENT_AND_VERIFIED)
    return "its provider does not say that the user was present and verified";
  return equalBytes(start, clientData.subarray(0, start.length))
    ? undefined
    : "its provider's client data does not begin with the type and the challenge";
}
