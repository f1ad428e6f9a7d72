import { Bell, type Stream } from "./bell.js";
import { BusySubjects } from "./busy-subjects.js";
import { type News, pathOf, type Subject } from "./events.js";
import type { Timing } from "./failover.js";
import type { Histories } from "./histories.js";
import type { History } from "./history.js";
import { inquire, type Read } from "./inquiry.js";
import { Leg } from "./place.js";
import { platform } from "./platform.js";
import { ApiError } from "./problem.js";
import type { Roster } from "./roster.js";
import { Seats } from "./seats.js";
import { sleep } from "./sleep.js";

/**
 * Of each kind of request that followers make. See journal/pages-from-several.md. In a browser they
 * leave half of the connections to calls and reads, and no bell takes one.
 */
export const SEATS = platform.hasFewConnections ? 3 : 128;
const WAIT_MS_MAX = 10_000;
/** While followers wait for a seat, a poll is this many times shorter. */
const HASTE = platform.hasFewConnections ? 20 : 4;
const PAUSE_MS = 1_000;

export interface Following extends Timing {
  /** A validator that a stream has not heard from for this long is left. */
  readonly streamSilenceMs: number;
  /**
   * Hears that a stream has found too few current validators for `patienceMs`, so that receipts
   * past its cursor may be late. The stream goes on trying, unless this throws.
   */
  readonly onBehind: (problem: ApiError, cursor: string) => void;
}

/**
 * Follows any number of subjects with a bounded number of requests. Every receipt comes from a page
 * of several validators. Followers take turns to poll for one, and those who wait for their turn
 * listen to a {@link Bell}. So a validator that lies there can delay a receipt by one round of turns.
 */
export class Followers {
  readonly #polls = new Seats(SEATS);
  readonly #afterRings = new Seats(SEATS);
  readonly #openings = new Seats(SEATS);
  /** How to warn each follower that has no seat. */
  readonly #unseated = new Set<(problem: ApiError) => void>();
  readonly #busy: BusySubjects;
  #warnedMs = -Infinity;

  constructor(
    private readonly histories: Histories,
    private readonly roster: Roster,
    private readonly options: Following,
  ) {
    this.#busy = new BusySubjects(roster, options);
  }

  /** Ends on the signal. Throws `pruned` once all that answer, and over a third, lack what follows. */
  async *follow(subject: Subject, start: Leg, signal: AbortSignal): AsyncGenerator<News> {
    const path = pathOf(subject);
    const stop = new AbortController();
    const end = () => stop.abort();
    const open = (cursor: () => string) => this.#open(path, cursor, stop.signal);
    const bell = new Bell(start, open, this.options.streamSilenceMs, stop.signal);
    let leg = start;
    let page: History | undefined;
    const warn = (problem: ApiError) => {
      try {
        this.options.onBehind(problem, leg.cursor);
      } catch (thrown) {
        stop.abort(thrown);
      }
    };
    signal.addEventListener("abort", end);
    try {
      while (!signal.aborted) {
        stop.signal.throwIfAborted();
        const seats = await this.#seat(bell, warn, stop.signal);
        if (seats === undefined) continue;
        page = await this.#busy
          .after(subject, leg, page, stop.signal)
          .then((cuts) => cuts ?? this.histories.after(subject, leg, this.#waitMs, stop.signal))
          .finally(() => seats.leave())
          .catch((thrown: unknown) => this.#onSetback(thrown, warn, stop.signal));
        if (page === undefined) continue;
        leg = new Leg(page.cursor, true);
        bell.onPage(page, leg, seats === this.#afterRings);
        yield* page.items;
      }
    } finally {
      signal.removeEventListener("abort", end);
      end();
    }
  }

  get #waitMs(): number {
    const waitMs = Math.min(WAIT_MS_MAX, Math.floor(this.options.streamSilenceMs / 2));
    return this.#unseated.size > 0 ? waitMs / HASTE : waitMs;
  }

  /** Where the follower has got a seat, unless it has stopped. */
  async #seat(bell: Bell, warn: (problem: ApiError) => void, stop: AbortSignal) {
    if (this.#polls.isFull && !platform.hasFewConnections) bell.listen();
    this.#unseated.add(warn);
    try {
      if (await this.#polls.take(bell.ring)) return this.#polls;
      return (await this.#afterRings.take(stop)) ? this.#afterRings : undefined;
    } finally {
      this.#unseated.delete(warn);
    }
  }

  async #open(path: string, cursor: () => string, stop: AbortSignal): Promise<Stream> {
    const ask: Read<Stream> = async (peer, request) => {
      const connection = new AbortController();
      request.addEventListener("abort", () => connection.abort());
      const events = { path: `${path}/events?cursor=${cursor()}`, accept: "text/event-stream" };
      return { peer, connection, body: await peer.open(events, connection.signal) };
    };
    if (!(await this.#openings.take(stop))) throw stop.reason;
    return inquire({ ask, signal: stop }, this.roster, this.options).finally(() =>
      this.#openings.leave(),
    );
  }

  async #onSetback(thrown: unknown, warn: (problem: ApiError) => void, stop: AbortSignal) {
    if (stop.aborted) return undefined;
    if (!(thrown instanceof ApiError) || thrown.needsArchive) throw thrown;
    // Those who wait for a seat would find the same, but only after all who are ahead of them.
    if (performance.now() - this.#warnedMs > this.options.patienceMs) {
      this.#warnedMs = performance.now();
      for (const other of [...this.#unseated]) other(thrown);
    }
    warn(thrown);
    await sleep(PAUSE_MS, stop);
    return undefined;
  }
}
