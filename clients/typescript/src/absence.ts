import type { Hash } from "./codec.js";
import type { Window } from "./deployment.js";
import type { ReadCuts } from "./feed.js";
import { HEIGHTS_MAX } from "./proved-cuts.js";

/** About 20 MB. */
const IDS_MAX = 150_000;

/** What has a receipt in one cut. */
interface Ids {
  readonly timeMs: number;
  readonly ids: ReadonlySet<Hash>;
}

interface Read {
  readonly first: number;
  readonly cuts: Promise<Ids[]>;
}

/**
 * Proves on no one's word that a deployment never ran: no cut of its window has a receipt for it.
 * After a stall many expire together, so their proofs share what is read.
 */
export class Absence {
  readonly #known = new Map<number, Ids>();
  /** Those under way, by each height that they ask for. */
  readonly #reads = new Map<number, Read>();
  #weight = 0;

  constructor(private readonly read: ReadCuts) {}

  /** @param pastHeight any that is past the window */
  async isProved(id: Hash, window: Window, pastHeight: number, signal: AbortSignal) {
    const isBefore = ({ timeMs }: Ids) => timeMs < window.fromMs;
    let [low, high] = [1, pastHeight];
    while (high - low > 1 && !signal.aborted) {
      const middle = Math.floor((low + high) / 2);
      // One that cannot be had is taken to be pruned.
      const cuts = await this.#from(middle, 1).catch(() => []);
      [low, high] = cuts.every(isBefore) ? [middle, high] : [low, middle];
    }
    for (let next = low; !signal.aborted;) {
      for (const cut of await this.#from(next, HEIGHTS_MAX)) {
        const beginsTooLate = next === low && low > 1 && !isBefore(cut);
        if (beginsTooLate || cut.ids.has(id)) return false;
        if (cut.timeMs > window.untilMs) return true;
        next++;
      }
    }
    return false;
  }

  /** At least one cut. It asks for no height that is known, or is being read. */
  async #from(first: number, limit: number): Promise<Ids[]> {
    const known = heightsWhile(first, limit, (height) => this.#known.has(height));
    if (known.length > 0) return known.flatMap((height) => this.#known.get(height) ?? []);
    const read = this.#reads.get(first) ?? this.#start(first, limit);
    const cuts = await (read.first === first ? read.cuts : read.cuts.catch(() => []));
    const own = cuts.slice(first - read.first).slice(0, limit);
    return own.length > 0 ? own : this.#from(first, limit);
  }

  #start(first: number, limit: number): Read {
    const heights = heightsWhile(
      first,
      limit,
      (it) => !this.#known.has(it) && !this.#reads.has(it),
    );
    const cuts = this.read(first, heights.length)
      .then((page) =>
        page.map(({ height, timeMs, receipts }) =>
          this.#noted(height, { timeMs, ids: new Set(receipts.map(({ id }) => id)) }),
        ),
      )
      .finally(() => heights.forEach((height) => this.#reads.delete(height)));
    const read = { first, cuts };
    for (const height of heights) this.#reads.set(height, read);
    return read;
  }

  #noted(height: number, cut: Ids): Ids {
    this.#known.set(height, cut);
    this.#weight += 1 + cut.ids.size;
    for (const [oldest, { ids }] of this.#known) {
      if (this.#weight <= IDS_MAX) break;
      this.#known.delete(oldest);
      this.#weight -= 1 + ids.size;
    }
    return cut;
  }
}

function heightsWhile(first: number, limit: number, holds: (height: number) => boolean): number[] {
  const heights = [];
  for (let next = first; next < first + limit && holds(next); next++) heights.push(next);
  return heights;
}
