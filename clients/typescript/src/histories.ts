import { pathOf, type Subject } from "./events.js";
import type { Timing } from "./failover.js";
import { type History, Pages } from "./history.js";
import { inquire, type Read } from "./inquiry.js";
import { Lack, PageTally } from "./page-tally.js";
import { formatCursor, Leg, type Place } from "./place.js";
import { demandCurrentOrPast, type Present } from "./present.js";
import { ApiError } from "./problem.js";
import type { Roster } from "./roster.js";

const NEWS_ITEMS_MAX = 50;
const OLDEST_KEPT = "0.0";

interface Asking {
  readonly waitMs?: number;
  readonly signal?: AbortSignal;
  /** Is given the places at which those who have pruned the page have receipts again. */
  readonly lacks?: Place[];
}

/** Reads a subject's receipts from several validators, so that no one of them can hide any. */
export class Histories {
  constructor(
    private readonly roster: Roster,
    private readonly present: Present,
    private readonly timing: Timing,
  ) {}

  /** Where one validator's history ends, an archive's goes on. */
  async before(subject: Subject, cursor: string, limit: number): Promise<History> {
    const page = await this.#page(subject, new Leg(cursor, false), Math.max(1, limit));
    if (page.more || page.retainedFromHeight <= 1) return page;
    try {
      const older = await this.#page(subject, new Leg(page.cursor, false), 1);
      const { items, more, retainedFromHeight } = older;
      return { ...page, more: more || items.length > 0, retainedFromHeight };
    } catch (thrown) {
      const isEnd = thrown instanceof ApiError && thrown.needsArchive && thrown.reason !== "gap";
      return { ...page, more: !isEnd };
    }
  }

  /** The receipts that follow, oldest first. If there are none yet, it waits for one. */
  async after(subject: Subject, leg: Leg, waitMs: number, signal: AbortSignal): Promise<History> {
    const read = (cursor: string, lacks?: Place[]) =>
      this.#page(subject, new Leg(cursor, true), NEWS_ITEMS_MAX, { waitMs, signal, lacks });
    if (formatCursor(leg.from) !== OLDEST_KEPT) return read(leg.cursor);
    // Each validator has its own oldest. One may name a place that it does not keep, so each is tried.
    const lacks: Place[] = [];
    let page = read("0", lacks);
    await page.catch(() => undefined);
    for (const start of new Set(lacks.filter(([height]) => height < Infinity).map(formatCursor))) {
      page = page.catch((thrown: unknown) => {
        if (!(thrown instanceof ApiError && thrown.needsArchive)) throw thrown;
        return read(start);
      });
    }
    return page;
  }

  async #page(
    subject: Subject,
    leg: Leg,
    limit: number,
    { waitMs = 0, signal, lacks }: Asking = {},
  ) {
    // A subject that is no address is the caller's mistake, and no validator's.
    pathOf(subject);
    const pastHeight = leg.isForward ? Infinity : leg.from[0];
    if (pastHeight === Infinity) await this.present.recent(signal);
    const endMs = performance.now() + waitMs;
    const ask: Read<History> = async (peer, request) => {
      await demandCurrentOrPast(pastHeight, peer, request);
      const leftMs = Math.max(0, Math.floor(endMs - performance.now()));
      const pages = new Pages(subject, this.roster.committee, peer, request);
      return pages.placed(leg, `limit=${limit}&waitMs=${leftMs}`).catch(async (thrown: unknown) => {
        if (!(thrown instanceof ApiError && thrown.needsArchive)) throw thrown;
        const end = peer.status(request).then((status) => leg.endOfLack(status));
        throw new Lack(thrown, await end.catch(() => leg.end));
      });
    };
    const tally = new PageTally(leg, this.roster.fewWitnesses, limit);
    return inquire({ ask, tally, waitMs, signal }, this.roster, this.timing).finally(() =>
      lacks?.push(...tally.endsOfLack),
    );
  }
}
