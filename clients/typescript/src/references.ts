// Texts that come with payments. The Java class Reference gives the rules.
import { base64, hex } from "@scure/base";
import { checkHash, demand, type Hash, HASH_BYTES, hashOf, toHex } from "./codec.js";
import { address } from "./data.js";
import type { Deployment } from "./deployment.js";
import { type Item, itemsOf, TOKEN } from "./items.js";
import type { Domain } from "./network.js";
import { type Call, Program } from "./program.js";
import type { Purse } from "./purse.js";
import type { Event, Receipt } from "./receipt.js";
import { hasEarlier } from "./run.js";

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
  /** Present only if the receipt shows that the purse that paid signed it. Otherwise it is only the emitter's word. */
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

/** The program of every {@link payment}, for a co-signer's `checked`. */
export function paymentProgram(): Program {
  return Program.ofBlock(base64.decode(PAYMENT));
}

/** A transfer with a reference, signed with the keys at hand. */
export function payment(network: Domain, order: Payment): Deployment {
  const { to, amount, asset = TOKEN, reference, ...call } = order;
  demand(fits(reference), `a reference has 1 to ${TEXT_BYTES_MAX} bytes of UTF-8`);
  const values = { to: address(to), amount, money: hex.decode(checkHash(asset)), reference };
  return paymentProgram().call(network, { ...call, arguments: values });
}

/** Any code can emit a reference, so this keeps only those that have payments to match. */
export function referencesOf(receipt: Receipt): Reference[] {
  const claimed = groupBy(
    receipt.events.flatMap(claimIn),
    ({ reference }) => reference.payee + reference.asset + reference.emitter,
  );
  if (claimed.size === 0) return [];
  const items = itemsOf(receipt);
  const payments = groupBy(
    items.filter((it) => it.kind === "payment" && it.amount > 0n),
    (it) => it.purse + it.asset,
  );
  const drawn = drawnIn(receipt, items);
  return [...claimed.values()].flatMap((claims) => {
    const [{ reference, signer }] = claims;
    const references = claims.map((it) => it.reference);
    const paid: Item[] = payments.get(reference.payee + reference.asset) ?? [];
    // A deployment's own code speaks only for money that left a balance in its receipt.
    const isOwn = reference.emitter === receipt.id && receipt.status !== "follow-up";
    const matching = paid.filter(
      (it) => !isOwn || (drawn.get(`${it.counterparty}${it.asset}`) ?? 0n) >= it.amount,
    );
    if (sumOf(references) > sumOf(matching)) return [];
    const payer = isOwn && paid.length === 1 ? matching[0]?.counterparty : undefined;
    return payer !== undefined && hasSigned(payer, signer, receipt)
      ? references.map((it) => ({ ...it, payer }))
      : references;
  });
}

/** A debit alone does not show it: anyone can have a service collect, or an estate paid out. */
function hasSigned(purse: Hash, firstSigner: Hash, receipt: Receipt): boolean {
  return (
    purse === firstSigner ||
    (!hasEarlier(receipt) && purse === receipt.debits[0]?.purse) ||
    receipt.program === hashOf(base64.decode(PAYMENT))
  );
}

/** Each debit, less the fuel and deposit. A sponsor gives those, and vouches for nothing. */
function drawnIn(receipt: Receipt, items: readonly Item[]): Map<string, bigint> {
  const putUp = receipt.bound + receipt.surcharge.deposit + receipt.surcharge.fee;
  const fuelled = new Set(items.filter((it) => it.kind === "fuel").map((it) => it.purse));
  const drawn = new Map<string, bigint>();
  for (const { asset, debits } of [{ asset: TOKEN, debits: receipt.debits }, ...receipt.assets])
    for (const { purse, tokens } of debits) {
      const net = asset === TOKEN && fuelled.has(purse) ? tokens - putUp : tokens;
      if (net > (drawn.get(purse + asset) ?? 0n)) drawn.set(purse + asset, net);
    }
  return drawn;
}

function groupBy<T>(all: readonly T[], keyOf: (it: T) => string): Map<string, [T, ...T[]]> {
  const groups = new Map<string, [T, ...T[]]>();
  for (const it of all) {
    const group = groups.get(keyOf(it));
    if (group) group.push(it);
    else groups.set(keyOf(it), [it]);
  }
  return groups;
}

function claimIn({ topic, data, emitter }: Event): { reference: Reference; signer: Hash }[] {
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
    ? [
        {
          reference: {
            payee: topic,
            asset: toHex(asset),
            amount,
            text,
            emitter: emitter.deployment,
          },
          signer: emitter.signer,
        },
      ]
    : [];
}

function fits(text: string): boolean {
  return text !== "" && new TextEncoder().encode(text).length <= TEXT_BYTES_MAX;
}

function sumOf(all: readonly { readonly amount: bigint }[]): bigint {
  return all.reduce((sum, { amount }) => sum + amount, 0n);
}
