import { isBytes } from "@noble/hashes/utils.js";
import { Account } from "./account.js";
import { seatsClause } from "./clauses.js";
import { demand, type Hash, HASH_BYTES, hashOf } from "./codec.js";
import { checkConditions } from "./conditions.js";
import { address, type Data, encodeArguments, kindOf } from "./data.js";
import {
  Deployment,
  type Import,
  type Intent,
  SPONSORED_TOKENS,
  type Window,
  windowStarting,
} from "./deployment.js";
import { readHeader, SERVICE_VERSION } from "./header.js";
import { Json } from "./json.js";
import { type PublicKey, type Signer, SigningKey } from "./key.js";
import type { Domain } from "./network.js";
import { platform } from "./platform.js";
import { ownersWith, Purse } from "./purse.js";
import { asksOnlyFuel } from "./sponsorship.js";
import { toPublicKey } from "./text.js";
import { TimeArguments } from "./time-arguments.js";

const LIFETIME_MS = 60_000;
const LIMITED_WINDOW_MS_MAX = 10 * 60_000;
/** Older programs booked room with these. The ledger ignores them, so they are optional. */
const LEDGER_PARAMETERS = ["roomBytes", "depositMax", "feeMax"];

const PAYER = "payer";
const JOINT = " (*) ";
/** The edition of the checks that `tollgate build` must have made. */
const CHECKS = 8;

/** What each sort admits, in the order of their tags. */
const SORTS = {
  Any: () => true,
  Stack: () => false,
  Nat: (data) => typeof data === "bigint" && data >= 0n,
  Int: (data) => typeof data === "bigint",
  Bool: (data) => typeof data === "boolean",
  String: (data) => typeof data === "string",
  ByteArray: (data) => isBytes(data),
  Address: (data) => isBytes(data) && data.length === HASH_BYTES,
  List: (data) => kindOf(data) === "list",
  Set: (data) => kindOf(data) === "set",
  Map: (data) => kindOf(data) === "map",
} satisfies Record<string, (data: Data) => boolean>;

export type Sort = keyof typeof SORTS;
export const SORT_TAGS = Object.keys(SORTS) as readonly Sort[];

type Party = Signer | Account | PublicKey;

/** One call of a program, by the names that its source declares. */
export interface Call {
  /** The first is the caller. A `SigningKey` signs now, and any other is awaited. */
  readonly signers: readonly [Party, ...Party[]];
  readonly arguments?: Readonly<Record<string, Data>>;
  /** A purse that is left out, `payer` included, is the caller's main purse. */
  readonly purses?: Readonly<Record<string, Purse>>;
  readonly imports?: Readonly<Record<string, Import>>;
  /** Left out, it opens now and lasts `validForMs`. */
  readonly window?: Window;
  /** A minute, if left out. Co-signers can have 30 days, for which the payer puts up a deposit. */
  readonly validForMs?: number;
  /** Left out, it is random. The same call with the same nonce and window has the same id. If an account's keys have changed it has another, and `submit` ends with the first one's receipt. */
  readonly nonce?: bigint;
  /**
   * The most that the paying purse puts up, or the ledger refuses the call. It needs rules 8. Left
   * out, a call whose sponsor gives only fuel and deposit has `SPONSORED_TOKENS`. `null` is none.
   */
  readonly ceiling?: bigint | null;
  /** Signs arguments that look like a mistake, and lets it go to a contract with no review, as `deploy --allow-faults` does. */
  readonly allowFaults?: boolean;
}

/** A program that `tollgate build` has proved. This reads its interface, and not its proof. */
export class Program {
  readonly hash: Hash;
  readonly parameters: readonly { readonly name: string; readonly sort: Sort }[];
  readonly purses: readonly string[];
  readonly #reviewed: Json | undefined;

  private constructor(
    private readonly bytes: Uint8Array,
    readonly imports: readonly string[],
    private readonly times: TimeArguments,
    /** Its built file. A block that this package has built has none. */
    private readonly file?: Json,
  ) {
    const header = readHeader(bytes);
    this.parameters = header.parameters.map(({ name, sort: tag }) => {
      const sort = SORT_TAGS[tag];
      demand(sort !== undefined, `unknown tag ${tag}`);
      return { name, sort };
    });
    this.purses = header.purses;
    demand(
      header.imports.length === imports.length,
      "the file lists other imports than its program has",
    );
    this.hash = hashOf(bytes);
    this.#reviewed = file?.find("reviewed");
  }

  /** Reads the text of a file from `tollgate build`. */
  static parse(text: string): Program {
    const json = Json.parseFile(text, "tollgate-program");
    const imports = json
      .get("imports")
      .list()
      .map((each) => each.get("name").text());
    return new Program(
      json.get("program").base64(),
      imports,
      new TimeArguments(json.find("times")),
      json,
    );
  }

  /** An `atomic` block that this package has built. */
  static ofBlock(bytes: Uint8Array): Program {
    return new Program(bytes, readHeader(bytes).imports, new TimeArguments(undefined));
  }

  /** A deployment with a new id, signed with the keys at hand. */
  call(network: Domain, call: Call): Deployment {
    const caller = publicKeyOf(call.signers[0]);
    const given = declared("purse", this.purses, call.purses);
    const purses = this.purses.map((name) => this.#purse(name, given, caller));

    const owners = purses.flatMap(({ keys, threshold }) => (threshold === keys.length ? keys : []));
    const signers = [...new Set([...call.signers.map(publicKeyOf), ...owners])];
    requireMeant(this.purses, purses, given, signers);
    const imports = declared("import", this.imports, call.imports);
    const values = this.#arguments(call);
    const accounts = call.signers.filter((it) => it instanceof Account);
    const approvers = signers.map(
      (name) => accounts.find((it) => it.publicKey === name)?.approvers ?? [],
    );
    const special = accounts.filter((it) => it.role !== undefined);
    demand(
      special.every((it) => it.publicKey === caller),
      "only owners sign for another than the caller",
    );
    const intent = {
      ...(special[0] && { role: special[0].role }),
      ...(approvers.some((keys) => keys.length > 0) && { approvers }),
      ...seatsClause(accounts.flatMap((it) => it.seatsOf(it.approvers))),
      networkId: network.networkId,
      epoch: network.epoch,
      ...(call.window ?? windowStarting(Date.now(), call.validForMs ?? LIFETIME_MS)),
      nonce: call.nonce ?? randomNonce(),
      program: this.hash,
      arguments: encodeArguments(values),
      signers,
      purses,
      imports: this.imports.map((name) => required("import", name, imports)),
    };
    demand(
      intent.role !== "limited" || intent.untilMs - intent.fromMs <= LIMITED_WINDOW_MS_MAX,
      "a limited key's deployment is valid for 10 minutes at most, so this one can never run",
    );
    if (!call.allowFaults) this.#check(intent, values);
    const { ceiling = asksOnlyFuel(intent, this.bytes) ? SPONSORED_TOKENS : null } = call;
    const unsigned = Deployment.unsigned(
      ceiling === null ? intent : { ...intent, ceiling },
      this.bytes,
      call.nonce !== undefined,
      { reviewed: this.#reviewed, allowFaults: call.allowFaults },
    );
    return signedAtHand(unsigned, this.bytes, call.signers);
  }

  /**
   * Applies the checks of {@link call} to a deployment of this program that was written elsewhere,
   * and returns it ready to co-sign. Build the program yourself: the checks rest on its file.
   */
  checked(received: Deployment): Deployment {
    demand(received.intent.program === this.hash, "that deployment runs another program");
    this.#check(received.intent, received.arguments);
    return received.vouchedFor({ reviewed: this.#reviewed });
  }

  #check(intent: Intent, values: readonly Data[]): void {
    const named = new Map(this.parameters.map(({ name }, i) => [name, values[i] ?? null]));
    this.times.check(Object.fromEntries(named), intent.fromMs);
    if (this.file) {
      demand(
        (this.file.find("checks")?.nat() ?? 0) >= CHECKS,
        "this file was built before 0.8.0, and such a program may pay twice or lock its tokens. Run `tollgate build` on it, which checks it. To sign it unchecked, set allowFaults",
      );
      const imports = new Map(intent.imports.map((it, i) => [this.imports[i] ?? "", it]));
      const conditions = this.file.find("conditions");
      if (conditions) checkConditions(conditions, intent, named, imports);
    }
  }

  #arguments(call: Call): Data[] {
    const names = this.parameters.map(({ name }) => name);
    const optional = this.bytes[0] === SERVICE_VERSION ? [] : LEDGER_PARAMETERS;
    const given = declared("parameter", names, call.arguments, optional);
    return this.parameters.map(({ name, sort }) => {
      if (sort === "Nat" && optional.includes(name) && !given.has(name)) return 0n;
      const value = required("parameter", name, given);
      if (sort === "Address" && typeof value === "string") return address(value);
      demand(SORTS[sort](value), `parameter ${name} must be of sort ${sort}`);
      return value;
    });
  }

  /**
   * `a (*) b` needs the keys of both, `a (*) #P` is for this program alone, and `#P` is short for
   * `payer (*) #P`.
   */
  #purse(name: string, given: Map<string, Purse>, caller: PublicKey): Purse {
    const purse = given.get(name);
    if (purse !== undefined) return purse;
    const parts = name.split(JOINT);
    const owners = parts.filter((part) => !part.startsWith("#"));
    if (owners[0] === name) return Purse.of({ publicKey: caller });
    const keys = new Set(
      (owners.length > 0 ? owners : [PAYER]).flatMap((it) => this.#purse(it, given, caller).keys),
    );
    const program = owners.length < parts.length ? this : undefined;
    return new Purse(keys.size, ownersWith([...keys]), "", program);
  }
}

/** The keys among some parties, with those of their accounts. */
export function keysAtHand(parties: readonly Party[]): Signer[] {
  return parties.flatMap((it) =>
    it instanceof Account ? it.atHand : typeof it === "string" ? [] : [it],
  );
}

/** A key that signs for the caller may pay its fuel too. It is then more than a sponsor, and means to be. */
export function signedAtHand(
  unsigned: Deployment,
  program: Uint8Array,
  parties: readonly Party[],
): Deployment {
  const callers = asksOnlyFuel(unsigned.intent, program) ? keysAtHand(parties.slice(0, 1)) : [];
  return keysAtHand(parties)
    .filter((key) => key instanceof SigningKey)
    .reduce((draft, key) => {
      if (!draft.awaitedSigners.includes(key.publicKey)) return draft;
      return callers.includes(key) ? draft.fundedBy(key) : draft.signedBy(key);
    }, unsigned);
}

/** A party that was forgotten would make the caller pay, or be paid, in its place. */
function requireMeant(
  names: readonly string[],
  purses: Purse[],
  given: Map<string, Purse>,
  [first, ...coSigners]: PublicKey[],
): void {
  const owners = purses.flatMap(({ keys }) => (keys.some((key) => key === first) ? [] : keys));

  const hasIdleSigner = coSigners.some((key) => !owners.includes(key));
  const parties = new Map<Hash | undefined, string>();
  for (const [i, name] of names.entries()) {
    if (name === PAYER || name.startsWith("#") || name.includes(JOINT)) continue;
    const other = parties.get(purses[i]?.address);
    if (other !== undefined) {
      demand(
        given.has(other) && given.has(name),
        `${other} and ${name} would be one purse, since one that is left out is the caller's. Say whose each is`,
      );
    }
    demand(
      !hasIdleSigner || given.has(name),
      `${name} is left out, and so is the first signer's, while another has no purse of their own. Say whose it is, in purses`,
    );
    parties.set(purses[i]?.address, name);
  }
}

function publicKeyOf(signer: Party): PublicKey {
  return typeof signer === "string" ? toPublicKey(signer) : signer.publicKey;
}

function declared<T>(
  kind: string,
  names: readonly string[],
  given: Readonly<Record<string, T>> = {},
  ignored: readonly string[] = [],
): Map<string, T> {
  for (const name of Object.keys(given)) {
    demand(
      names.includes(name) || ignored.includes(name),
      `the program has no ${kind} ${name}. It has ${names.join(", ") || "none"}`,
    );
  }
  return new Map(Object.entries(given));
}

function required<T>(kind: string, name: string, given: Map<string, T>): T {
  const value = given.get(name);
  demand(value !== undefined, `no value is given for ${kind} ${name}`);
  return value;
}

function randomNonce(): bigint {
  return BigInt.asIntN(64, (BigInt(platform.random32()) << 32n) | BigInt(platform.random32()));
}
