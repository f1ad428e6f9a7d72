import { ed25519 } from "@noble/curves/ed25519.js";
import { p256 } from "@noble/curves/nist.js";
import { bytesToNumberLE, equalBytes } from "@noble/curves/utils.js";
import { sha256, sha512 } from "@noble/hashes/sha2.js";
import { concatBytes } from "@noble/hashes/utils.js";
import { hex, utf8 } from "@scure/base";
import { demand, type Hash } from "./codec.js";
import { envelopeOf, envelopeVerifies, nameOf, POINT_BYTES } from "./credential.js";
import { Json } from "./json.js";
import { platform } from "./platform.js";
import { toPublicKey } from "./text.js";

/** An Ed25519 public key, or the name of a P-256 key or a passkey, in hexadecimal. */
export type PublicKey = Hash;

export const SIGNATURE_BYTES = 64;
const SEED_BYTES = 32;
/** As long as a deployment's statement, which is a hash and so never this. */
const TEST = "tollgate: a test of a new signer";
const UNSOUND =
  "validators would refuse this key's signature: it is another key's, or not ECDSA with SHA-256";

/** A key that may be kept elsewhere, such as in WebCrypto or in hardware. */
export interface Signer {
  readonly publicKey: PublicKey;
  sign(message: Uint8Array): Uint8Array | Promise<Uint8Array>;
}

/** An Ed25519 or P-256 private key. Logging it or turning it into JSON shows only the public half. */
export class SigningKey implements Signer {
  readonly publicKey: PublicKey;
  readonly #sign: (message: Uint8Array) => Uint8Array;

  /** P-256 needs rules 8. */
  constructor(seed: Uint8Array, kind: "ed25519" | "p256" = "ed25519") {
    demand(seed.length === SEED_BYTES, `a private key has 32 bytes, not ${seed.length}`);
    if (kind === "p256") {
      const secret = Uint8Array.from(seed);
      const point = p256.getPublicKey(secret, false).slice(-POINT_BYTES);
      this.#sign = (message) => envelopeOf(point, p256.sign(message, secret));
      this.publicKey = nameOf(point);
    } else {
      this.#sign = platform.signer(seed);
      this.publicKey = hex.encode(ed25519.getPublicKey(seed));
    }
  }

  /** Reads the text of a file from `tollgate key new`. */
  static parse(text: string): SigningKey {
    const json = Json.parseFile(text, "tollgate-key");
    const kind = json.find("kind")?.text();
    demand(
      kind === undefined || kind === "p256",
      "that key file holds no secret that this can use",
    );
    const key = new SigningKey(json.get(kind ? "secret" : "seed").hex(), kind);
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
 * A P-256 key that WebCrypto or a key service keeps. It needs rules 8. Await it: the key is asked to
 * sign once, so that nothing is paid to one whose signatures validators would refuse. If it is used
 * at once, as release 0.8.0 allowed, `sign` checks each signature until one has passed, and
 * `publicKey` throws while the last has failed that check.
 *
 * @param publicKey an uncompressed point, alone or at the end of its DER
 * @param sign gives ECDSA with SHA-256, in 64 bytes or in DER
 */
export function p256Signer(publicKey: Uint8Array, sign: Signer["sign"]): Promise<Signer> & Signer {
  const point = p256.Point.fromBytes(publicKey.slice(-1 - POINT_BYTES))
    .toBytes(false)
    .slice(1);
  const name = nameOf(point);
  let isSound: boolean | undefined;
  const signer: Signer = {
    get publicKey() {
      demand(isSound !== false, UNSOUND);
      return name;
    },
    async sign(message) {
      const signature = envelopeOf(point, await sign(message));
      if (isSound !== true) isSound = userSigned(name, message, signature);
      demand(isSound, UNSOUND);
      return signature;
    },
  };
  const tested = Promise.resolve(signer.sign(utf8.decode(TEST))).then(() => signer);
  // Whoever does not await it hears of a failure from `sign`.
  tested.catch(() => undefined);
  return Object.defineProperties(
    tested,
    Object.getOwnPropertyDescriptors(signer),
  ) as typeof tested & Signer;
}

/** Whether a deployment's signature holds, by a key of any kind. */
export function userSigned(key: PublicKey, message: Uint8Array, signature: Uint8Array): boolean {
  return (signature.length > SIGNATURE_BYTES ? envelopeVerifies : verifies)(
    key,
    message,
    signature,
  );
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
