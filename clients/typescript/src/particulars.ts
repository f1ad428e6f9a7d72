import { callProgram } from "./call-program.js";
import type { Role } from "./clauses.js";
import { Decoder, demand, Encoder, type Hash, hashOf, MalformedError } from "./codec.js";
import { rulesOf } from "./committee.js";
import { type Data, decodeArguments } from "./data.js";
import { decodeIntent, type Import, type Intent } from "./deployment.js";
import { readHeader, SERVICE_VERSION } from "./header.js";
import type { Json } from "./json.js";
import { readOutline } from "./outline.js";
import type { Owners } from "./owners.js";
import { parseJson, type Peer } from "./peer.js";
import { ApiError } from "./problem.js";
import { type Certified, checkpointOf } from "./proofs.js";
import { rulesOfFed } from "./proved-cuts.js";
import { Purse } from "./purse.js";
import type { Receipt } from "./receipt.js";
import { hasEarlier } from "./run.js";

const IDS_MAX = 200;
const NAMING_RULES = 8;

/** The bytes from which all of a deployment's particulars follow. */
export interface SignedBytes {
  readonly intent: Uint8Array;
  /** Absent if no validator keeps the program. Nothing then has a name. */
  readonly code?: Uint8Array;
}

/** Who signed a deployment, and what it called with which arguments. Its receipt proves them. */
export interface Particulars {
  readonly id: Hash;
  /** Their addresses. In a recovery, the owners of the first have not signed: see `role`. */
  readonly signers: readonly Hash[];
  /**
   * Whom a contract that it calls may see as `caller()`. A plain program and the standard block have
   * one. Any other block chooses among its purses. Empty if the program is not known.
   */
  readonly callers: readonly Hash[];
  /** As what the keys sign for the first signer. Guardians only propose `newOwners`. */
  readonly role: Role | "owners";
  /** The first signer's next owners, if it replaces or proposes them. */
  readonly newOwners?: Owners;
  /** The first paid the fuel. */
  readonly purses: readonly { readonly name?: string; readonly address: Hash }[];
  /** A `call`'s have names only if a proved receipt shows that the ledger compared them with the method's. */
  readonly arguments: readonly { readonly name?: string; readonly value: Data }[];
  /** With the methods that a service or an `atomic` block may call of each. */
  readonly imports: readonly (Import & { readonly methods?: readonly string[] })[];
  /** Present only for the standard block, which calls this one method with just these arguments. */
  readonly call?: { readonly service: Import; readonly method: string };
  readonly intent: Intent;
  /** Keep these beside the receipt's proof, for {@link verifyParticulars}. */
  readonly bytes: SignedBytes;
}

/**
 * Throws unless the bytes hash to the id of a verified receipt. Given only that id, it cannot tell
 * whether a `call`'s names are true, and leaves them out.
 */
export function verifyParticulars(
  receipt: Hash | Certified<Receipt>,
  bytes: SignedBytes,
): Particulars {
  const id = typeof receipt === "string" ? receipt : receipt.id;
  checkId(id, bytes);
  const intent = Decoder.whole(bytes.intent, decodeIntent);
  checkCode(intent, bytes);
  const particulars = particularsOf(id, intent, bytes);
  return typeof receipt !== "string" && bearsOutNames(receipt) ? particulars : byPlace(particulars);
}

function byPlace(particulars: Particulars): Particulars {
  return particulars.call
    ? { ...particulars, arguments: particulars.arguments.map(({ value }) => ({ value })) }
    : particulars;
}

function checkId(id: Hash, bytes: SignedBytes): void {
  demand(Encoder.tagged("D").raw(bytes.intent).digest() === id, "that is another's intent");
}

function checkCode(intent: Intent, { code }: SignedBytes): void {
  demand(!code || hashOf(code) === intent.program, "the program is not the one that was signed");
}

/** For bytes that are proved. If they cannot be read, their signer is at fault, and no validator. */
function ifReadable<T>(read: () => T): T | undefined {
  try {
    return read();
  } catch (thrown) {
    if (thrown instanceof MalformedError) return undefined;
    throw thrown;
  }
}

function particularsOf(id: Hash, intent: Intent, bytes: SignedBytes): Particulars {
  const { code } = bytes;
  const header = code && readHeader(code);
  const assumed = code && readOutline(code)?.imports;
  const [service, method] = [intent.imports[0], assumed?.[0]?.[0]];
  const isCall = service && method && hashOf(callProgram(method)) === intent.program;
  const signers = intent.signers.map((publicKey) => Purse.of({ publicKey }).address);
  return {
    id,
    signers,
    callers: code ? callersOf(intent, signers, code) : [],
    role: intent.role ?? "owners",
    ...(intent.change && { newOwners: intent.change }),
    purses: intent.purses.map(({ address }, i) => ({ name: header?.purses[i], address })),
    arguments: decodeArguments(intent.arguments).map((value, i) => ({
      name: header?.parameters[i]?.name,
      value,
    })),
    imports: intent.imports.map((it, i) => ({
      ...it,
      methods: assumed?.[i]?.map(({ name }) => name),
    })),
    ...(isCall && { call: { service, method: method.name } }),
    intent,
    bytes,
  };
}

function callersOf(intent: Intent, signers: Hash[], code: Uint8Array): Hash[] {
  const purses = intent.purses.map(({ address }) => address);
  if (code[0] === SERVICE_VERSION)
    return intent.imports.length > 0 ? [...new Set(purses.slice(1))] : [];
  const isJoint =
    signers.length > 1 && intent.signers.every((it) => intent.purses[0]?.keys.includes(it));
  return (isJoint ? purses : signers).slice(0, 1);
}

/** Whether it begins the run of a message that a service sent, which no one signed. */
function isOfMessage(receipt: Receipt): boolean {
  const { status, bound, reductions, debits } = receipt;
  const isQueued = status === "running" && bound === 0n && reductions === 0n;
  const isOfRun = status !== "refused" && status !== "follow-up";
  return isOfRun && !isQueued && !hasEarlier(receipt) && debits.length === 0;
}

/**
 * Whether a standard call's names are known to be its method's. Arguments pass by place, and only
 * rules 8 and later compare the names, as they accept it. A receipt with no proof, its own or
 * its cut's, hides its rules.
 */
function bearsOutNames(receipt: Receipt | Certified<Receipt>): boolean {
  if (receipt.status !== "executed" && receipt.status !== "faulted") return false;
  if (!("proof" in receipt)) return (rulesOfFed.get(receipt) ?? 0) >= NAMING_RULES;
  const checkpoint = checkpointOf(receipt);
  return checkpoint.height === receipt.height && rulesOf(checkpoint) >= NAMING_RULES;
}

/** Gathers the particulars of some receipts, from as many validators as that takes. */
export class ParticularsSearch {
  readonly found = new Map<Hash, Particulars>();
  readonly #settled = new Set<Hash>();
  readonly #ids: readonly Hash[];
  readonly #minHeight: number;
  readonly #named: ReadonlySet<Hash>;

  constructor(receipts: readonly Receipt[]) {
    const messages = new Set(receipts.filter(isOfMessage).map(({ id }) => id));
    this.#ids = [...new Set(receipts.map(({ id }) => id))].filter((id) => !messages.has(id));
    this.#named = new Set(receipts.filter(bearsOutNames).map(({ id }) => id));
    this.#minHeight = receipts.reduce((top, { height }) => Math.max(top, height), 0);
  }

  /** Throws `pruned` if the validator leaves any without its intent or its program. */
  async askForTheRest(peer: Peer, signal: AbortSignal): Promise<void> {
    const left = this.#ids.filter((id) => this.#isLacking(id));
    while (left.length > 0) {
      const ids = left.splice(0, IDS_MAX);
      const items = await this.#fetch(ids, peer, signal);
      const given = items.filter((it) => it.find("intent")).map((it) => this.#take(it, ids));
      // A full answer leaves some out.
      if (given.length > 0) left.push(...ids.filter((id) => !given.includes(id)));
    }
    if (this.#ids.some((id) => this.#isLacking(id)))
      throw new ApiError("pruned", "it lacks some intents or programs");
  }

  #isLacking(id: Hash): boolean {
    return !this.#settled.has(id);
  }

  async #fetch(ids: Hash[], peer: Peer, signal: AbortSignal): Promise<Json[]> {
    const request = {
      path: `/v1/intents?minHeight=${this.#minHeight}`,
      accept: "application/json",
      body: new TextEncoder().encode(JSON.stringify({ ids })),
    };
    const answer = await peer.fetch(request, signal).catch((thrown: unknown) => {
      const isOld = thrown instanceof ApiError && thrown.code === "no-such-path";
      throw isOld ? new ApiError("pruned", "release 0.7.0 serves no intents") : thrown;
    });
    const items = parseJson(answer).get("intents").list();
    demand(items.length <= ids.length, "it gave more intents than were asked for");
    return items;
  }

  #take(item: Json, asked: readonly Hash[]): Hash {
    const id = item.get("id").hash();
    demand(asked.includes(id), "that intent was not asked for");
    const bytes = { intent: item.get("intent").base64(), code: item.find("code")?.base64() };
    checkId(id, bytes);
    const intent = ifReadable(() => Decoder.whole(bytes.intent, decodeIntent));
    if (intent) checkCode(intent, bytes);
    if (intent && this.#isLacking(id)) {
      const particulars =
        ifReadable(() => particularsOf(id, intent, bytes)) ??
        ifReadable(() => particularsOf(id, intent, { intent: bytes.intent }));
      if (particulars) this.found.set(id, this.#named.has(id) ? particulars : byPlace(particulars));
    }
    if (!intent || bytes.code) this.#settled.add(id);
    return id;
  }
}
