import { Decoder } from "./codec.js";
import type { Checkpoint } from "./committee.js";
import type { Timing } from "./failover.js";
import { inquire, type Read } from "./inquiry.js";
import { ApiError } from "./problem.js";
import type { Roster } from "./roster.js";

/** An old balance or checkpoint has a true proof too, so one older than this is not believed. */
const AGE_MS_MAX = 30_000;

export function demandRecent(what: string, timeMs: number): void {
  if (Date.now() - timeMs > AGE_MS_MAX) {
    const message = `the ${what} is old, or this machine's clock is ahead`;
    throw new ApiError("not-ready", message, "stale");
  }
}

/**
 * The word of several validators is worth something only if they are today's committee. A fresh
 * checkpoint shows that, since an epoch that has ended certifies none.
 */
export class Present {
  #confirming: Promise<Checkpoint> | undefined;
  #seenMs = -Infinity;

  constructor(
    private readonly roster: Roster,
    private readonly timing: Timing,
  ) {}

  /** A fresh checkpoint, after every validator has been asked for handovers. */
  confirm(): Promise<Checkpoint> {
    return (this.#confirming ??= this.roster
      .survey()
      .then(() => this.#latest())
      .finally(() => (this.#confirming = undefined)));
  }

  /** Returns once a checkpoint was fresh a short while ago. It seldom takes a request. */
  async recent(signal?: AbortSignal): Promise<void> {
    if (performance.now() - this.#seenMs > AGE_MS_MAX) await this.#latest(signal);
  }

  async #latest(signal?: AbortSignal): Promise<Checkpoint> {
    const ask: Read<Checkpoint> = async (peer, request) => {
      const proof = await peer.fetch({ path: "/v1/checkpoints/latest" }, request);
      const latest = Decoder.whole(proof, (from) => this.roster.committee.readCertified(from));
      demandRecent("latest checkpoint", latest.timeMs);
      return latest;
    };
    const latest = await inquire({ ask, signal }, this.roster, this.timing);
    this.#seenMs = performance.now();
    return latest;
  }
}
