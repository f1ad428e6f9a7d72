import { type Decoder, demand, type Hash } from "./codec.js";
import { decodeImport, decodeName, type Import, type Name } from "./deployment.js";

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
>;

export interface Fault {
  readonly kind: "fault" | "bounce" | "drop";
  readonly code: string;
  readonly message: string;
  readonly program: Hash;
  readonly line: number;
  readonly column: number;
}

interface Facts {
  readonly id: Hash;
  readonly height: number;
  readonly timeMs: number;
  readonly program: Hash;
  /** The fuel that the proof reserves. */
  readonly bound: bigint;
  readonly reductions: bigint;
  /** What became of the tokens that it reserved. */
  readonly charge: Readonly<Record<"spent" | "held" | "returned" | "paid", bigint>>;
  readonly debits: readonly Amount[];
  readonly credits: readonly Amount[];
  readonly burnt: bigint;
  readonly output: readonly string[];
  readonly errorOutput: readonly string[];
  /** Any program can emit anything to any topic, so an event alone is no evidence. */
  readonly events: readonly { readonly topic: Hash; readonly value: string }[];
  readonly faults: readonly Fault[];
  /** The published names that it imported or published. */
  readonly names: readonly Name[];
}

/** The one receipt that answers a deployment. */
export type FinalReceipt = Facts &
  Readonly<{ status: "executed" | "faulted" } | { status: "refused"; refusal: Refusal }>;

/** An id gets any number of `running` receipts, one final receipt, then any `follow-up`s. */
export type Receipt = FinalReceipt | (Facts & { readonly status: "running" | "follow-up" });

export function isFinal(receipt: Receipt): receipt is FinalReceipt {
  return receipt.status !== "running" && receipt.status !== "follow-up";
}

export function decodeReceipt(from: Decoder): Receipt {
  from.version(1, "the receipt");
  const id = from.hash();
  const status = from.tag(["executed", "running", "refused", "faulted", "follow-up"] as const);
  const facts: Facts = {
    id,
    height: from.nat(),
    timeMs: from.nat(),
    program: from.hash(),
    bound: from.tokens(),
    reductions: from.tokens(),
    charge: {
      spent: from.tokens(),
      held: from.tokens(),
      returned: from.tokens(),
      paid: from.tokens(),
    },
    debits: from.list(decodeAmount),
    credits: from.list(decodeAmount),
    burnt: from.tokens(),
    output: from.list(() => from.text()),
    errorOutput: from.list(() => from.text()),
    events: from.list(() => ({ topic: from.hash(), value: from.text() })),
    faults: from.list(decodeFault),
    names: from.list(decodeName),
  };
  demand(from.bool() === (status === "refused"), "only a refused receipt has a refusal");
  return status === "refused"
    ? { ...facts, status, refusal: decodeRefusal(from) }
    : { ...facts, status };
}

function decodeAmount(from: Decoder): Amount {
  return { purse: from.hash(), tokens: from.tokens() };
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

function decodeRefusal(from: Decoder): Refusal {
  const code = from.tag([
    "short-of-funds",
    "queue-full",
    "expired",
    "import-retired",
    "import-missing",
    "type-conflict",
  ] as const);
  switch (code) {
    case "short-of-funds":
      return {
        code,
        purse: from.hash(),
        demand: from.tokens(),
        available: from.tokens(),
        outstanding: from.tokens(),
      };
    case "queue-full":
      return { code, purse: from.hash() };
    case "expired":
      return { code, untilMs: from.nat() };
    case "import-retired":
    case "import-missing":
      return { code, import: decodeImport(from) };
    case "type-conflict":
      return { code, name: from.text() };
  }
}
