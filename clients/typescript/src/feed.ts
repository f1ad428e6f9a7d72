import { demand } from "./codec.js";
import type { Timing } from "./failover.js";
import { inquire, type Read } from "./inquiry.js";
import { ApiError } from "./problem.js";
import {
  type Cut,
  FEW_HEIGHTS,
  type Heights,
  HEIGHTS_MAX,
  type ProvedCut,
  rulesOfFed,
  verifyCuts,
} from "./proved-cuts.js";
import type { Roster } from "./roster.js";
import { sleep } from "./sleep.js";

const PAUSE_MS = 200;

/** At least one whole cut, and at most `limit`. */
export type ReadCuts = (first: number, limit: number) => Promise<Cut[]>;

export function cutReader(roster: Roster, timing: Timing, signal: AbortSignal): ReadCuts {
  return async (...heights) =>
    (await readCuts(roster, timing, heights, signal)).map(({ cut, rules }) => {
      for (const receipt of cut.receipts) rulesOfFed.set(receipt, rules);
      return cut;
    });
}

export function readCuts(roster: Roster, timing: Timing, heights: Heights, signal: AbortSignal) {
  const [first, limit] = heights;
  const ask: Read<ProvedCut[]> = async (peer, request, offTheClock) => {
    const bytes = await peer.fetch({ path: `/v1/cuts?from=${first}&limit=${limit}` }, request);
    return offTheClock(() => verifyCuts(bytes, roster.committee, heights, request, (it) => it));
  };
  return inquire({ ask, isProved: true, awaitsEveryone: true, signal }, roster, timing);
}

/** Whole cuts above a height, from whoever proves them. See `Client.feed`. */
export async function* feed(
  afterHeight: number,
  read: ReadCuts,
  onBehind: (problem: ApiError, cursor: string) => void,
  signal: AbortSignal,
): AsyncGenerator<Cut> {
  demand(Number.isSafeInteger(afterHeight) && afterHeight >= 0, `${afterHeight} is no height`);
  let [next, limit] = [afterHeight + 1, FEW_HEIGHTS];
  const isOver = () => signal.aborted;
  while (!isOver()) {
    let cuts: Cut[] = [];
    try {
      cuts = await read(next, limit);
      limit = Math.min(HEIGHTS_MAX, Math.max(limit, 2 * cuts.length));
    } catch (thrown) {
      if (isOver()) return;
      if (!(thrown instanceof ApiError) || thrown.needsArchive) throw thrown;
      if (thrown.code !== "behind") {
        onBehind(thrown, String(next - 1));
        limit = 1;
      }
      await sleep(PAUSE_MS, signal);
    }
    for (const cut of cuts) if (!isOver()) yield cut;
    next += cuts.length;
  }
}
