import { equalBytes } from "@noble/curves/utils.js";
import { isBytes } from "@noble/hashes/utils.js";
import { base64, utf8 } from "@scure/base";
import {
  type Clauses,
  countClauses,
  decodeClauses,
  encodeClauses,
  keysOf,
  signersBehind,
} from "./clauses.js";
import { Decoder, demand, Encoder, type Hash, hashOf } from "./codec.js";
import { ENVELOPE_BYTES_MAX } from "./credential.js";
import { type Data, decodeArguments } from "./data.js";
import { readHeader, SERVICE_VERSION } from "./header.js";
import { Json } from "./json.js";
import {
  type PublicKey,
  SIGNATURE_BYTES,
  type Signer,
  type SigningKey,
  userSigned,
} from "./key.js";
import { type Domain, statement } from "./network.js";
import { Purse } from "./purse.js";
import { excess, excessInAnyRole, isSponsor, overLimit, unmeantSigner } from "./sponsorship.js";
import { formatAddress, toPublicKey } from "./text.js";

const VERSION = 1;
/** It ends in clauses, each with a tag. An intent that has none is written as version 1. */
const CLAUSES_VERSION = 2;
/** The tag of a signature by a P-256 key or a passkey. None has 0, and one by Ed25519 has 1. */
const ENVELOPE = 2;
const FORMAT = "tollgate-deployment";
const BYTES_MAX = 64 * 1024;
const SIGNERS_MAX = 16;
const PURSES_MAX = 32;
const IMPORTS_MAX = 32;
const LABEL_BYTES_MAX = 128;
const WINDOW_MS_MAX = 30 * 24 * 60 * 60_000;
/** How far a cut's time may be behind this machine's clock without it noticing. */
const CLOCK_SLACK_MS = 10_000;

/** A published name: a label under the address of its deployment's first signer. */
export interface Name {
  readonly publisher: Hash;
  readonly label: string;
}

/** A name, pinned to the deployment that published it so that no other code can take its place. */
export interface Import extends Name {
  readonly pin: Hash;
}

/** The cut times, both included, at which a deployment may be accepted. */
export interface Window {
  readonly fromMs: number;
  readonly untilMs: number;
}

/** A window that is open already, even at validators whose clocks are a little behind. */
export function windowStarting(nowMs: number, lifetimeMs: number): Window {
  const fromMs = nowMs - CLOCK_SLACK_MS;
  const lengthMs = lifetimeMs + (lifetimeMs + CLOCK_SLACK_MS > WINDOW_MS_MAX ? 0 : CLOCK_SLACK_MS);
  return { fromMs, untilMs: fromMs + lengthMs };
}

/** All that the signers agree to. Its hash is the deployment's id. */
export interface Intent extends Domain, Window, Clauses {
  readonly nonce: bigint;
  readonly program: Hash;
  readonly arguments: Uint8Array;
  /** All must sign. The first is the caller, except in the standard call of a method: there its `wallet` is. */
  readonly signers: readonly PublicKey[];
  /** The payer of the fuel, then the program's purses. */
  readonly purses: readonly Purse[];
  readonly imports: readonly Import[];
}

/** What a sponsor puts up at most for one deployment, unless it names another sum. */
export const SPONSORED_TOKENS = 10_000n;

/** Anyone may have written one that was received. It is vouched for once its program is checked. */
type Origin = "own" | "repeatable" | "received" | "vouched for";

/** On what grounds it may be sent to the contracts that it imports. Its text says, but not its bytes. */
export interface Trust {
  /** As its program's built file has it, or its service's bindings. */
  readonly reviewed?: Json;
  /** The same from a text, which anyone may have written. It counts for this deployment alone. */
  readonly claimed?: Json;
  readonly allowFaults?: boolean;
}

/** Keys and accounts. */
type Meant = readonly { readonly publicKey: PublicKey }[];

/** An intent, the signatures gathered so far, and the program's bytes. It is immutable. */
export class Deployment {
  readonly id: Hash;

  private constructor(
    readonly intent: Intent,
    private readonly signatures: readonly (Uint8Array | undefined)[],
    private readonly program: Uint8Array,
    /** Of the same intent and program, if they have been checked. */
    id?: Hash,
    private readonly origin: Origin = "own",
    readonly trust: Trust = {},
  ) {
    this.id = id ?? Deployment.#checkedId(intent, program);
  }

  static #checkedId(intent: Intent, program: Uint8Array): Hash {
    checkLimits(intent);
    const out = encodeIntent(intent, Encoder.tagged("D"));
    const id = out.digest();
    const bytes =
      out.nat(program.length).length -
      1 +
      program.length +
      keysOf(intent).length * (1 + SIGNATURE_BYTES);
    demand(bytes <= BYTES_MAX, `a deployment has at most ${BYTES_MAX} bytes, not ${bytes}`);
    return id;
  }

  /** @param isRepeatable whether its sender chose its nonce, and so may have built it before */
  static unsigned(
    intent: Intent,
    program: Uint8Array,
    isRepeatable = false,
    trust?: Trust,
  ): Deployment {
    return new Deployment(
      intent,
      keysOf(intent).map(() => undefined),
      program,
      undefined,
      isRepeatable ? "repeatable" : "own",
      trust,
    );
  }

  static fromBytes(bytes: Uint8Array): Deployment {
    const deployment = Decoder.whole(bytes, (from) => {
      const intent = decodeIntent(from);
      const signatures = keysOf(intent).map(() => decodeSignature(from));
      return new Deployment(intent, signatures, from.bytes(), undefined, "received");
    });
    demand(equalBytes(deployment.toBytes(), bytes), "the deployment is not in its one encoding");
    return deployment;
  }

  /** Reads the text of a file from `tollgate deploy --out` or {@link toText}, and checks its signatures. */
  static parse(text: string): Deployment {
    const json = Json.parseFile(text, FORMAT);
    const read = Deployment.fromBytes(json.get("deployment").base64());
    for (const [index, key] of keysOf(read.intent).entries()) {
      const signature = read.signatures[index];
      if (signature !== undefined) read.#demandSignature(key, signature);
    }
    const claimed = json.find("reviewed");
    // Damage is told here, since a submission never throws.
    for (const code of claimed?.find("against")?.list() ?? []) code.hash();
    const trust = { claimed, allowFaults: json.find("allowFaults")?.bool() };
    return new Deployment(read.intent, read.signatures, read.program, read.id, "received", trust);
  }

  /** The text of a file for `tollgate sign` and `tollgate submit`. */
  toText(): string {
    const { reviewed, claimed, allowFaults } = this.trust;
    const json = {
      format: FORMAT,
      version: VERSION,
      deployment: base64.encode(this.toBytes()),
      ...(this.intent.imports.length > 0 && { reviewed: reviewed ?? claimed, allowFaults }),
    };
    return `${JSON.stringify(json, null, 2)}\n`;
  }

  toBytes(): Uint8Array {
    const out = encodeIntent(this.intent, new Encoder());
    for (const signature of this.signatures) {
      if (signature && signature.length > SIGNATURE_BYTES) out.u8(ENVELOPE).bytes(signature);
      else out.bool(signature !== undefined).raw(signature ?? new Uint8Array());
    }
    return out.bytes(this.program).toBytes();
  }

  /** What a co-signer should look at, with the program's hash and the purses. */
  get arguments(): Data[] {
    return decodeArguments(this.intent.arguments);
  }

  /** False only if it was built here with a random nonce, so that no one else has built it. */
  get mayHaveTwin(): boolean {
    return this.origin !== "own";
  }

  /** Whether it was built here with a chosen nonce, and so perhaps before. Its bytes do not say so. */
  get isRepeatable(): boolean {
    return this.origin === "repeatable";
  }

  /**
   * Whether it only calls one service, and draws nothing. Whatever it can move, that service holds
   * already, so to withhold it would only lock the caller's money in.
   */
  get bringsNoMoney(): boolean {
    if (this.program[0] !== SERVICE_VERSION || hashOf(this.program) !== this.intent.program)
      return false;
    const { imports, publishes, draws } = readHeader(this.program);
    return imports.length === 1 && !publishes && draws.length === 0;
  }

  get #isOwn(): boolean {
    return this.origin === "own" || this.origin === "repeatable";
  }

  get awaitedSigners(): PublicKey[] {
    return keysOf(this.intent).filter((_, index) => this.signatures[index] === undefined);
  }

  /** The 32 bytes that each signer signs. */
  get statement(): Uint8Array {
    return statement(this.intent, "deployment", this.id);
  }

  /** The same intent and program, which whoever sees them cannot submit. */
  withoutSignatures(): Deployment {
    const none = this.signatures.map(() => undefined);
    return new Deployment(this.intent, none, this.program, this.id, this.origin, this.trust);
  }

  /**
   * A key that pays for another's call signs only as {@link sponsoredBy} does. To a deployment that
   * was read from bytes or text, any key gives only that, or its share in a joint purse.
   */
  signedBy(key: SigningKey): Deployment {
    this.#demandMeant(key.publicKey);
    return this.#signed(key);
  }

  /** As {@link signedBy}, for a key that is kept elsewhere, such as a `WebKey`. */
  async signedWith(signer: Signer): Promise<Deployment> {
    this.#demandMeant(toPublicKey(signer.publicKey));
    return this.#signedWith(signer);
  }

  /**
   * Signs for at most `tokensMax` of fuel and deposit. It throws if {@link sponsorsExcess} finds
   * more. No program can take more than that, so it need not have been checked. Only `null`
   * accepts a deployment with no ceiling.
   */
  sponsoredBy(key: SigningKey, tokensMax: bigint | null = SPONSORED_TOKENS): Deployment {
    this.#demandSponsored(key.publicKey, tokensMax);
    return this.#signed(key);
  }

  /** As {@link sponsoredBy}, for a key that is kept elsewhere. */
  async sponsoredWith(
    signer: Signer,
    tokensMax: bigint | null = SPONSORED_TOKENS,
  ): Promise<Deployment> {
    this.#demandSponsored(toPublicKey(signer.publicKey), tokensMax);
    return this.#signedWith(signer);
  }

  /** The addresses of all for whom a key's signature counts. Show them to whoever is to sign. */
  signsFor(key: PublicKey): Hash[] {
    return signersBehind(this.intent, toPublicKey(key)).map(
      (publicKey) => Purse.of({ publicKey }).address,
    );
  }

  /** How a key's signature would give more than `tokensMax` of fuel and deposit, if it would. */
  sponsorsExcess(key: PublicKey, tokensMax: bigint | null = SPONSORED_TOKENS): string | undefined {
    return excess(this.intent, this.program, toPublicKey(key)) ?? overLimit(this.intent, tokensMax);
  }

  /**
   * Signs for all that the program draws, even as a sponsor. One that was read from bytes or text
   * must first pass `Program.checked`, and is refused if the key would sign for more than is meant.
   *
   * @param meant the accounts for which it is to sign, and the key itself if it is to sign for itself
   */
  fundedBy(key: SigningKey, meant: Meant = [key]): Deployment {
    this.#demandFunded(key.publicKey, meant);
    return this.#signed(key);
  }

  /** As {@link fundedBy}, for a key that is kept elsewhere. */
  async fundedWith(signer: Signer, meant: Meant = [signer]): Promise<Deployment> {
    this.#demandFunded(toPublicKey(signer.publicKey), meant);
    return this.#signedWith(signer);
  }

  /** Lets it be signed and sent with no check of its program, or of the contracts that it reaches. */
  allowingFaults(): Deployment {
    return this.vouchedFor({ allowFaults: true });
  }

  /** For `Program.checked`. */
  vouchedFor(trust: Trust): Deployment {
    const origin = this.origin === "received" ? "vouched for" : this.origin;
    return new Deployment(this.intent, this.signatures, this.program, this.id, origin, trust);
  }

  /** Adds the signatures that a copy of it has gathered. */
  withSignaturesOf(copy: Deployment): Deployment {
    demand(copy.id === this.id, "that is another deployment");
    return copy.signatures.reduce<Deployment>((all, it, i) => (it ? all.#with(i, it) : all), this);
  }

  /** Adds a signature that was made elsewhere, such as in a hardware key. */
  withSignature(key: PublicKey, signature: Uint8Array): Deployment {
    const index = this.#placeOf(key);
    this.#demandSignature(toPublicKey(key), signature);
    return this.#with(index, signature);
  }

  /** The validators' checks of the network, the purses and the signatures, but not of the proof. */
  isAuthorized(network: Domain): boolean {
    const { networkId, epoch, signers, purses, program } = this.intent;
    return (
      networkId === network.networkId &&
      epoch === network.epoch &&
      purses.every((purse) => purse.allows(signers, program)) &&
      keysOf(this.intent).every((key, i) =>
        userSigned(key, this.statement, this.signatures[i] ?? new Uint8Array()),
      )
    );
  }

  #demandMeant(key: PublicKey): void {
    if (isSponsor(this.intent, key)) {
      this.#demandSponsored(key, SPONSORED_TOKENS);
    } else if (!this.#isOwn) {
      demandOnlyFuel(excessInAnyRole(this.intent, this.program, key));
      this.#demandFunded(key, [{ publicKey: key }]);
    }
  }

  #demandSponsored(key: PublicKey, tokensMax: bigint | null): void {
    demandOnlyFuel(excess(this.intent, this.program, key));
    const over = overLimit(this.intent, tokensMax);
    demand(
      over === undefined,
      `${over ?? ""}. To give more, pass sponsoredBy or sponsoredWith the most that you will put up`,
    );
  }

  #demandFunded(key: PublicKey, meant: Meant): void {
    if (this.#isOwn) return;
    demand(
      this.origin !== "received",
      "this deployment was written elsewhere, and its program may be unsafe. Sign what program.checked(deployment) returns, with a program that you have built, or waive the checks with allowingFaults()",
    );
    const names = meant.map((it) => toPublicKey(it.publicKey));
    const publicKey = unmeantSigner(this.intent, this.program, key, names);
    demand(
      publicKey === undefined,
      `this key would sign for ${publicKey ? formatAddress(Purse.of({ publicKey }).address) : ""}, which was not named. To agree to that, pass fundedBy or fundedWith all for whom it signs`,
    );
  }

  #signed(key: SigningKey): Deployment {
    const index = this.#placeOf(key.publicKey);
    const signature: unknown = key.sign(this.statement);
    demand(
      isBytes(signature),
      "that key does not sign at once. Await signedWith, fundedWith or sponsoredWith",
    );
    return this.#with(index, signature);
  }

  async #signedWith(signer: Signer): Promise<Deployment> {
    const key = keysOf(this.intent)[this.#placeOf(signer.publicKey)] ?? "";
    return this.withSignature(key, await signer.sign(this.statement));
  }

  #demandSignature(key: PublicKey, signature: Uint8Array): void {
    demand(userSigned(key, this.statement, signature), `that is no signature by key ${key}`);
  }

  #placeOf(key: PublicKey): number {
    const index = keysOf(this.intent).indexOf(toPublicKey(key));
    demand(index >= 0, `key ${key} is not a signer of this deployment`);
    return index;
  }

  #with(index: number, signature: Uint8Array): Deployment {
    return new Deployment(
      this.intent,
      this.signatures.with(index, signature),
      this.program,
      this.id,
      this.origin,
      // Whoever has all the signatures could send it anyway, but a text waives nothing for a later signer.
      this.origin === "received" ? restrictionIn(this.trust) : this.trust,
    );
  }
}

function restrictionIn({ claimed }: Trust): Trust {
  const against = claimed?.find("against");
  return against ? { claimed: Json.parse(JSON.stringify({ code: [], running: [], against })) } : {};
}

function decodeSignature(from: Decoder): Uint8Array | undefined {
  const form = from.u8();
  demand(form <= ENVELOPE, "a signature has an unknown form");
  if (form !== ENVELOPE) return form === 0 ? undefined : from.raw(SIGNATURE_BYTES);
  const envelope = from.bytes();
  demand(envelope.length <= ENVELOPE_BYTES_MAX, "a signature's envelope is too long");
  return envelope;
}

function demandOnlyFuel(more: string | undefined): void {
  demand(
    more === undefined,
    `a sponsor gives only fuel and deposit, but ${more ?? ""}. To agree to that, sign with fundedBy or fundedWith`,
  );
}

/** The same for all intents that differ only in which keys sign for their signers. */
export function bareIdOf(intent: Intent): Hash {
  const bare = { ...intent, approvers: undefined, seats: undefined, role: undefined };
  return encodeIntent(bare, Encoder.tagged("D")).digest();
}

export function decodeName(from: Decoder): Name {
  return { publisher: from.hash(), label: from.text() };
}

export function decodeImport(from: Decoder): Import {
  return { ...decodeName(from), pin: from.hash() };
}

function checkLimits(intent: Intent): void {
  const { signers, purses, imports, fromMs, untilMs } = intent;
  checkCount(signers, 1, SIGNERS_MAX, "signers");
  checkCount(keysOf(intent), 1, SIGNERS_MAX, "signatures");
  checkCount(purses, 1, PURSES_MAX, "purses");
  checkCount(imports, 0, IMPORTS_MAX, "imports");
  demand(new Set(signers).size === signers.length, "a signer is listed twice");
  demand(
    fromMs <= untilMs && untilMs - fromMs <= WINDOW_MS_MAX,
    "a validity window runs forward, for at most 30 days",
  );
  for (const { label } of imports) {
    demand(utf8.decode(label).length <= LABEL_BYTES_MAX, "a name's label has at most 128 bytes");
  }
}

function checkCount({ length }: readonly unknown[], min: number, max: number, what: string): void {
  demand(length >= min && length <= max, `there must be from ${min} to ${max} ${what}`);
}

function encodeIntent(intent: Intent, out: Encoder): Encoder {
  const hasClauses = countClauses(intent) > 0;
  out.u8(hasClauses ? CLAUSES_VERSION : VERSION);
  out.hash(intent.networkId).nat(intent.epoch);
  out.nat(intent.fromMs).nat(intent.untilMs - intent.fromMs);
  out.fixed64(intent.nonce).hash(intent.program).bytes(intent.arguments);
  out
    .list(intent.signers, (key) => out.hash(key))
    .list(intent.purses, (purse) => purse.encode(out, intent.signers))
    .list(intent.imports, (name) => out.hash(name.publisher).text(name.label).hash(name.pin));
  return hasClauses ? encodeClauses(intent, out) : out;
}

export function decodeIntent(from: Decoder): Intent {
  const version = from.u8();
  demand(
    version === VERSION || version === CLAUSES_VERSION,
    `the deployment has version ${version}, and only versions 1 and 2 are known`,
  );
  const start = { networkId: from.hash(), epoch: from.nat(), fromMs: from.nat() };
  const call = {
    untilMs: start.fromMs + from.nat(),
    nonce: from.fixed64(),
    program: from.hash(),
    arguments: from.bytes(),
    signers: from.list(() => from.hash()),
  };
  const purses = from.list(() => Purse.decode(from, call.signers));
  const intent = { ...start, ...call, purses, imports: from.list(decodeImport) };
  return version === VERSION ? intent : { ...intent, ...decodeClauses(from) };
}
