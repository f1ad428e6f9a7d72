import { demand } from "./codec.js";
import type { Committee } from "./committee.js";
import type { Read } from "./inquiry.js";
import { ApiError } from "./problem.js";
import { type Cut, FEW_HEIGHTS, HEIGHTS_MAX, verifyCuts } from "./proved-cuts.js";
import { sleep } from "./sleep.js";

const PAUSE_MS = 200;

/** Whole cuts above a height, from whoever proves them. See `Client.feed`. */
export async function* feed(
  afterHeight: number,
  committee: Committee,
  proved: (ask: Read<Cut[]>) => Promise<Cut[]>,
  onBehind: (problem: ApiError, cursor: string) => void,
  signal: AbortSignal,
): AsyncGenerator<Cut> {
  demand(Number.isSafeInteger(afterHeight) && afterHeight >= 0, `${afterHeight} is no height`);
  let [next, limit] = [afterHeight + 1, FEW_HEIGHTS];
  const isOver = () => signal.aborted;
  while (!isOver()) {
    const [first, count] = [next, limit];
    let cuts: Cut[] = [];
    try {
      cuts = await proved(async (peer, request, offTheClock) => {
        const bytes = await peer.fetch({ path: `/v1/cuts?from=${first}&limit=${count}` }, request);
        return offTheClock(() =>
          verifyCuts(bytes, committee, [first, count], request, (cut) => cut),
        );
      });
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
