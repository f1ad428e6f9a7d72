import { demand } from "./codec.js";
import type { Json } from "./json.js";

/** What a cursor means: a height, and an index among its receipts. */
export type Place = readonly [height: number, index: number];

/** That of a bare height, which is past all its receipts. */
const LAST = 2 ** 31 - 1;
/** No receipt is older. */
export const FIRST: Place = [1, 0];

export function parseCursor(cursor: string): Place {
  const [, height, index = LAST] = /^(\d{1,15})(?:\.(\d{1,10}))?$/.exec(cursor) ?? [];
  demand(height !== undefined && Number(index) <= LAST, `"${cursor}" is not a cursor`);
  return [Number(height), Number(index)];
}

export function formatCursor([height, index]: Place): string {
  return index === LAST ? String(height) : `${height}.${index}`;
}

/** Where a page of history starts, and which way it goes. */
export class Leg {
  readonly from: Place;

  /** @param cursor going back, it may be empty, to start with the newest */
  constructor(
    readonly cursor: string,
    readonly isForward: boolean,
  ) {
    this.from = cursor === "" && !isForward ? [Infinity, 0] : parseCursor(cursor);
  }

  /** Past every receipt. */
  get end(): Place {
    return [this.isForward ? Infinity : 0, 0];
  }

  /** The last place in a height, going this way. */
  endOf(height: number): Place {
    return [height, this.isForward ? LAST : 0];
  }

  /** The first height that has places past this one. */
  heightPast(place: Place): number {
    const step = this.isForward ? 1 : -1;
    return place[0] + (this.compare(place, this.endOf(place[0])) === 0 ? step : 0);
  }

  /** The far side of the first heights on this leg that a validator's status says it lacks. */
  endOfLack(status: Json): Place {
    const gaps = (status.find("gaps")?.list() ?? []).map(
      (gap) => [gap.get("fromHeight").nat(), gap.get("toHeight").nat()] as const,
    );
    return [[0, status.get("retainedFromHeight").nat() - 1] as const, ...gaps]
      .map(([low, high]) => this.endOf(this.isForward ? high : low))
      .filter((place) => this.isPast(place, this.from))
      .reduce((a, b) => (this.isPast(a, b) ? b : a), this.end);
  }

  /** Above 0 if the first is further on. */
  compare(a: Place, b: Place): number {
    return (this.isForward ? 1 : -1) * (a[0] === b[0] ? a[1] - b[1] : a[0] - b[0]);
  }

  isPast(a: Place, b: Place): boolean {
    return this.compare(a, b) > 0;
  }
}

/**
 * A receipt's index in its cut.
 *
 * @param turns whether each turn from the top of the cut's tree is to the right
 * @param count of the cut's receipts. The left half of a tree is always full, so a path that starts
 *   to the left needs none
 */
export function indexAt(turns: readonly boolean[], count = 2 ** turns.length): number {
  let [index, below] = [0, count];
  for (const isRight of turns) {
    const toTheLeft = 2 ** (31 - Math.clz32(below - 1));
    if (isRight) index += toTheLeft;
    below = isRight ? below - toTheLeft : toTheLeft;
  }
  return index;
}
