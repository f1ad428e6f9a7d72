import { p256 } from "@noble/curves/nist.js";
import { equalBytes } from "@noble/curves/utils.js";
import { sha256 } from "@noble/hashes/sha2.js";
import { randomBytes } from "@noble/hashes/utils.js";
import { base64urlnopad, hex, utf8 } from "@scure/base";
import { demand } from "./codec.js";
import { type Assertion, envelopeOf, messageOf, nameOf, POINT_BYTES } from "./credential.js";
import type { PublicKey, Signer } from "./key.js";

const ES256 = -7;
const CHALLENGE_BYTES = 32;

/** What a page keeps to use a passkey again without asking. It is JSON, and holds no secret. */
export interface SavedPasskey {
  readonly id: string;
  readonly point: string;
  readonly site: string;
}

/** As much of WebAuthn as this uses, since Node.js's types lack it. */
interface Browser {
  readonly location: { readonly hostname: string };
  readonly navigator?: {
    readonly credentials?: {
      create(options: object): Promise<{ id: string; response: { getPublicKey(): ArrayBuffer } }>;
      get(options: object): Promise<{
        id: string;
        response: Record<"authenticatorData" | "clientDataJSON" | "signature", ArrayBuffer>;
      }>;
    };
  };
}

const browser = globalThis as unknown as Browser;

/**
 * A key that a phone, a laptop or a security key keeps, and that asks its user for each signature.
 * It works only on the site that made it, and needs rules 8.
 */
export class Passkey implements Signer {
  readonly publicKey: PublicKey;

  constructor(readonly saved: SavedPasskey) {
    this.publicKey = nameOf(hex.decode(saved.point), sha256(utf8.decode(saved.site)));
  }

  /**
   * Makes a new one, with an address of its own.
   *
   * @param user what the browser lists it as
   * @param site the page's domain, or one above it
   */
  static async create(user: string, site?: string): Promise<Passkey> {
    const credentials = webAuthn();
    site ??= browser.location.hostname;
    const { id, response } = await credentials.create({
      publicKey: {
        rp: { id: site, name: site },
        // A second passkey under one id would overwrite the first, and lose its address.
        user: { id: randomBytes(CHALLENGE_BYTES), name: user, displayName: user },
        challenge: randomBytes(CHALLENGE_BYTES),
        pubKeyCredParams: [{ type: "public-key", alg: ES256 }],
        authenticatorSelection: { residentKey: "required", userVerification: "required" },
      },
    });
    const point = new Uint8Array(response.getPublicKey()).slice(-POINT_BYTES);
    return new Passkey({ id, point: hex.encode(point), site });
  }

  /**
   * Lets the user choose one, with no server and nothing saved. A passkey shows its public key only
   * when it is made, and one signature fits two keys. So the user is asked twice.
   */
  static async signIn(site?: string): Promise<Passkey> {
    webAuthn();
    site ??= browser.location.hostname;
    const first = await ask(site, randomBytes(CHALLENGE_BYTES));
    const others = pointsBehind(await ask(site, randomBytes(CHALLENGE_BYTES), first.id));
    const point = pointsBehind(first).find((it) => others.some((other) => equalBytes(it, other)));
    demand(point !== undefined, "that passkey is not one of P-256");
    return new Passkey({ id: first.id, point: hex.encode(point), site });
  }

  async sign(message: Uint8Array): Promise<Uint8Array> {
    const { id, point, site } = this.saved;
    const answer = await ask(site, message, id);
    return envelopeOf(hex.decode(point), answer.signature, answer);
  }
}

type Answer = Assertion & { readonly id: string; readonly signature: Uint8Array };

function webAuthn() {
  const credentials = browser.navigator?.credentials;
  demand(
    credentials !== undefined,
    "a passkey needs a page that is served by HTTPS, or from localhost",
  );
  return credentials;
}

async function ask(site: string, challenge: Uint8Array, only?: string): Promise<Answer> {
  const allowCredentials = only ? [{ type: "public-key", id: base64urlnopad.decode(only) }] : [];
  const { id, response } = await webAuthn().get({
    publicKey: { rpId: site, challenge, allowCredentials, userVerification: "required" },
  });
  return {
    id,
    authenticatorData: new Uint8Array(response.authenticatorData),
    clientData: new Uint8Array(response.clientDataJSON),
    signature: new Uint8Array(response.signature),
  };
}

function pointsBehind(answer: Answer): Uint8Array[] {
  const signature = p256.Signature.fromBytes(answer.signature, "der");
  const digest = sha256(messageOf(answer));
  return [0, 1].map((bit) =>
    signature.addRecoveryBit(bit).recoverPublicKey(digest).toBytes(false).slice(-POINT_BYTES),
  );
}
