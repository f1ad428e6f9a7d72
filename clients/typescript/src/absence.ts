import type { Hash } from "./codec.js";
import type { Window } from "./deployment.js";
import type { ReadCuts } from "./feed.js";
import { type Cut, HEIGHTS_MAX } from "./proved-cuts.js";

/**
 * Proves on no one's word that a deployment never ran: no cut of its window has a receipt for it.
 *
 * @param pastHeight any that is past the window
 */
export async function isAbsent(id: Hash, window: Window, pastHeight: number, read: ReadCuts) {
  const isBefore = ({ timeMs }: Cut) => timeMs < window.fromMs;
  let [low, high] = [1, pastHeight];
  while (high - low > 1) {
    const middle = Math.floor((low + high) / 2);
    // One that cannot be had is taken to be pruned.
    const cuts = await read(middle, 1).catch(() => []);
    [low, high] = cuts.every(isBefore) ? [middle, high] : [low, middle];
  }
  for (let next = low; ;) {
    for (const cut of await read(next, HEIGHTS_MAX)) {
      const beginsTooLate = cut.height === low && low > 1 && !isBefore(cut);
      if (beginsTooLate || cut.receipts.some((receipt) => receipt.id === id)) return false;
      if (cut.timeMs > window.untilMs) return true;
      next++;
    }
  }
}
