import { demand } from "./codec.js";
import type { Peer } from "./peer.js";
import type { Timer } from "./platform-type.js";
import { platform } from "./platform.js";
import { ApiError } from "./problem.js";
import type { RegionWaits, Waits } from "./waits.js";

const QUICK_RETRIES = 3;
const BUSY_ANSWERS_PER_RETURN = 4;
const PAUSE_MS_MIN = 50;
const PAUSE_MS_MAX = 1_000;

/** One for all, since an error costs more to make than a receipt to check. */
const OVER = new DOMException("the answer has come from elsewhere", "AbortError");

export interface Timing {
  /** With no answer in this long, a second validator is asked too, and a third after twice that. */
  readonly hedgeMs: number;
  /** After this long the client gives up. */
  readonly patienceMs: number;
}

/** What a job makes of a validator's error: its result, or how to go on. */
export type Verdict<T> = { readonly result: T } | "retry" | "widen";

export interface Job<T> {
  /** A submission has these, and sends an early copy when an answer is overdue by them. */
  readonly waits?: Waits;
  ask(peer: Peer, signal: AbortSignal, onAdmitted: () => void): Promise<T>;
  /** Waits for the result at a validator that was not asked. A failure counts for nothing. */
  watch?(peer: Peer, signal: AbortSignal): Promise<T>;
  onProblem(problem: ApiError, peer: Peer): Verdict<T>;
  onTimeout(lastProblem: ApiError): T;
}

/** How long to wait after so many setbacks in a row. */
function pauseMs(setbacks: number): number {
  const doublings = setbacks - QUICK_RETRIES;
  return doublings < 0 ? 0 : Math.min(PAUSE_MS_MIN * 2 ** doublings, PAUSE_MS_MAX);
}

/** Nearly 25 days. Node.js turns a longer delay into 1 ms. */
const DELAY_MS_MAX = 2 ** 31 - 1;

/** An option's time, as a timer can wait it. */
export function delayOf(option: string, ms: number): number {
  demand(
    typeof ms === "number" && ms >= 0,
    `${option} must be a number of milliseconds, 0 or more`,
  );
  return Math.min(Math.ceil(ms), DELAY_MS_MAX);
}

/** A timer. What has arrived while this process was busy is read before its step. */
export function afterReading(delayMs: number, step: () => unknown): Timer {
  return setTimeout(() => platform.soon(step), Math.min(Math.max(0, delayMs), DELAY_MS_MAX));
}

/** The order in which one job tries the validators. */
export class Itinerary {
  readonly #tries = new Map<Peer, number>();
  readonly #inUse = new Set<Peer>();
  readonly #doubtedRegions = new Set<string>();
  #busyAnswers = 0;
  #toRevisit: Peer | undefined;
  #isRevisitDue = false;

  /** @param prefersFollowers whether the answer proves itself. Otherwise they come last */
  constructor(
    private peers: readonly Peer[],
    private readonly prefersFollowers = true,
  ) {}

  /** The best validator that is not in use, which it then is. */
  next(): Peer | undefined {
    const again = this.#isRevisitDue ? this.#toRevisit : undefined;
    this.#isRevisitDue = false;
    const best = again === undefined || this.#inUse.has(again) ? this.peek() : again;
    if (best === undefined) return undefined;
    this.#tries.set(best, (this.#tries.get(best) ?? 0) + 1);
    this.#inUse.add(best);
    return best;
  }

  /** Who would be next, a revisit apart. */
  peek(): Peer | undefined {
    let [best, bestRank]: [Peer | undefined, number] = [undefined, Infinity];
    for (const peer of this.peers) {
      const rank = this.#inUse.has(peer) ? Infinity : this.#rank(peer);
      if (rank < bestRank) [best, bestRank] = [peer, rank];
      if (rank === 0) break;
    }
    return best;
  }

  release(peer: Peer): void {
    this.#inUse.delete(peer);
  }

  /**
   * A flooded door lets a newcomer in once it has waited there, so every fourth try goes back to
   * one that was busy. It is another each time, since a liar may always be.
   */
  onBusy(peer: Peer): void {
    // Each door keeps a little room for retries, which many that come by one route soon use up.
    if (++this.#busyAnswers === QUICK_RETRIES) this.scatter();
    const turn = this.#busyAnswers % BUSY_ANSWERS_PER_RETURN;
    if (turn === BUSY_ANSWERS_PER_RETURN / 2) this.#toRevisit = peer;
    this.#isRevisitDue = turn === 0;
  }

  /** From now on, the preferred ones are no likelier than the others. */
  scatter(): void {
    const first = Math.floor(Math.random() * this.peers.length);
    this.peers = [...this.peers.slice(first), ...this.peers.slice(0, first)];
  }

  /** Validators fail by the region, so after one is silent its neighbours are a poor bet. */
  doubtRegionOf(peer: Peer): void {
    this.#doubtedRegions.add(peer.validator.region);
  }

  #rank(peer: Peer): number {
    const isDoubted = this.#doubtedRegions.has(peer.validator.region);
    const follower = this.prefersFollowers ? 0 : 8;
    const standing = { member: 0, moved: 1, left: 8, follower }[peer.standing];
    return (
      16 * (this.#tries.get(peer) ?? 0) + (peer.isAvoided ? 4 : 0) + (isDoubted ? 2 : 0) + standing
    );
  }
}

/** Carries a job to its result, over as many validators as it takes. */
export function carry<T>(job: Job<T>, peers: readonly Peer[], timing: Timing): Promise<T> {
  return new Promise((resolve) => new Carrier(job, peers, timing, resolve).tryNext());
}

class Attempt {
  readonly request = new AbortController();
  readonly #sentMs = performance.now();

  constructor(
    readonly peer: Peer,
    readonly usual: RegionWaits | undefined,
  ) {}

  get ageMs(): number {
    return performance.now() - this.#sentMs;
  }
}

/**
 * One timer holds the next thing to do if nothing is heard. Attempts that it has moved on from stay
 * open, and may still answer.
 */
class Carrier<T> {
  readonly #itinerary: Itinerary;
  readonly #open = new Set<Attempt>();
  readonly #deadline: Timer;
  #current: Attempt | undefined;
  #timer: Timer | undefined;
  #lastProblem: ApiError | undefined;
  #hedgeMs: number;
  #setbacks = 0;
  #hasCopiedEarly = false;
  #isWatched = false;
  #isLate = false;
  #isOver = false;

  constructor(
    private readonly job: Job<T>,
    peers: readonly Peer[],
    timing: Timing,
    private readonly resolve: (result: T) => void,
  ) {
    this.#itinerary = new Itinerary(peers);
    this.#hedgeMs = timing.hedgeMs;
    this.#deadline = setTimeout(() => this.#giveUp(), timing.patienceMs);
  }

  tryNext(): void {
    const peer = this.#itinerary.next();
    if (peer === undefined) return;
    const attempt = new Attempt(peer, this.job.waits?.in(peer.validator.region));
    this.#open.add(attempt);
    this.#current = attempt;
    this.#awaitAdmission(attempt);
    this.job
      .ask(peer, attempt.request.signal, () => this.#onAdmitted(attempt))
      .then(
        (result) => this.#onResult(attempt, result),
        (thrown: unknown) => this.#onFailure(attempt, thrown),
      );
  }

  #onAdmitted(attempt: Attempt): void {
    attempt.usual?.admission.add(attempt.ageMs);
    if (attempt === this.#current) this.#awaitReceipt(attempt);
  }

  #onResult(attempt: Attempt, result: T): void {
    this.#open.delete(attempt);
    this.#learn(attempt);
    this.#finish(result);
  }

  #learn(served: Attempt): void {
    served.usual?.receipt.add(served.ageMs);
    if (!this.#isLate) this.job.waits?.onPromptReceipt();
  }

  #onFailure(attempt: Attempt, thrown: unknown): void {
    this.#open.delete(attempt);
    if (this.#isOver) return;
    const problem = attempt.peer.judge(thrown);
    this.#itinerary.release(attempt.peer);
    // A validator that is down says less of the question than one that turned it away.
    if (problem.code !== "unreachable" || (this.#lastProblem ?? problem).code === "unreachable") {
      this.#lastProblem = problem;
    }
    if (problem.reason === "busy") {
      this.job.waits?.trySpendCopy();
      this.#itinerary.onBusy(attempt.peer);
    }
    const verdict = this.job.onProblem(problem, attempt.peer);
    if (verdict === "retry") {
      this.#after(pauseMs(this.#setbacks++), () => this.tryNext());
    } else if (verdict === "widen") {
      // Each brings two more, so a third of a large committee is asked in a few round trips.
      this.tryNext();
      this.tryNext();
    } else {
      this.#finish(verdict.result);
    }
  }

  #awaitAdmission(attempt: Attempt): void {
    const overdueMs = attempt.usual?.admission.overdueMs ?? Infinity;
    this.#whenOverdue(attempt, overdueMs, () => {
      // A validator that is answering other requests is slow, and not dead.
      if (attempt.peer.wasHeardWithin(overdueMs)) {
        this.#awaitReceipt(attempt);
      } else if (this.#tryEarlyCopy(attempt)) {
        attempt.peer.avoidUntilHeard();
      }
    });
  }

  /** Asking for all would double the receipts that are sent, and shorten only short waits. */
  #awaitReceipt(attempt: Attempt): void {
    const slowMs = attempt.usual?.receipt.slowMs ?? this.#hedgeMs / 3;
    if (this.#isWatched || this.job.watch === undefined || slowMs >= this.#hedgeMs) {
      this.#awaitOverdue(attempt);
    } else {
      this.#after(slowMs - attempt.ageMs, () => this.#watchElsewhere(attempt));
    }
  }

  #watchElsewhere(slow: Attempt): void {
    this.#isWatched = true;
    const peer = this.#itinerary.peek();
    if (peer !== undefined) {
      const attempt = new Attempt(peer, undefined);
      this.#open.add(attempt);
      this.job.watch?.(peer, attempt.request.signal).then(
        (result) => {
          this.#open.delete(attempt);
          if (!this.#isOver) this.#learn(slow);
          this.#finish(result);
        },
        () => this.#open.delete(attempt),
      );
    }
    this.#awaitOverdue(slow);
  }

  #awaitOverdue(attempt: Attempt): void {
    const overdueMs = this.#isLate ? undefined : attempt.usual?.receipt.overdueMs;
    this.#whenOverdue(attempt, overdueMs ?? Infinity, () => {
      this.#isLate = true;
      this.#tryEarlyCopy(attempt);
    });
  }

  #whenOverdue(attempt: Attempt, overdueMs: number, step: () => void): void {
    if (overdueMs < this.#hedgeMs) this.#after(overdueMs - attempt.ageMs, step);
    else this.#awaitHedge(attempt);
  }

  /** The first may go to a neighbour, which is nearest, and often has the receipt already. */
  #tryEarlyCopy(overdue: Attempt): boolean {
    if (this.job.waits?.trySpendCopy() !== true) {
      this.#awaitHedge(overdue);
      return false;
    }
    if (this.#hasCopiedEarly) this.#itinerary.doubtRegionOf(overdue.peer);
    this.#hasCopiedEarly = true;
    this.tryNext();
    return true;
  }

  #awaitHedge({ peer, ageMs }: Attempt): void {
    this.#after(this.#hedgeMs - ageMs, () => {
      this.#isLate = true;
      this.#hedgeMs *= 2;
      peer.avoid();
      this.#itinerary.doubtRegionOf(peer);
      this.tryNext();
    });
  }

  /** Replaces the timer. */
  #after(delayMs: number, step: () => void): void {
    clearTimeout(this.#timer);
    const timer = afterReading(delayMs, () => !this.#isOver && this.#timer === timer && step());
    this.#timer = timer;
  }

  #giveUp(): void {
    const silence = new ApiError("unreachable", "no validator answered in time");
    this.#finish(this.job.onTimeout(this.#lastProblem ?? silence));
  }

  #finish(result: T): void {
    this.#isOver = true;
    clearTimeout(this.#deadline);
    clearTimeout(this.#timer);
    for (const { request } of this.#open) request.abort(OVER);
    this.resolve(result);
  }
}
