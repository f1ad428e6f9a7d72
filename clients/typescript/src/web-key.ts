import { demand, toHex } from "./codec.js";
import type { PublicKey, Signer } from "./key.js";

const ED25519 = "Ed25519";

/** A `CryptoKey`, under a name that Node.js's types and a browser's both have. */
type Half = Parameters<typeof crypto.subtle.sign>[1];

/** A `CryptoKeyPair`. */
export interface KeyPair {
  readonly privateKey: Half;
  readonly publicKey: Half;
}

/** A key that WebCrypto keeps. A page can sign with it, but no script can read it. */
export class WebKey implements Signer {
  /** @param pair what to put in IndexedDB, and give to {@link of} on the next visit */
  private constructor(
    readonly pair: KeyPair,
    readonly publicKey: PublicKey,
  ) {}

  /** A new key that cannot be exported. So it has no backup: it is lost with the browser's data. */
  static async generate(): Promise<WebKey> {
    demand("subtle" in crypto, "WebCrypto needs a page that is served by HTTPS, or from localhost");
    return WebKey.of(
      (await crypto.subtle.generateKey(ED25519, false, ["sign", "verify"])) as KeyPair,
    );
  }

  static async of(pair: KeyPair): Promise<WebKey> {
    const { name } = pair.privateKey.algorithm;
    demand(name === ED25519, `a key must be ${ED25519}, not ${name}`);
    return new WebKey(
      pair,
      toHex(new Uint8Array(await crypto.subtle.exportKey("raw", pair.publicKey))),
    );
  }

  async sign(message: Uint8Array): Promise<Uint8Array> {
    const { privateKey } = this.pair;
    return new Uint8Array(await crypto.subtle.sign(ED25519, privateKey, Uint8Array.from(message)));
  }
}
