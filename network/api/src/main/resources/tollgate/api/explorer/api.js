// The parts of /v1/openapi.json that the explorer reads.

/**
 * @typedef {number | bigint} Tokens
 * @typedef {{publisher: string, label: string}} Name
 * @typedef {{kind: string, code: string, message: string, program: string, line: number, column: number}} Fault
 * @typedef {{code: string, message: string, purse?: string, asset?: string, demand?: Tokens, shortfall?: Tokens}} Refusal
 * @typedef {Record<"spent" | "held" | "returned" | "paid", Tokens>} Charge
 * @typedef {Record<"genesis" | "purses" | "held" | "spent", Tokens>} Supply
 *
 * @typedef {{purse: string, asset: string, kind: string, amount: Tokens, counterparty?: string}} Item
 * @typedef {{name: string, isFreezable: boolean, service: Name, issuer: string, supply: Tokens, held: Tokens, height: number}} Asset
 * @typedef {{accounts: {asset: string, balance: Tokens, held: Tokens, isFrozen: boolean}[], more: boolean}} Accounts
 * @typedef {object} Owners
 * @property {number} threshold
 * @property {{key: string, serial: number}[]} owners
 * @property {LimitedKey[]} [limited]
 * @property {{threshold: number, delayMs: number, keys: string[]}} [guardians]
 * @property {{threshold: number, fromMs: number, owners: {key: string}[]}} [recovery]
 *
 * @typedef {object} LimitedKey
 * @property {string} key
 * @property {number} untilMs
 * @property {boolean} [hasExpired]
 * @property {number} periodMs
 * @property {{asset: string, amount: string, left?: string}[]} allowances
 * @property {boolean} paysAnyone
 * @property {string[]} payees
 * @property {{service: string, name: string}[]} methods
 *
 * @typedef {object} Receipt
 * @property {{payee: string, asset: string, amount: Tokens, text: string, emitter: string, payer?: string}[]} [references]
 * @property {string} id
 * @property {"executed" | "running" | "refused" | "faulted" | "follow-up"} status
 * @property {number} height
 * @property {number} timeMs
 * @property {string} program
 * @property {Tokens} bound
 * @property {Tokens} reductions
 * @property {Charge} charge
 * @property {string[]} output
 * @property {string[]} errorOutput
 * @property {{topic: string, value: string, emitter?: {deployment: string}}[]} events
 * @property {Fault[]} faults
 * @property {Name[]} names
 * @property {Item[]} [items]
 * @property {Refusal} [refusal]
 * @property {Receipt[]} [followUps]
 * @property {boolean} [moreFollowUps]
 * @property {string} [earlierReceipts]
 * @property {Pick<Receipt, "output" | "errorOutput" | "events"> & {earlier: Receipt[]}} [wholeRun]
 *
 * @typedef {{hash: string, parameters: {name: string, sort: string, type?: string}[], purses: string[], imports: unknown[], publications: unknown[], fuel: string, source: string, service?: import("./service.js").Service}} Program
 * @typedef {{amount: Tokens, kind: string, deployment: string, program: string, line: number}} Holding
 * @typedef {{address: string, balance: Tokens, held: Tokens, height: number, holdings: Holding[]}} Purse
 * @typedef {import("./terms.js").Terms} Terms
 * @typedef {Terms & {messages: {fields: string[], toll: string}[], address?: string, endsAtMs?: Tokens, stacks?: {method: string, parameter: string, asset: string}[]}} Published
 * @typedef {{receipts: Receipt[], cursor: string, more: boolean, retainedFromHeight: number}} History
 * @typedef {{height: number, hash: string, timeMs: number, stateHash: string, rules: number, supply: Supply}} Checkpoint
 * @typedef {{cuts: {checkpoint: Checkpoint, receipts: Receipt[]}[]}} Cuts
 * @typedef {{validator: number, region: string, phase: string, ready: boolean, height: number, ageMs: number, unlinked: number[], spares?: number, regions: string[]}} Status
 *
 * @typedef {object} LiveCut
 * @property {number} height
 * @property {number} timeMs
 * @property {number} ageMs
 * @property {Supply} supply
 * @property {Partial<Record<Receipt["status"], number>>} receipts
 * @property {{lane: number, entries: number}[]} lanes
 */

export const TIMEOUT_MS = 10_000;
/** Before each further try of a read that was turned away as `busy`. */
const PAUSES_MS = [250, 500, 1_000, 2_000, 4_000];
/** It comes with the committee that its numbers refer to, which a handover changes. */
const STATUS = "status?regions=1";

export class ApiError extends Error {
  /** @param {{code: string, reason?: string, message: string}} error */
  constructor({ code, reason, message }) {
    super(message);
    this.code = code;
    this.reason = reason;
  }
}

/**
 * Parses JSON, and keeps an amount that is past 2^53 exact.
 * @param {string} text
 * @returns {unknown}
 */
export function parse(text) {
  /** @type {(key: string, value: unknown, context?: {source: string}) => unknown} */
  const exact = (_, value, context) =>
    typeof value === "number" && Math.abs(value) > Number.MAX_SAFE_INTEGER
      ? BigInt(context?.source ?? NaN)
      : value;
  return JSON.parse(text, exact);
}

/**
 * @param {string} path
 * @param {object} [query] makes it a POST, which still only reads
 * @returns {Promise<unknown>}
 */
async function get(path, query) {
  for (const pauseMs of PAUSES_MS) {
    try {
      return await getOnce(path, query);
    } catch (error) {
      if (!(error instanceof ApiError && error.code === "busy")) throw error;
    }
    await new Promise((resume) => setTimeout(resume, pauseMs));
  }
  return getOnce(path, query);
}

/** @type {typeof get} */
async function getOnce(path, query) {
  // A browser may hold a 410 that an earlier release let it keep.
  const response = await fetch(`v1/${path}`, {
    cache: "no-store",
    signal: AbortSignal.timeout(TIMEOUT_MS),
    ...(query && { method: "POST", body: JSON.stringify(query) }),
  });
  const body = parse(await response.text());
  // A validator that is not ready still describes itself.
  if (response.ok || path === STATUS) return body;
  throw new ApiError(/** @type {{error: ApiError}} */ (body).error);
}

/** @param {string[]} parts */
const pathOf = (...parts) => parts.map(encodeURIComponent).join("/");

export const api = {
  status: () => /** @type {Promise<Status>} */ (getOnce(STATUS)),
  /** @param {string} id */
  receipt: (id) => /** @type {Promise<Receipt>} */ (get(pathOf("deployments", id))),
  /** @param {string} id */
  terms: (id) => /** @type {Promise<Terms>} */ (get(pathOf("deployments", id, "terms"))),
  /** @param {string} id */
  intent: (id) =>
    /** @type {Promise<import("./signed.js").Particulars>} */ (
      get(pathOf("deployments", id, "intent"))
    ),
  /** @param {string} hash */
  program: (hash) => /** @type {Promise<Program>} */ (get(pathOf("programs", hash))),
  /** @param {string} address */
  purse: (address) => /** @type {Promise<Purse>} */ (get(pathOf("purses", address))),
  /** @param {string} address */
  assetsOf: (address) =>
    /** @type {Promise<Accounts>} */ (get(pathOf("purses", address, "assets"))),
  /** @param {string} address */
  ownersOf: (address) => /** @type {Promise<Owners>} */ (get(pathOf("purses", address, "owners"))),
  /** @param {string} id */
  asset: (id) => /** @type {Promise<Asset>} */ (get(pathOf("assets", id))),
  /** @param {Name} name */
  published: ({ publisher, label }) =>
    /** @type {Promise<Published>} */ (get(pathOf("names", publisher, label))),
  /** @param {Name} name */
  cells: ({ publisher, label }) =>
    /** @type {Promise<{deployment: string, value: {map: [string, unknown][]}}>} */ (
      get(pathOf("names", publisher, label, "query"), { cells: [] })
    ),
  /** @param {number} height */
  checkpoint: (height) => /** @type {Promise<Checkpoint>} */ (get(`checkpoints/${height}`)),
  /** @param {number | string} height */
  cut: (height, isSample = false) =>
    /** @type {Promise<Cuts>} */ (
      (isSample ? getOnce : get)(`cuts?limit=1&from=${encodeURIComponent(height)}`)
    ),
  /**
   * @param {string[]} subject the path of a purse or a name
   * @param {string} [cursor]
   */
  history: (subject, cursor, limit = 25) =>
    /** @type {Promise<History>} */ (
      get(`${pathOf(...subject)}/history?limit=${limit}${cursor ? `&cursor=${cursor}` : ""}`)
    ),
};

/**
 * The answer, or nothing if the validator does not know of the thing.
 * @template T
 * @param {Promise<T>} question
 */
export async function ifKnown(question) {
  try {
    return await question;
  } catch (error) {
    if (error instanceof ApiError && error.code === "unknown" && error.reason !== "pending")
      return undefined;
    throw error;
  }
}

/**
 * The answer, or nothing if the validator cannot speak for the present.
 * @template T
 * @param {Promise<T>} question
 */
export async function ifCurrent(question) {
  try {
    return await question;
  } catch (error) {
    if (error instanceof ApiError && error.code === "not-ready") return undefined;
    throw error;
  }
}
