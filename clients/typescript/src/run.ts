import type { Hash } from "./codec.js";
import type { Certified } from "./proofs.js";
import type { Amount, Event, Receipt } from "./receipt.js";

/** Every receipt of one run, oldest first, and what they add up to. */
export interface Run {
  readonly receipts: readonly Certified<Receipt>[];
  readonly debits: readonly Amount[];
  /** Each purse once. */
  readonly credits: readonly Amount[];
  readonly events: readonly Event[];
  readonly output: readonly string[];
}

/** Whether its run began in an earlier cut, so that it has only part of the run's movements. */
export function hasEarlier(receipt: Receipt): boolean {
  if (receipt.status === "refused" || receipt.status === "follow-up") return false;
  if (receipt.previousHeight !== undefined) return true;
  // Under rules 3 only the lack of debits tells. A service's message has none either, but is typed.
  return !receipt.isTyped && receipt.bound > 0 && receipt.debits.length === 0;
}

/** A receipt names the height of the one before, except under rules 3, and adds to its steps. */
export function follows(receipt: Receipt, earlier: Receipt): boolean {
  const { previousHeight } = receipt;
  return (
    hasEarlier(receipt) &&
    earlier.id === receipt.id &&
    earlier.status === "running" &&
    (previousHeight === undefined
      ? earlier.height < receipt.height
      : earlier.height === previousHeight) &&
    earlier.reductions + receipt.burnt === receipt.reductions
  );
}

export function runOf(receipts: readonly Certified<Receipt>[]): Run {
  const sums = new Map<Hash, bigint>();
  for (const { purse, tokens } of receipts.flatMap(({ credits }) => credits)) {
    sums.set(purse, (sums.get(purse) ?? 0n) + tokens);
  }
  return {
    receipts,
    debits: receipts.flatMap(({ debits }) => debits),
    credits: [...sums].map(([purse, tokens]) => ({ purse, tokens })),
    events: receipts.flatMap(({ events }) => events),
    output: receipts.flatMap(({ output }) => output),
  };
}
