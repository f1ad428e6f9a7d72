import type { Peer } from "./peer.js";
import { ApiError } from "./problem.js";

const QUICK_RETRIES = 3;
const PAUSE_MS_MIN = 50;
const PAUSE_MS_MAX = 1_000;

export interface Timing {
  /** With no answer in this long, a second validator is asked too, and a third after twice that. */
  readonly hedgeMs: number;
  /** After this long the client gives up. */
  readonly patienceMs: number;
}

/** What a job makes of a validator's error: its result, or how to go on. */
export type Verdict<T> = { readonly result: T } | "retry" | "widen";

export interface Job<T> {
  ask(peer: Peer, signal: AbortSignal): Promise<T>;
  onProblem(problem: ApiError, peer: Peer): Verdict<T>;
  onTimeout(lastProblem: ApiError): T;
}

/** How long to wait after so many setbacks in a row. */
export function pauseMs(setbacks: number): number {
  const doublings = setbacks - QUICK_RETRIES;
  return doublings < 0 ? 0 : Math.min(PAUSE_MS_MIN * 2 ** doublings, PAUSE_MS_MAX);
}

/** The order in which one job tries the validators. */
export class Itinerary {
  readonly #tries = new Map<Peer, number>();
  readonly #inUse = new Set<Peer>();
  readonly #doubtedRegions = new Set<string>();

  constructor(private readonly peers: readonly Peer[]) {}

  /** The best validator that is not in use, which it then is. */
  next(): Peer | undefined {
    const free = this.peers.filter((peer) => !this.#inUse.has(peer));
    if (free.length === 0) return undefined;
    const best = free.reduce((a, b) => (this.#rank(b) < this.#rank(a) ? b : a));
    this.#tries.set(best, (this.#tries.get(best) ?? 0) + 1);
    this.#inUse.add(best);
    return best;
  }

  release(peer: Peer): void {
    this.#inUse.delete(peer);
  }

  /** Validators fail by the region, so after one is silent its neighbours are a poor bet. */
  doubtRegionOf(peer: Peer): void {
    this.#doubtedRegions.add(peer.validator.region);
  }

  #rank(peer: Peer): number {
    const isDoubted = this.#doubtedRegions.has(peer.validator.region);
    return 4 * (this.#tries.get(peer) ?? 0) + (peer.isAvoided ? 2 : 0) + (isDoubted ? 1 : 0);
  }
}

/**
 * Carries a job to its result, over as many validators as it takes. One timer holds the next thing
 * to do if nothing is heard. Attempts that it has moved on from stay open, and may still answer.
 */
export function carry<T>(job: Job<T>, peers: readonly Peer[], timing: Timing): Promise<T> {
  return new Promise((resolve) => {
    const itinerary = new Itinerary(peers);
    const attempts = new Set<AbortController>();
    const deadline = setTimeout(() => finish(job.onTimeout(lastProblem)), timing.patienceMs);
    let lastProblem = new ApiError("unreachable", "no validator answered in time");
    let timer: NodeJS.Timeout | undefined;
    let hedgeMs = timing.hedgeMs;
    let setbacks = 0;

    function finish(result: T): void {
      clearTimeout(deadline);
      clearTimeout(timer);
      for (const attempt of attempts) attempt.abort();
      resolve(result);
    }

    function after(delayMs: number, step: () => void): void {
      clearTimeout(timer);
      timer = setTimeout(step, delayMs);
    }

    function tryNext(): void {
      const peer = itinerary.next();
      if (peer === undefined) return;
      const attempt = new AbortController();
      attempts.add(attempt);
      after(hedgeMs, () => hedge(peer));
      job.ask(peer, attempt.signal).then(finish, (thrown: unknown) => {
        attempts.delete(attempt);
        if (!attempt.signal.aborted) onProblem(peer.judge(thrown), peer);
      });
    }

    function hedge(slow: Peer): void {
      hedgeMs *= 2;
      slow.avoid();
      itinerary.doubtRegionOf(slow);
      tryNext();
    }

    function onProblem(problem: ApiError, peer: Peer): void {
      itinerary.release(peer);
      // A validator that is down says less of the question than one that turned it away.
      if (problem.code !== "unreachable" || lastProblem.code === "unreachable")
        lastProblem = problem;
      const verdict = job.onProblem(problem, peer);
      if (verdict === "retry") {
        after(pauseMs(setbacks++), tryNext);
      } else if (verdict === "widen") {
        // Each brings two more, so a third of a large committee is asked in a few round trips.
        tryNext();
        tryNext();
      } else {
        finish(verdict.result);
      }
    }

    tryNext();
  });
}
