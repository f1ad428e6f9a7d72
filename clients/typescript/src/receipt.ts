import type { Data } from "./data.js";
import { parseValue, unescape } from "./value.js";
import { type Decoder, demand, type Hash } from "./codec.js";
import { decodeImport, decodeName, type Import, type Name } from "./deployment.js";
import { type AssetFlow, decodeAmount, decodeMoves, type Leg } from "./items.js";

const NO_ONE = "00".repeat(32);

export interface Amount {
  readonly purse: Hash;
  readonly tokens: bigint;
}

/** Why the merge turned a deployment down. It is final for that id, and nothing was charged. */
export type Refusal = Readonly<
  | { code: "short-of-funds"; purse: Hash; demand: bigint; available: bigint; outstanding: bigint }
  | { code: "queue-full"; purse: Hash }
  | { code: "expired"; untilMs: number }
  | { code: "import-retired" | "import-missing"; import: Import }
  | { code: "type-conflict"; name: string }
  | { code: "no-room"; what: string }
  | {
      code: "short-of-asset";
      asset: Hash;
      purse: Hash;
      demand: bigint;
      available: bigint;
      outstanding: bigint;
    }
  | { code: "frozen"; asset: Hash; purse: Hash }
>;

export interface Fault {
  readonly kind: "fault" | "bounce" | "drop";
  readonly code: string;
  readonly message: string;
  readonly program: Hash;
  readonly line: number;
  readonly column: number;
}

/** A value announced to whoever follows `topic`. Any program can announce anything to any topic. */
export interface Event {
  readonly topic: Hash;
  /** Its certified text, for people. */
  readonly value: string;
  /** The value that was emitted. Absent under rules 3, whose text may stand for several. */
  readonly data?: Data;
  /**
   * The deployment that wrote the code of the `emit`, and its first signer's address. It is absent
   * in cuts that ran under the rules of 0.1.0.
   */
  readonly emitter?: { readonly deployment: Hash; readonly signer: Hash };
}

interface Facts {
  readonly id: Hash;
  readonly height: number;
  readonly timeMs: number;
  readonly program: Hash;
  /** The fuel that the proof reserves. */
  readonly bound: bigint;
  readonly reductions: bigint;
  /** What a crowded ledger took from the payer besides: the deposit comes back, the fee does not. */
  readonly surcharge: Readonly<Record<"deposit" | "fee", bigint>>;
  /** What became of the tokens that it reserved. */
  readonly charge: Readonly<Record<"spent" | "held" | "returned" | "paid", bigint>>;
  /** The movements and events are those of its own cut. `Client.run` has those of a whole run. */
  readonly debits: readonly Amount[];
  readonly credits: readonly Amount[];
  readonly burnt: bigint;
  /** The same for each asset that it touched. The three above are of tokens alone. */
  readonly assets: readonly AssetFlow[];
  /** What the sums were for, unless they imply it. Read these with `itemsOf`. */
  readonly legs?: readonly Leg[];
  /** As Rholang prints it, for people. */
  readonly output: readonly string[];
  readonly errorOutput: readonly string[];
  /** The value of each line, or `undefined` if it held a name or a process, or ran under rules 3. */
  readonly outputData: readonly (Data | undefined)[];
  readonly errorOutputData: readonly (Data | undefined)[];
  /** Read them with {@link eventsFrom}, since an event is worth no more than its emitter's word. */
  readonly events: readonly Event[];
  readonly faults: readonly Fault[];
  /** The published names that it imported or published, and those of each program that emitted. */
  readonly names: readonly Name[];
  /** Whether it says that its values are typed, as none under rules 3 does. */
  readonly isTyped: boolean;
  /** Of the receipt before it in a run over several cuts. */
  readonly previousHeight?: number;
}

/** The one receipt that answers a deployment. */
export type FinalReceipt = Facts &
  Readonly<{ status: "executed" | "faulted" } | { status: "refused"; refusal: Refusal }>;

/** An id gets any number of `running` receipts, one final receipt, then any `follow-up`s. */
export type Receipt = FinalReceipt | (Facts & { readonly status: "running" | "follow-up" });

export function isFinal(receipt: Receipt): receipt is FinalReceipt {
  return receipt.status !== "running" && receipt.status !== "follow-up";
}

/** The events that one deployment's code emitted, such as the one that an import pins. */
export function eventsFrom(receipt: Receipt, deployment: Hash): Event[] {
  return receipt.events.filter(({ emitter }) => emitter?.deployment === deployment);
}

/** The bytes of a receipt that has yet to be proved. */
export function skimReceipt(from: Decoder): Uint8Array {
  return from.skim(decodeFields);
}

/** @param itemsMax for each of its lists. Give one unless the receipt is certified */
export function decodeReceipt(from: Decoder, itemsMax = Infinity): Receipt {
  const receipt = decodeFields(from, itemsMax);
  // A refusal lists whatever names its sender chose.
  if (receipt.status === "refused" || receipt.names.at(-1)?.publisher !== NO_ONE) return receipt;
  const [names, parts] = [[...receipt.names], [] as string[]];
  for (let note; (note = takeNote(names, /^moves (.*)$/));) parts.push(note[1] ?? "");
  return parts.length === 0
    ? receipt
    : { ...receipt, names, ...decodeMoves(parts.reverse().join(""), receipt) };
}

function decodeFields(from: Decoder, itemsMax = Infinity): Receipt {
  const version = from.u8();
  demand(
    version === 1 || version === 2,
    `the receipt has version ${version}, but this release reads 1 and 2`,
  );
  const id = from.hash();
  const status = from.tag(["executed", "running", "refused", "faulted", "follow-up"] as const);
  const facts: Facts = {
    id,
    height: from.nat(),
    timeMs: from.nat(),
    program: from.hash(),
    bound: from.tokens(),
    reductions: from.tokens(),
    surcharge:
      version === 1 ? { deposit: 0n, fee: 0n } : { deposit: from.tokens(), fee: from.tokens() },
    charge: {
      spent: from.tokens(),
      held: from.tokens(),
      returned: from.tokens(),
      paid: from.tokens(),
    },
    debits: from.list(decodeAmount, itemsMax),
    credits: from.list(decodeAmount, itemsMax),
    burnt: from.tokens(),
    assets: [],
    ...decodeEffects(from, version, itemsMax),
  };
  demand(from.bool() === (status === "refused"), "only a refused receipt has a refusal");
  return status === "refused"
    ? { ...facts, status, refusal: decodeRefusal(from) }
    : { ...facts, status };
}

function decodeEffects(from: Decoder, version: number, itemsMax: number) {
  const lines = () => from.list(() => from.text(), itemsMax);
  const [stdout, stderr] = [lines(), lines()];
  const events = from.list(() => decodeEvent(from, version), itemsMax);
  const faults = from.list(decodeFault, itemsMax);
  const names = from.list(decodeName, itemsMax);
  const after = takeNote(names, /^after ([1-9]\d{0,14})$/);
  const isTyped = takeNote(names, /^typed$/) !== undefined;
  const printed = (text: string) => (isTyped ? unescape(text) : text);
  const dataOf = (text: string) => (isTyped ? parseValue(text) : undefined);
  return {
    output: stdout.map(printed),
    errorOutput: stderr.map(printed),
    outputData: stdout.map(dataOf),
    errorOutputData: stderr.map(dataOf),
    events: isTyped ? events.map((event) => ({ ...event, data: dataOf(event.value) })) : events,
    faults,
    names,
    isTyped,
    ...(after && { previousHeight: Number(after[1]) }),
  };
}

/** What a receipt says of itself is encoded as its last names, under an address that no key has. */
function takeNote(names: Name[], form: RegExp): RegExpExecArray | undefined {
  const last = names.at(-1);
  const note = last?.publisher === NO_ONE ? form.exec(last.label) : null;
  if (note !== null) names.pop();
  return note ?? undefined;
}

function decodeShortage(from: Decoder) {
  return {
    purse: from.hash(),
    demand: from.tokens(),
    available: from.tokens(),
    outstanding: from.tokens(),
  };
}

function decodeEvent(from: Decoder, version: number): Event {
  const event = { topic: from.hash(), value: from.text() };
  return version > 1 && from.bool()
    ? { ...event, emitter: { deployment: from.hash(), signer: from.hash() } }
    : event;
}

function decodeFault(from: Decoder): Fault {
  return {
    kind: from.tag(["fault", "bounce", "drop"] as const),
    code: from.text(),
    message: from.text(),
    program: from.hash(),
    line: from.nat(),
    column: from.nat(),
  };
}

const OPENINGS = [
  ["over-ceiling", /^the \d+ tokens that this asks of its payer/],
  ["over-allowance", /^\d+ (tokens|of asset \w+) under its limited key's allowance/],
  ["not-authorized", /^a deployment that is not authorized by/],
  ["too-slow", /^so much work ahead of the deadlines/],
  ["crowded-names", /^reading all that waits on the open names/],
  ["twin", /^a second run of this deployment/],
  ["see-twin", /^another try at this deployment/],
] as const;

export type NoRoomReason = (typeof OPENINGS)[number][0] | "full-ledger";

/** Which of the refusals that share the code `no-room` one is. After `twin`, do not pay again. */
export function noRoomReason(refusal: { readonly what: string }): NoRoomReason {
  return OPENINGS.find(([, opening]) => opening.test(refusal.what))?.[0] ?? "full-ledger";
}

function decodeRefusal(from: Decoder): Refusal {
  const code = from.tag([
    "short-of-funds",
    "queue-full",
    "expired",
    "import-retired",
    "import-missing",
    "type-conflict",
    "no-room",
    "short-of-asset",
    "frozen",
  ] as const);
  switch (code) {
    case "short-of-funds":
      return { code, ...decodeShortage(from) };
    case "short-of-asset":
      return { code, asset: from.hash(), ...decodeShortage(from) };
    case "frozen":
      return { code, asset: from.hash(), purse: from.hash() };
    case "queue-full":
      return { code, purse: from.hash() };
    case "expired":
      return { code, untilMs: from.nat() };
    case "import-retired":
    case "import-missing":
      return { code, import: decodeImport(from) };
    case "type-conflict":
      return { code, name: from.text() };
    case "no-room":
      return { code, what: from.text() };
  }
}
