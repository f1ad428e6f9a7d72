// Texts that come with payments. The Java class Reference gives the rules.
import { base64, hex } from "@scure/base";
import { checkHash, demand, type Hash, HASH_BYTES, toHex } from "./codec.js";
import { address } from "./data.js";
import type { Deployment } from "./deployment.js";
import { type Item, itemsOf, TOKEN } from "./items.js";
import type { Domain } from "./network.js";
import { type Call, Program } from "./program.js";
import type { Purse } from "./purse.js";
import type { Event, Receipt } from "./receipt.js";

const TEXT_BYTES_MAX = 140;

/** The block of `tollgate transfer --reference`, with its source. A test holds the two alike. */
const PAYMENT =
  "AwQCdG8HBmFtb3VudAIFbW9uZXkHCXJlZmVyZW5jZQUCBXBheWVyBndhbGxldAAAAAABAQAAAQECAAABBAQgAAEAAAUgAAaMAQABCgQAAAAEAQAAAAAJAAAEAZMoAgcCBwIIGQERBQspAQUAABEFAy0CBQEDAAAPBgMRBgMkAgMAEQYMDwQBAwlyZWZlcmVuY2UDAgMBAwMAAAC9AXBhcmFtIHRvOiBBZGRyZXNzLCBhbW91bnQ6IE5hdCwgbW9uZXk6IEFzc2V0LCByZWZlcmVuY2U6IFN0cmluZzwxNDA+CnB1cnNlIHdhbGxldAoKYXRvbWljIHsKICBkZXBvc2l0KGRyYXc8bW9uZXk+KHdhbGxldCwgYW1vdW50KSwgdG8pCiAgZW1pdCh0bywgKCJyZWZlcmVuY2UiLCBtb25leSwgYW1vdW50LCByZWZlcmVuY2UpKQp9Cg==";

/** A text that came with a payment, such as an invoice's number. */
export interface Reference {
  readonly payee: Hash;
  readonly asset: Hash;
  readonly amount: bigint;
  readonly text: string;
  /** The deployment whose code gave it. */
  readonly emitter: Hash;
  /** Present only if the payer itself gave it. Otherwise it is only the emitter's word. */
  readonly payer?: Hash;
}

/** The purse `wallet` pays the amount, and `payer` the fuel. */
export interface Payment extends Omit<Call, "arguments" | "imports"> {
  readonly to: string | Purse;
  readonly amount: bigint;
  /** The token, if left out. */
  readonly asset?: Hash;
  /** Up to 140 bytes of UTF-8. Anyone can read it. */
  readonly reference: string;
}

/** A transfer with a reference, signed with the keys at hand. */
export function payment(network: Domain, order: Payment): Deployment {
  const { to, amount, asset = TOKEN, reference, ...call } = order;
  demand(fits(reference), `a reference has 1 to ${TEXT_BYTES_MAX} bytes of UTF-8`);
  const values = { to: address(to), amount, money: hex.decode(checkHash(asset)), reference };
  return Program.ofBlock(base64.decode(PAYMENT)).call(network, { ...call, arguments: values });
}

/** Any code can emit a reference, so this keeps only those that have payments to match. */
export function referencesOf(receipt: Receipt): Reference[] {
  const claimed = new Map<string, Reference[]>();
  for (const claim of receipt.events.flatMap(claimIn)) {
    const group = claim.payee + claim.asset + claim.emitter;
    const claims = claimed.get(group) ?? [];
    claimed.set(group, claims);
    claims.push(claim);
  }
  if (claimed.size === 0) return [];
  const payments = itemsOf(receipt).filter((it) => it.kind === "payment" && it.amount > 0n);
  return [...claimed.values()].flatMap((claims) => borneOut(claims, payments, receipt));
}

/** A deployment's own code speaks only for the money that it drew. */
function borneOut(claims: Reference[], all: Item[], receipt: Receipt): Reference[] {
  const [first] = claims;
  const payments = all.filter((it) => it.purse === first?.payee && it.asset === first.asset);
  const isOwn = first?.emitter === receipt.id && receipt.status !== "follow-up";
  const matching = payments.filter((it) => !isOwn || wasDrawn(it, receipt));
  if (sumOf(claims) > sumOf(matching)) return [];
  const payer = isOwn && payments.length === 1 ? matching[0]?.counterparty : undefined;
  return payer === undefined ? claims : claims.map((it) => ({ ...it, payer }));
}

function wasDrawn(payment: Item, receipt: Receipt): boolean {
  const { asset, counterparty, amount } = payment;
  const least = amount + putUpToRun(payment, receipt);
  const flow = asset === TOKEN ? receipt : receipt.assets.find((it) => it.asset === asset);
  return flow?.debits.some((it) => it.purse === counterparty && it.tokens >= least) ?? false;
}

/** The fuel and deposit in its payer's debit. A sponsor gives these, and vouches for nothing. */
function putUpToRun({ asset, counterparty }: Item, receipt: Receipt): bigint {
  const paidFuel =
    asset === TOKEN &&
    itemsOf(receipt).some((it) => it.kind === "fuel" && it.purse === counterparty);
  return paidFuel ? receipt.bound + receipt.surcharge.deposit + receipt.surcharge.fee : 0n;
}

function claimIn({ topic, data, emitter }: Event): Reference[] {
  if (!(emitter && data instanceof Object && "tuple" in data)) return [];
  const [tag, asset, amount, text] = data.tuple;
  return data.tuple.length === 4 &&
    tag === "reference" &&
    asset instanceof Uint8Array &&
    asset.length === HASH_BYTES &&
    typeof amount === "bigint" &&
    amount > 0n &&
    typeof text === "string" &&
    fits(text)
    ? [{ payee: topic, asset: toHex(asset), amount, text, emitter: emitter.deployment }]
    : [];
}

function fits(text: string): boolean {
  return text !== "" && new TextEncoder().encode(text).length <= TEXT_BYTES_MAX;
}

function sumOf(all: readonly { readonly amount: bigint }[]): bigint {
  return all.reduce((sum, { amount }) => sum + amount, 0n);
}
