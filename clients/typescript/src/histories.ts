import { pathOf, type Subject } from "./events.js";
import type { Timing } from "./failover.js";
import { type History, Pages } from "./history.js";
import { inquire, type Read } from "./inquiry.js";
import { PageTally } from "./page-tally.js";
import { Leg } from "./place.js";
import { demandCurrentOrPast, type Present } from "./present.js";
import { ApiError } from "./problem.js";
import type { Roster } from "./roster.js";

const NEWS_ITEMS_MAX = 50;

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
  after(subject: Subject, leg: Leg, waitMs: number, signal: AbortSignal): Promise<History> {
    return this.#page(subject, leg, NEWS_ITEMS_MAX, waitMs, signal);
  }

  async #page(subject: Subject, leg: Leg, limit: number, waitMs = 0, signal?: AbortSignal) {
    // A subject that is no address is the caller's mistake, and no validator's.
    pathOf(subject);
    const pastHeight = leg.isForward ? Infinity : leg.from[0];
    if (pastHeight === Infinity) await this.present.recent(signal);
    const endMs = performance.now() + waitMs;
    const ask: Read<History> = async (peer, request) => {
      await demandCurrentOrPast(pastHeight, peer, request);
      const leftMs = Math.max(0, Math.floor(endMs - performance.now()));
      const pages = new Pages(subject, this.roster.committee, peer, request);
      return pages.placed(leg, `limit=${limit}&waitMs=${leftMs}`);
    };
    const tally = new PageTally(leg, this.roster.fewWitnesses, limit);
    return inquire({ ask, tally, waitMs, signal }, this.roster, this.timing);
  }
}
