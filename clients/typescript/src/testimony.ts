import type { Absence } from "./absence.js";
import type { Deployment } from "./deployment.js";
import type { Timing } from "./failover.js";
import type { Domain } from "./network.js";
import type { Peer } from "./peer.js";
import type { Present } from "./present.js";
import { ApiError } from "./problem.js";
import type { Roster } from "./roster.js";

const FINAL_WORDS = ["invalid", "expired", "pruned"] as const;

/** A fate that invites another payment. */
export type Denial =
  { readonly kind: "invalid"; readonly problem: ApiError } | { readonly kind: "expired" };

/** What validators say of one deployment that has no receipt, and how much of it to believe. */
export class Testimony {
  readonly #said = { invalid: new Set<Peer>(), expired: new Set<Peer>(), pruned: new Set<Peer>() };
  readonly #heard = new Set<Peer>();
  readonly #lastErrors = new Map<Peer, ApiError["code"]>();
  #pruned: ApiError | undefined;
  #proving: Promise<boolean> | undefined;

  constructor(
    private readonly deployment: Deployment,
    private readonly network: Domain,
    private readonly roster: Roster,
    private readonly present: Present,
    private readonly absence: Absence,
    private readonly timing: Timing,
  ) {}

  /** Whether the search for an archive has heard every validator. */
  get isSweepOver(): boolean {
    const { roster } = this;
    return (
      roster.includesAnHonestOne(this.#said.pruned) && this.#heard.size === roster.peers.length
    );
  }

  /** The fate that a validator's error settles, if this is enough to believe it. */
  async weigh(problem: ApiError, peer: Peer): Promise<Denial | undefined> {
    this.#lastErrors.set(peer, problem.code);
    if (this.#expiryNeedsProof) {
      this.#proving ??= this.#proveExpiry().finally(() => (this.#proving = undefined));
      if (await this.#proving.catch(() => false)) return { kind: "expired" };
    }
    const word = wordOf(problem);
    if (word === undefined || word === "pruned") return undefined;
    const denial: Denial = word === "expired" ? { kind: word } : { kind: word, problem };
    if (word === "invalid" && !this.deployment.isAuthorized(this.network)) return denial;
    const isEnough = () => this.roster.includesAnHonestOne(new Set([...this.#said[word], peer]));
    if (!isEnough()) return undefined;
    const latest = await this.present.confirm().catch(() => undefined);
    const afterMs = word === "expired" ? this.deployment.intent.untilMs : 0;
    return latest !== undefined && latest.timeMs > afterMs && isEnough() ? denial : undefined;
  }

  /** Enough say so, but as followers or at old addresses, and no one else is left to ask. */
  get #expiryNeedsProof(): boolean {
    const { roster } = this;
    const sayers = [...this.#lastErrors].flatMap(([peer, code]) =>
      code === "expired" && roster.isWitness(peer) ? [peer] : [],
    );
    return (
      sayers.length >= roster.witnessesMin &&
      !roster.includesAnHonestOne(sayers) &&
      roster.peers.every((peer) => peer.standing !== "member" || this.#lastErrors.has(peer))
    );
  }

  async #proveExpiry(): Promise<boolean> {
    const { id, intent } = this.deployment;
    const { height, timeMs } = await this.present.confirm();
    const signal = AbortSignal.timeout(this.timing.patienceMs);
    return timeMs > intent.untilMs && this.absence.isProved(id, intent, height, signal);
  }

  /** Notes an error that settled nothing, and says whether it has a new witness. */
  hear(problem: ApiError, peer: Peer): boolean {
    const word = wordOf(problem);
    // After any other error it may yet give the receipt.
    if (word !== undefined || problem.code === "false-answer") this.#heard.add(peer);
    if (word === undefined || this.#said[word].has(peer)) return false;
    // One that has a gap says more than one that has only the present.
    if (word === "pruned" && this.#pruned?.reason !== "gap") this.#pruned = problem;
    this.#said[word].add(peer);
    return true;
  }

  /** What to report with an unknown fate. One validator cannot vouch that it will not run. */
  problemAfter(last: ApiError): ApiError {
    const sayClosed = new Set([...this.#said.pruned, ...this.#said.expired]);
    if (this.#pruned && this.roster.includesAnHonestOne(sayClosed)) return this.#pruned;
    if (wordOf(last) !== undefined) {
      const message = `a validator said \`${last.code}\`, which is not borne out: ${last.message}`;
      return new ApiError("unknown", message, "unconfirmed");
    }
    return last.code === "invalid"
      ? new ApiError("not-admitted", last.message, "later-rules")
      : last;
  }
}

/**
 * A validator calls what only a later release can read malformed, or a bad program. Neither
 * outlasts its upgrade.
 */
function wordOf({ code, reason, message }: ApiError) {
  const isForNow =
    reason === "malformed" || (reason === "bad-program" && message.includes("has version"));
  return code === "invalid" && isForNow ? undefined : FINAL_WORDS.find((word) => word === code);
}
