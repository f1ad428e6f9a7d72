import { pathOf, type Subject } from "./events.js";
import type { Timing } from "./failover.js";
import { type History, Pages } from "./history.js";
import { inquire, type Read } from "./inquiry.js";
import { provedPart } from "./page-proof.js";
import { Lack, PageTally } from "./page-tally.js";
import type { Peer } from "./peer.js";
import { FIRST, formatCursor, Leg, parseCursor } from "./place.js";
import type { Present } from "./present.js";
import { ApiError } from "./problem.js";
import { ProvedCuts } from "./proved-cuts.js";
import type { Roster } from "./roster.js";
import { demandCurrentOrPast, isStalePast } from "./staleness.js";

const NEWS_ITEMS_MAX = 50;
const OLDEST_KEPT = "0.0";

/** Reads a subject's receipts from several validators, so that no one of them can hide any. */
export class Histories {
  /** Up to here, followers have had to read proofs. A wait for news would come before each. */
  #provedHeight = -1;
  readonly #cuts = new ProvedCuts();

  constructor(
    private readonly roster: Roster,
    private readonly present: Present,
    private readonly timing: Timing,
  ) {}

  /** Where one validator's history ends, an archive's goes on. */
  async before(subject: Subject, cursor: string, limit: number): Promise<History> {
    const page = await this.#back(subject, cursor, Math.max(1, limit));
    if (page.more || isAtGenesis(page)) return page;
    try {
      const older = await this.#back(subject, page.cursor, 1);
      // It may only have led to another validator's end, past which a third goes on.
      const endsHigherUp = !isAtGenesis(older) && older.cursor !== page.cursor;
      const more = older.more || older.items.length > 0 || endsHigherUp;
      return { ...page, more, retainedFromHeight: older.retainedFromHeight };
    } catch (thrown) {
      return { ...page, more: !isPruned(thrown) || thrown.reason === "gap" };
    }
  }

  /** The receipts that follow, oldest first. If there are none yet, it waits for one. */
  async after(subject: Subject, leg: Leg, waitMs: number, signal: AbortSignal): Promise<History> {
    const from = (cursor: string) => this.#tally(new Leg(cursor, true), NEWS_ITEMS_MAX);
    const read = (tally: PageTally) =>
      this.#read(subject, tally, tally.leg.from[0] <= this.#provedHeight ? 0 : waitMs, signal);
    if (formatCursor(leg.from) !== OLDEST_KEPT) return read(from(leg.cursor));
    // Each validator has its own oldest. One may name a place that it does not keep, so each is tried.
    const fromGenesis = from("0");
    let page = read(fromGenesis);
    await page.catch(() => undefined);
    const starts = fromGenesis.endsOfLack.filter(([height]) => height < Infinity);
    for (const start of new Set(starts.map(formatCursor))) {
      page = page.catch((thrown: unknown) => {
        if (!isPruned(thrown)) throw thrown;
        return read(from(start));
      });
    }
    return page;
  }

  /**
   * Each validator's newest page begins at its own height. If they differ, no honest one may have
   * searched just below the newest receipt, so all are asked again from there.
   */
  async #back(subject: Subject, cursor: string, limit: number): Promise<History> {
    const tally = this.#tally(new Leg(cursor, false), limit);
    const page = await this.#read(subject, tally);
    const [top] = page.items;
    if (cursor !== "" || top === undefined || tally.allBeginWith(top)) return page;
    const [height, index] = parseCursor(top.cursor);
    return this.#back(subject, formatCursor([height, index + 1]), limit);
  }

  #tally(leg: Leg, limit: number): PageTally {
    return new PageTally(leg, this.roster.sample(), limit);
  }

  async #read(
    subject: Subject,
    tally: PageTally,
    waitMs = 0,
    signal?: AbortSignal,
  ): Promise<History> {
    // A subject that is no address is the caller's mistake, and no validator's.
    pathOf(subject);
    const { leg, limit } = tally;
    const pastHeight = leg.isForward ? Infinity : leg.from[0];
    if (pastHeight === Infinity) await this.present.recent(signal);
    const startMs = performance.now();
    const spentMs = () => performance.now() - startMs;
    const leftMs = () => Math.max(0, Math.floor(waitMs - spentMs()));
    const shown = new Map<Peer, History>();
    const asking =
      (mustProve: boolean): Read<History> =>
      async (peer, request, offTheClock) => {
        // One that is not current may be the only archive, but its page must not seem the last.
        const isOld = leg.isForward && (await isStalePast(leg.from[0], peer, request));
        if (!isOld) await demandCurrentOrPast(pastHeight, peer, request);
        const pages = new Pages(subject, this.roster.committee, peer, request, offTheClock);
        const earlier = shown.get(peer);
        shown.delete(peer);
        const read = async () => {
          const page =
            earlier ?? (await pages.placed(leg, limit, isOld || mustProve ? 0 : leftMs()));
          if (mustProve) return provedPart(this.#cuts, pages, leg, page, spentMs());
          shown.set(peer, page);
          return page;
        };
        const page = await read().catch(async (thrown: unknown) => {
          if (!isPruned(thrown)) throw thrown;
          throw new Lack(thrown, leg.endOfLack(await peer.status(request)));
        });
        return { ...page, more: page.more || isOld };
      };
    const { roster, timing } = this;
    const how = { awaitsEveryone: leg.isForward, signal };
    const page = await inquire({ ...how, ask: asking(false), tally, waitMs }, roster, timing);
    if (!tally.needsProof) return page;
    const proof = { ...how, ask: asking(true), tally: tally.ofProvedPages() };
    const proved = await inquire(proof, roster, timing);
    if (leg.isForward && proved.more) {
      this.#provedHeight = Math.max(this.#provedHeight, parseCursor(proved.cursor)[0]);
    }
    return proved;
  }
}

function isAtGenesis({ cursor }: History): boolean {
  return !new Leg(cursor, false).isPast(FIRST, parseCursor(cursor));
}

function isPruned(thrown: unknown): thrown is ApiError {
  return thrown instanceof ApiError && thrown.needsArchive;
}
