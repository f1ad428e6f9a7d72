// What a receipt's sums were for. The Java classes MovementNotes, Legs and Item give the rules, and
// vectors/items.txt holds this to them.
import { base64nopad } from "@scure/base";
import { Decoder, demand, type Hash } from "./codec.js";
import type { Amount, Receipt } from "./receipt.js";

/** What stands for the network's own token where an asset is asked for. */
export const TOKEN: Hash = "00".repeat(32);

/** What one receipt did to the balances and the supply of an asset. */
export interface AssetFlow {
  readonly asset: Hash;
  readonly debits: readonly Amount[];
  readonly credits: readonly Amount[];
  readonly minted: bigint;
  readonly burnt: bigint;
}

/** One line of a purse's books. Fuel and deposit that came back unused are in none. */
export interface Item {
  readonly purse: Hash;
  readonly asset: Hash;
  /**
   * A positive `payment` is always another's money that has reached the balance. A `rehome` only
   * named a stack's home, and the program may take that away. `prepaid` is fuel for later steps.
   * A `hold` went into a contract, which keeps it for this purse, and a `release` came out of one.
   * Only receipts from before rules 6 have what is `unitemised`.
   */
  readonly kind: Leg["kind"] | "hold" | "release" | "unitemised";
  /** What it adds to the balance, or takes if it is negative. */
  readonly amount: bigint;
  /** Of a payment or a rehome: whose money it was, or whose it became. */
  readonly counterparty?: Hash;
}

const LEG_KINDS = ["fuel", "deposit", "mint", "payment", "burn", "rehome", "prepaid"] as const;

/** A `deposit` is one that came home. A negative amount goes the other way. */
export interface Leg {
  readonly kind: (typeof LEG_KINDS)[number];
  readonly asset: Hash;
  readonly purse: Hash;
  readonly payee?: Hash;
  readonly amount: bigint;
}

type Sums = Pick<AssetFlow, "debits" | "credits">;

export function decodeAmount(from: Decoder): Amount {
  return { purse: from.hash(), tokens: from.tokens() };
}

/** Reads the joined text of a receipt's `moves` notes. */
export function decodeMoves(text: string, tokens: Sums): { assets: AssetFlow[]; legs: Leg[] } {
  return Decoder.whole(base64nopad.decode(text), (from) => {
    const assets = from.list(
      () => ({
        asset: from.hash(),
        debits: from.list(decodeAmount, Infinity),
        credits: from.list(decodeAmount, Infinity),
        minted: from.tokens(),
        burnt: from.tokens(),
      }),
      Infinity,
    );
    const ids = [TOKEN, ...assets.map(({ asset }) => asset)];
    const purses = [...new Set([tokens, ...assets].flatMap((sums) => [...changesIn(sums).keys()]))];
    const at = (all: Hash[], index: number) => {
      demand(index < all.length, "a leg names what its receipt lacks");
      return all[index] ?? from.hash();
    };
    const readLeg = (): Leg => {
      const kind = from.tag(LEG_KINDS);
      const [asset, purse] = [at(ids, from.nat()), at(purses, from.nat() - 1)];
      const hasPayee = kind === "payment" || kind === "rehome";
      const payee = hasPayee && { payee: at(purses, from.nat() - 1) };
      return { kind, asset, purse, ...payee, amount: from.signed() };
    };
    return { assets, legs: from.list(readLeg, Infinity) };
  });
}

/** The items of a purse and an asset add up to exactly the receipt's change in that balance. */
export function itemsOf(receipt: Receipt): Item[] {
  const payer = receipt.status === "follow-up" ? undefined : receipt.debits[0]?.purse;
  if (payer !== undefined && receipt.status === "refused")
    return [{ purse: payer, asset: TOKEN, kind: "deposit", amount: -receipt.charge.held }];
  const legs = receipt.legs ?? impliedBy(receipt, payer);
  const flows = [{ asset: TOKEN, debits: receipt.debits, credits: receipt.credits }];
  return [...flows, ...receipt.assets].flatMap(({ asset, ...sums }) => {
    const pages = new Map<Hash | undefined, Page>();
    for (const [purse, change] of changesIn(sums)) pages.set(purse, new Page(purse, asset, change));
    const paying = asset === TOKEN ? pages.get(payer) : undefined;
    if (legs === undefined) paying?.add("fuel", -receipt.charge.spent);
    else if (paying) paying.deposit = -receipt.surcharge.deposit;
    for (const { kind, purse, payee, amount } of legs?.filter((leg) => leg.asset === asset) ?? []) {
      const own = pages.get(purse);
      if (kind !== "deposit") own?.add(kind, kind === "mint" ? amount : -amount, payee);
      else if (own) own.deposit += amount;
      pages.get(payee)?.add(kind, amount, purse);
    }
    return [...pages.values()].flatMap((page) => page.close(legs !== undefined));
  });
}

function changesIn({ debits, credits }: Sums): Map<Hash, bigint> {
  const changes = new Map<Hash, bigint>();
  for (const { purse, tokens } of debits) changes.set(purse, (changes.get(purse) ?? 0n) - tokens);
  for (const { purse, tokens } of credits) changes.set(purse, (changes.get(purse) ?? 0n) + tokens);
  return changes;
}

/** If nothing is left held, and one purse has paid all that the others have gained. */
function impliedBy(receipt: Receipt, payer: Hash | undefined): Leg[] | undefined {
  const { spent, held, paid } = receipt.charge;
  if (payer === undefined || held > 0n) return undefined;
  const changes = changesIn(receipt);
  const gains = [...changes.set(payer, (changes.get(payer) ?? 0n) + spent)];
  const givers = gains.filter(([, gain]) => gain < 0n);
  const gainers = gains.filter(([, gain]) => gain > 0n).sort(([a], [b]) => (a < b ? -1 : 1));
  const [purse, loss] = givers[0] ?? [payer, 0n];
  const gained = gainers.reduce((sum, [, gain]) => sum + gain, 0n);
  if (givers.length > 1 || -loss !== gained || gained !== paid) return undefined;
  return [
    { kind: "fuel", asset: TOKEN, purse: payer, amount: spent },
    { kind: "deposit", asset: TOKEN, purse: payer, amount: receipt.surcharge.deposit },
    ...gainers.map(([payee, amount]): Leg => ({
      kind: "payment",
      asset: TOKEN,
      purse,
      payee,
      amount,
    })),
  ];
}

/** The items of one balance. */
class Page {
  readonly #items: Item[] = [];
  deposit = 0n;

  constructor(
    private readonly purse: Hash,
    private readonly asset: Hash,
    private readonly change: bigint,
  ) {}

  add(kind: Item["kind"], amount: bigint, counterparty?: Hash): void {
    if (amount === 0n) return;
    const item = { purse: this.purse, asset: this.asset, kind, amount };
    this.#items.push(counterparty === undefined ? item : { ...item, counterparty });
  }

  close(hasLegs: boolean): Item[] {
    this.add("deposit", this.deposit);
    const unexplained = this.change - sumOf(this.#items);
    const rest = unexplained < 0n ? "hold" : "release";
    this.add(hasLegs ? rest : "unitemised", unexplained);
    return this.#items;
  }
}

function sumOf(items: readonly Item[]): bigint {
  return items.reduce((sum, { amount }) => sum + amount, 0n);
}
