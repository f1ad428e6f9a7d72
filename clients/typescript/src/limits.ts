// What a limited key may do. See docs/accounts.md.
import { type Decoder, demand, Encoder, type Hash } from "./codec.js";
import type { OwnerKey } from "./owners.js";

const ALLOWANCES_MAX = 8;
const ENTRIES_MAX = 64;

/** What is not listed is not allowed. */
export interface KeyLimits {
  /** The last cut time at which it signs. */
  readonly untilMs: number;
  /** Allowances start again at each multiple of this, in cut time since 1970. */
  readonly periodMs: number;
  /** That of `TOKEN` covers fuel and deposits too. */
  readonly allowances: readonly { readonly asset: Hash; readonly amount: bigint }[];
  readonly payees: readonly Hash[] | "any";
  /** `service` is the id of the deployment that published it: an import's `pin`. */
  readonly methods: readonly { readonly service: Hash; readonly name: string }[];
}

export type LimitedKey = OwnerKey & KeyLimits;

export function decodeLimitedKey(from: Decoder): LimitedKey {
  const start = {
    key: from.hash(),
    serial: from.roughNat(),
    untilMs: from.nat(),
    periodMs: from.nat(),
  };
  const allowances = from.list(
    () => ({ asset: from.hash(), amount: from.tokens() }),
    ALLOWANCES_MAX,
  );
  const [paysAnyone, payees] = [from.bool(), from.list(() => from.hash(), ENTRIES_MAX)];
  const methods = from.list(() => ({ service: from.hash(), name: from.text() }), ENTRIES_MAX);
  return { ...start, allowances, payees: paysAnyone ? "any" : payees, methods };
}

export function encodeLimitedKey(it: LimitedKey, out: Encoder): Encoder {
  const payees = it.payees === "any" ? [] : it.payees;
  demand(
    it.allowances.length <= ALLOWANCES_MAX &&
      Math.max(payees.length, it.methods.length) <= ENTRIES_MAX,
    `a limited key has at most ${ALLOWANCES_MAX} allowances, and ${ENTRIES_MAX} payees and methods each`,
  );
  return out
    .hash(it.key)
    .nat(it.serial)
    .nat(it.untilMs)
    .nat(it.periodMs)
    .list(it.allowances, ({ asset, amount }) => out.hash(asset).tokens(amount))
    .bool(it.payees === "any")
    .list(payees, (payee) => out.hash(payee))
    .list(it.methods, ({ service, name }) => out.hash(service).text(name));
}

/** Names one allowance in its account's record. */
export function meterOf(account: Hash, { key, serial }: OwnerKey, asset: Hash): Hash {
  return new Encoder().text("allowance").hash(account).hash(key).nat(serial).hash(asset).digest();
}
