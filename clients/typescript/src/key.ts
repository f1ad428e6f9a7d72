import { ed25519 } from "@noble/curves/ed25519.js";
import { bytesToNumberLE, equalBytes } from "@noble/curves/utils.js";
import { sha256, sha512 } from "@noble/hashes/sha2.js";
import { concatBytes } from "@noble/hashes/utils.js";
import { hex, utf8 } from "@scure/base";
import { demand, type Hash } from "./codec.js";
import { Json } from "./json.js";
import { platform } from "./platform.js";
import { toPublicKey } from "./text.js";

/** An Ed25519 public key, in hexadecimal. */
export type PublicKey = Hash;

export const SIGNATURE_BYTES = 64;
const SEED_BYTES = 32;

/** A key that may be kept elsewhere, such as in WebCrypto or in hardware. */
export interface Signer {
  readonly publicKey: PublicKey;
  sign(message: Uint8Array): Uint8Array | Promise<Uint8Array>;
}

/** An Ed25519 private key. Logging it or turning it into JSON shows only the public half. */
export class SigningKey implements Signer {
  readonly publicKey: PublicKey;
  readonly #sign: (message: Uint8Array) => Uint8Array;

  constructor(seed: Uint8Array) {
    demand(seed.length === SEED_BYTES, `a private key has 32 bytes, not ${seed.length}`);
    this.#sign = platform.signer(seed);
    this.publicKey = hex.encode(ed25519.getPublicKey(seed));
  }

  /** Reads the text of a file from `tollgate key new`. */
  static parse(text: string): SigningKey {
    const json = Json.parseFile(text, "tollgate-key");
    const key = new SigningKey(json.get("seed").hex());
    demand(key.publicKey === toPublicKey(json.get("publicKey").text()), "the key file is damaged");
    return key;
  }

  /** The command line's `dev:N`, which is funded on a development network. Anyone can derive it. */
  static development(user: number): SigningKey {
    return new SigningKey(sha256(utf8.decode(`tollgate/development-key/${user}`)));
  }

  sign(message: Uint8Array): Uint8Array {
    return this.#sign(message);
  }
}

/**
 * The validators' rule: the cofactorless equation; canonical S, R and key; and no key of small
 * order. The library's own `verify` multiplies by the cofactor, and so accepts more.
 */
export function verifies(key: PublicKey, message: Uint8Array, signature: Uint8Array): boolean {
  const { Point } = ed25519;
  const keyBytes = hex.decode(key);
  if (signature.length !== SIGNATURE_BYTES || !ed25519.utils.isValidPublicKey(keyBytes, false)) {
    return false;
  }
  const point = Point.fromBytes(keyBytes);
  const r = signature.subarray(0, SIGNATURE_BYTES / 2);
  const s = bytesToNumberLE(signature.subarray(SIGNATURE_BYTES / 2));
  if (point.isSmallOrder() || s >= Point.Fn.ORDER) return false;
  const k = bytesToNumberLE(sha512(concatBytes(r, keyBytes, message))) % Point.Fn.ORDER;
  return equalBytes(r, Point.BASE.multiplyUnsafe(s).subtract(point.multiplyUnsafe(k)).toBytes());
}
