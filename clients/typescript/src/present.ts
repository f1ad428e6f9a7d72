import { Decoder } from "./codec.js";
import type { Checkpoint } from "./committee.js";
import type { Timing } from "./failover.js";
import { inquire, type Read } from "./inquiry.js";
import type { Peer } from "./peer.js";
import { ApiError } from "./problem.js";
import type { Roster } from "./roster.js";
import { Shared } from "./shared.js";
import { demandCurrentOrPast } from "./staleness.js";
import { Agreement } from "./tally.js";
import { Witnesses } from "./witnesses.js";

/** An old balance or checkpoint has a true proof too, so one older than this is not believed. */
const AGE_MS_MAX = 30_000;

function isRecent(timeMs: number): boolean {
  return Date.now() - timeMs <= AGE_MS_MAX;
}

export function demandRecent(what: string, timeMs: number): void {
  if (!isRecent(timeMs)) {
    const message = `the ${what} is old, or this machine's clock is ahead`;
    throw new ApiError("not-ready", message, "stale");
  }
}

/**
 * The word of several validators is worth something only if they are today's committee. A fresh
 * checkpoint shows that, since an epoch that has ended certifies none.
 */
export class Present {
  readonly #shared = new Shared((signal) => this.#renew(signal));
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
      .then(() => this.#fresh())
      .finally(() => (this.#confirming = undefined)));
  }

  /** Returns once the committee was seen to be today's a short while ago. It seldom takes a request. */
  async recent(signal?: AbortSignal): Promise<void> {
    if (performance.now() - this.#seenMs > AGE_MS_MAX) await this.#shared.get(signal);
  }

  /** This machine's clock may be ahead, so a quorum's word that no epoch has followed will do too. */
  async #renew(signal: AbortSignal): Promise<void> {
    const { roster, timing } = this;
    const { timeMs } = await inquire({ ask: this.#latest, signal }, roster, timing);
    if (!isRecent(timeMs)) {
      const ask: Read<void> = async (peer, request) => {
        await demandCurrentOrPast(Infinity, peer, request);
        await roster.committee.catchUp(peer, request);
      };
      await inquire(
        { ask, tally: new Agreement(new Witnesses(() => roster.quorum)), signal },
        roster,
        timing,
      );
    }
    this.#seenMs = performance.now();
  }

  #fresh(): Promise<Checkpoint> {
    const ask: Read<Checkpoint> = async (peer, request) => {
      const latest = await this.#latest(peer, request);
      demandRecent("latest checkpoint", latest.timeMs);
      return latest;
    };
    return inquire({ ask }, this.roster, this.timing);
  }

  readonly #latest = async (peer: Peer, request: AbortSignal): Promise<Checkpoint> => {
    const proof = await peer
      .fetch({ path: "/v1/checkpoints/latest" }, request)
      .catch((thrown: unknown) => {
        // Every validator has one, and its excuse must not pass for the answer to another read.
        if (!(thrown instanceof ApiError) || thrown.isValidatorsFault || thrown.code === "busy")
          throw thrown;
        throw new ApiError("not-ready", `${peer.base} gave no latest checkpoint`);
      });
    return Decoder.whole(proof, (from) => this.roster.committee.readCertified(from));
  };
}
