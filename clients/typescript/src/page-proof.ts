import { demand } from "./codec.js";
import { keyOf } from "./events.js";
import type { History, Pages } from "./history.js";
import { formatCursor, type Leg, parseCursor, type Place } from "./place.js";
import { HEIGHTS_MAX, type ProvedCuts } from "./proved-cuts.js";

const WHILE_MS_MIN = 1_000;
const WHILE_MS_MAX = 5_000;

/**
 * As much of a verified page as is proved to leave nothing out, by every receipt of its heights.
 * That is slow, so the page is cut short where the proof has got to after a while.
 *
 * @param spentMs on getting the page. The next may take as long, so the proof does too
 */
export async function provedPart(
  all: ProvedCuts,
  pages: Pages,
  leg: Leg,
  page: History,
  spentMs: number,
) {
  const key = keyOf(pages.subject);
  const shown = new Set(page.items.map(({ cursor }) => cursor));
  // An honest page ends with a receipt or a height. A liar's could move on by one index for ever.
  const end = parseCursor(page.cursor);
  const reach = shown.has(page.cursor) ? end : leg.endOf(end[0]);
  const isLeftOut = (place: Place) =>
    leg.isPast(place, leg.from) && !leg.isPast(place, reach) && !shown.has(formatCursor(place));
  const upTo = (last: Place, more: boolean): History => {
    const items = page.items.filter(({ cursor }) => !leg.isPast(parseCursor(cursor), last));
    return { ...page, items, cursor: formatCursor(last), more };
  };

  const endMs = performance.now() + Math.min(Math.max(spentMs, WHILE_MS_MIN), WHILE_MS_MAX);
  for (let [proved, heightsMax] = [leg.from, HEIGHTS_MAX]; ;) {
    const next = leg.heightPast(proved);
    const low = Math.max(1, leg.isForward ? next : reach[0]);
    const high = leg.isForward ? reach[0] : next;
    if (!leg.isPast(reach, proved) || low > high) return upTo(reach, page.more);
    const hasMoved = proved !== leg.from;
    if (hasMoved && performance.now() > endMs) return upTo(proved, true);
    const count = Math.min(heightsMax, all.heightsMaxAt(pages.peer), high - low + 1);
    const first = leg.isForward ? low : high - count + 1;
    const cuts = await all.from(pages, first, count).catch((thrown: unknown) => {
      if (!hasMoved) throw thrown;
    });
    if (cuts === undefined) return upTo(proved, true);
    demand(!cuts.some((cut) => cut.get(key)?.some(isLeftOut)), "the page leaves out a receipt");
    if (leg.isForward) {
      proved = leg.endOf(first + cuts.length - 1);
    } else if (cuts.length < count) {
      // Large cuts end an answer early, and going back it is its last heights that come next.
      heightsMax = Math.ceil(cuts.length / 2);
    } else {
      [proved, heightsMax] = [leg.endOf(first), 2 * count];
    }
  }
}
