import { p256 } from "@noble/curves/nist.js";
import { equalBytes } from "@noble/curves/utils.js";
import { sha256 } from "@noble/hashes/sha2.js";
import { concatBytes, randomBytes } from "@noble/hashes/utils.js";
import { base64urlnopad, hex, utf8 } from "@scure/base";
import { demand } from "./codec.js";
import {
  type Assertion,
  envelopeOf,
  envelopeVerifies,
  faultOf,
  messageOf,
  nameOf,
  POINT_BYTES,
  UNCOMPRESSED,
} from "./credential.js";
import type { PublicKey, Signer } from "./key.js";

const ES256 = -7;
const CHALLENGE_BYTES = 32;
const NOT_P256 = "that passkey is not one of P-256";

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
      create(
        options: object,
      ): Promise<{ id: string; response: { getPublicKey?(): ArrayBuffer | null } }>;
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
    const point = hex.decode(saved.point);
    demand(
      p256.utils.isValidPublicKey(concatBytes(UNCOMPRESSED, point), false),
      "that saved passkey holds no key of P-256, so no one could spend from its address",
    );
    this.publicKey = nameOf(point, sha256(utf8.decode(saved.site)));
  }

  /**
   * Makes a new one, with an address of its own. The user is then asked to sign once with it, so that
   * nothing is paid to a passkey whose signatures validators would refuse.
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
    // Some providers show no key.
    const shown = new Uint8Array(response.getPublicKey?.() ?? new ArrayBuffer(0));
    return proved(site, id, shown.slice(-POINT_BYTES));
  }

  /**
   * Lets the user choose one, with no server and nothing saved. A passkey shows its public key only
   * when it is made, and one signature fits two keys. So the user is asked twice.
   */
  static async signIn(site?: string): Promise<Passkey> {
    webAuthn();
    site ??= browser.location.hostname;
    return proved(site);
  }

  async sign(message: Uint8Array): Promise<Uint8Array> {
    return envelopeFor(this, message, await ask(this.saved.site, message, this.saved.id));
  }
}

/** A passkey that has just made a signature which validators would accept. */
async function proved(
  site: string,
  id?: string,
  shown: Uint8Array = new Uint8Array(),
): Promise<Passkey> {
  const challenge = randomBytes(CHALLENGE_BYTES);
  const first = await ask(site, challenge, id);
  const amongFirsts = (others: Uint8Array[]) =>
    pointsBehind(first).find((it) => others.some((other) => equalBytes(it, other)));
  const point =
    amongFirsts([shown]) ??
    amongFirsts(pointsBehind(await ask(site, randomBytes(CHALLENGE_BYTES), first.id)));
  demand(point !== undefined, NOT_P256);
  const passkey = new Passkey({ id: first.id, point: hex.encode(point), site });
  envelopeFor(passkey, challenge, first);
  return passkey;
}

/** Throws unless validators would accept it. */
function envelopeFor(passkey: Passkey, message: Uint8Array, answer: Answer): Uint8Array {
  const envelope = envelopeOf(hex.decode(passkey.saved.point), answer.signature, answer);
  demand(
    envelopeVerifies(passkey.publicKey, message, envelope),
    `validators would refuse this passkey's signature: ${faultOf(answer, message) ?? "it is too long, or of another key or site"}`,
  );
  return envelope;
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
  const digest = sha256(messageOf(answer));
  try {
    const signature = p256.Signature.fromBytes(answer.signature, "der");
    return [0, 1].map((bit) =>
      signature.addRecoveryBit(bit).recoverPublicKey(digest).toBytes(false).slice(-POINT_BYTES),
    );
  } catch (cause) {
    throw new Error(NOT_P256, { cause });
  }
}
