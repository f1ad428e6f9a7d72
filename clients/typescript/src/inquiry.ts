import { type Denial, Denials } from "./denials.js";
import { Itinerary, type Timing } from "./failover.js";
import { isGone } from "./heights.js";
import { keepingOf, type Word } from "./keeping.js";
import type { Peer } from "./peer.js";
import { ApiError } from "./problem.js";
import type { Roster } from "./roster.js";
import { demandCurrentOrPast } from "./staleness.js";
import { Agreement, type Tally } from "./tally.js";
import { type OffTheClock, Timers } from "./timers.js";

const PAUSE_MS_MIN = 25;
const PAUSE_MS_MAX = 500;
const REQUEST_TIMEOUT_MS = 10_000;
/** Before anyone is taken to be down in a search for an archive, it is asked again so often. */
const SEARCH_RETRIES = 4;
/** A follower's address may lead to any of several, of which only some hold a height. */
const TRIES_PER_BALANCER = 32;
/**
 * Of what would prove itself, "not yet" proves nothing, so a few may end the read. All but the
 * first are taken at random, so that no liars can end every try.
 */
const FEW_DENIALS = 3;

export type Read<T> = (peer: Peer, signal: AbortSignal, offTheClock: OffTheClock) => Promise<T>;

export interface Question<T> {
  readonly ask: Read<T>;
  /** Left out, the first answer is taken. */
  readonly tally?: Tally<T>;
  /** Whether `ask` verifies all of the answer, so that a follower's will do. */
  readonly isProved?: boolean;
  /** Whether `pruned` takes the word even of validators that are down. */
  readonly awaitsEveryone?: boolean;
  /** How long a validator may wait before it answers. */
  readonly waitMs?: number;
  readonly signal?: AbortSignal;
}

/** Carries a read to its answer. Throws {@link ApiError}. */
export function inquire<T>(question: Question<T>, roster: Roster, timing: Timing): Promise<T> {
  return new Promise((resolve, reject) =>
    new Inquiry(question, roster, timing, resolve, reject).start(),
  );
}

function inOrderOf(drawn: readonly string[], peers: readonly Peer[]): readonly Peer[] {
  if (drawn.length === 0) return peers;
  const places = new Map(drawn.map((member, place) => [member, place]));
  const placeOf = ({ identity }: Peer) => places.get(identity) ?? drawn.length;
  return [...peers].sort((a, b) => placeOf(a) - placeOf(b));
}

/**
 * It asks as many validators as its tally wants, and the next whenever one fails or is slow. Each
 * that has pruned the answer brings two more, so an archive is found in a few round trips. Once all
 * have been asked, it goes back to those that were down or behind, until patience runs out.
 */
class Inquiry<T> {
  readonly #itinerary: Itinerary;
  readonly #tally: Tally<T>;
  readonly #needsOneOnly: boolean;
  readonly #waitMs: number;
  readonly #open = new Map<AbortController, Peer>();
  /** The open requests that are not overdue. */
  readonly #awaited = new Set<AbortController>();
  // By key, since one that has moved has two addresses.
  readonly #witnesses = new Set<string>();
  readonly #denials = new Denials();
  readonly #prunings = new Denials();
  /** That some lack a held height says nothing of the others, so all are asked. */
  readonly #releases = new Denials();
  readonly #misses = new Map<Peer, number>();
  readonly #answered: Peer[] = [];
  readonly #toAskAgain: Peer[] = [];
  /** One false answer may be a proxy's doing, so each of these has had a second chance. */
  readonly #answeredFalsely = new Set<Peer>();
  /** The last error of each that has been asked, and has not answered since. */
  readonly #unheard = new Map<Peer, ApiError["code"]>();
  readonly #timers = new Timers();
  #setback = new ApiError("unreachable", "no validator answered in time");
  #pauseMs = PAUSE_MS_MIN;
  #retries = 0;
  #isPausing = false;
  #isOver = false;

  constructor(
    private readonly question: Question<T>,
    private readonly roster: Roster,
    private readonly timing: Timing,
    private readonly resolve: (result: T) => void,
    private readonly reject: (problem: ApiError) => void,
  ) {
    this.#tally = question.tally ?? new Agreement();
    const peers = inOrderOf(this.#tally.witnesses.drawn, roster.peers);
    this.#itinerary = new Itinerary(peers, question.isProved === true);
    this.#needsOneOnly = this.#tally.wanted === 1;
    this.#waitMs = question.waitMs ?? 0;
  }

  start(): void {
    if (this.question.signal?.aborted) {
      this.#finish();
      return;
    }
    this.question.signal?.addEventListener("abort", this.#finish);
    this.#after(this.#waitMs + this.timing.patienceMs, this.#finish);
    // One that waits alone is soon joined by a second. Several stand in for each other.
    this.#advance((this.#needsOneOnly ? 0 : this.#waitMs) + this.timing.hedgeMs);
  }

  get #haveOthersPruned(): boolean {
    return (
      this.#prunings.count > 0 &&
      this.#prunings.count + this.#witnesses.size >= this.roster.witnessesMin
    );
  }

  /** Whether one that may be the archive has yet to say that it has pruned the answer too. */
  get #mayBeKept(): boolean {
    return (
      (this.question.awaitsEveryone === true
        ? this.#prunings.count > 0
        : this.#prunings.includesCode("pruned")) &&
      keepingOf(
        [...this.#unheard].map(([peer, code]) => this.#wordOf(peer, code)),
        0,
      ) !== "gone"
    );
  }

  #wordOf(peer: Peer, last: ApiError["code"]): Word {
    const isAwaited = last === "unreachable" && peer.hasSeat && this.question.awaitsEveryone;
    const isNamed = isAwaited === true || peer.standing === "follower";
    if (last === "pruned" || this.#prunings.includes(peer.identity))
      return { said: "gone", isNamed };
    // One that has left is never ready again.
    const isThere = ["not-ready", "internal", "behind"].includes(last)
      ? peer.hasSeat
      : last === "busy" || (last === "unreachable" && peer.hasAnsweredLately);
    return { said: isThere ? "not-yet" : "no-word", isNamed };
  }

  /** @param patienceMs how long those whom it now asks may take before they are overdue */
  #advance(patienceMs: number): void {
    const isDenied = this.#witnesses.size === 0 && this.#isDenied;
    if (this.#tally.wanted === 0 || isDenied) {
      this.#finish();
      return;
    }
    // Each brings two more, or over a third would have to be asked one by one.
    const furtherDenials = this.#needsOneOnly ? Math.max(0, this.#denials.count - FEW_DENIALS) : 0;
    while (this.#awaited.size < this.#tally.wanted + this.#prunings.count + furtherDenials) {
      const peer = this.#itinerary.next();
      if (peer === undefined) {
        this.#onAllAsked();
        return;
      }
      this.#ask(peer, patienceMs).catch((thrown: unknown) => {
        // Left unhandled, it would end the process.
        this.reject(peer.judge(thrown));
        this.#end();
      });
    }
  }

  #onAllAsked(): void {
    const haveTheFewAnswered = this.#haveOthersPruned && this.#tally.verdict(true) !== undefined;
    // A slow validator may be the true archive, so it is waited for unless it has already failed.
    const willDo =
      this.#tally.verdict(false) !== undefined ||
      (haveTheFewAnswered && [...this.#open.values()].every((peer) => peer.isUnreachable));
    const isSearchOver =
      this.#prunings.count > 0 &&
      this.#denials.count + this.#prunings.count >= this.roster.witnessesMin &&
      this.#retries >= SEARCH_RETRIES &&
      !this.#mayBeKept;
    const isVain =
      (this.#toAskAgain.length === 0 && !this.#tally.asksAgain) ||
      isSearchOver ||
      (this.#isReleased && this.#retries >= SEARCH_RETRIES) ||
      this.#isDenied ||
      haveTheFewAnswered;
    if ((this.#open.size === 0 && isVain) || (this.#awaited.size === 0 && willDo)) {
      this.#finish();
    } else if (!this.#isPausing && !isVain) {
      this.#isPausing = true;
      this.#after(this.#pauseMs, () => {
        this.#isPausing = false;
        this.#retries++;
        const differing = this.#tally.asksAgain ? this.#answered.splice(0) : [];
        const failed = this.#toAskAgain.splice(0, this.#tally.wanted + this.#prunings.count);
        for (const peer of [...failed, ...differing]) this.#itinerary.release(peer);
        this.#advance(this.#waitMs + this.timing.hedgeMs);
      });
      this.#pauseMs = Math.min(2 * this.#pauseMs, PAUSE_MS_MAX);
    }
  }

  async #ask(peer: Peer, patienceMs: number): Promise<void> {
    const request = new AbortController();
    this.#open.set(request, peer);
    if (!this.#unheard.has(peer)) this.#unheard.set(peer, "unreachable");
    this.#awaited.add(request);
    this.#awaitFor(request, peer, patienceMs);
    this.#after(this.#waitMs + Math.max(REQUEST_TIMEOUT_MS, patienceMs), () => request.abort());
    const ask = () =>
      this.question
        .ask(peer, request.signal, this.#timers.offTheClock)
        .catch(async (thrown: unknown) => {
          // That a height is yet to come counts only from one that is current.
          if (thrown instanceof ApiError && thrown.code === "behind")
            await demandCurrentOrPast(Infinity, peer, request.signal);
          throw thrown;
        });
    const outcome = await this.roster.following(peer, request.signal, ask).then(
      (answer) => () => this.#onAnswer(peer, answer),
      (thrown: unknown) => () => this.#onProblem(peer, peer.judge(thrown)),
    );
    if (this.#isOver) return;
    this.#open.delete(request);
    this.#awaited.delete(request);
    outcome();
    this.#advance(this.timing.hedgeMs);
  }

  #awaitFor(request: AbortController, peer: Peer, patienceMs: number): void {
    this.#after(patienceMs, () => {
      if (!this.#awaited.delete(request)) return;
      // To be quiet for as long as it was asked to wait is no fault.
      if (patienceMs >= this.#waitMs) peer.avoid();
      if (this.#tally.witnesses.drawn.length === 0) this.#itinerary.doubtRegionOf(peer);
      this.#advance(this.#waitMs + 2 * patienceMs);
    });
  }

  #onAnswer(peer: Peer, answer: T): void {
    this.#unheard.delete(peer);
    const { identity } = peer;
    const isEnough = peer.standing === "follower" ? this.question.isProved : this.#needsOneOnly;
    if (!this.roster.isWitness(peer) && isEnough !== true) {
      this.#tally.hearFromFormer?.(answer, identity);
    } else if (!this.#witnesses.has(identity) || this.#tally.asksAgain) {
      this.#witnesses.add(identity);
      this.#answered.push(peer);
      this.#tally.hear(answer, identity);
    }
    for (const [request, other] of this.#open) this.#awaitFor(request, other, this.timing.hedgeMs);
  }

  #onProblem(peer: Peer, problem: ApiError): void {
    this.roster.hear(problem, peer);
    this.#unheard.set(peer, problem.needsArchive ? "pruned" : problem.code);
    const { identity } = peer;
    if (isGone(problem)) {
      const misses = (this.#misses.get(peer) ?? 0) + 1;
      this.#misses.set(peer, misses);
      if (this.roster.onlyFollowers && misses < TRIES_PER_BALANCER) this.#itinerary.release(peer);
      else this.#releases.hear(identity, problem);
      return;
    }
    const isOwnFault = problem.isValidatorsFault || problem.code === "busy";
    const isDenial = !isOwnFault && !problem.needsArchive && this.roster.isWitness(peer);
    const isFalse = problem.code === "false-answer";
    if (isOwnFault && !(isFalse && this.#answeredFalsely.has(peer))) this.#toAskAgain.push(peer);
    if (isFalse) this.#answeredFalsely.add(peer);
    if (isDenial) {
      this.#denials.hear(identity, problem);
      if (this.#needsOneOnly) this.#itinerary.scatter();
      // It may have the height before a silent follower's request has timed out.
      if (problem.code === "behind" && this.#mayAFollowerProveIt) this.#toAskAgain.push(peer);
    } else if (problem.needsArchive && this.roster.isWitness(peer)) {
      this.#prunings.hear(identity, problem);
      this.#tally.hearOfLack?.(problem, identity);
    } else if (problem.needsArchive) {
      this.#tally.hearOfOutsidersLack?.(problem);
    } else if (isOwnFault && this.#setback.code === "unreachable") {
      this.#setback = problem;
    }
  }

  /** A client of followers alone takes one's word, but not while another may have a proof. */
  get #mayAFollowerProveIt(): boolean {
    return (
      this.roster.onlyFollowers &&
      this.question.isProved === true &&
      (this.#unheard.size < this.roster.peers.length || this.#open.size > 0)
    );
  }

  /** Whether too few may be left who hold the height. One liar's word does not show that. */
  get #isReleased(): boolean {
    const { witnessesMin, peers } = this.roster;
    return this.#releases.count >= Math.min(witnessesMin, peers.length - witnessesMin + 1);
  }

  get #isDenied(): boolean {
    return this.#isBorneOut(this.#denials.commonest) && !this.#mayAFollowerProveIt;
  }

  /** It takes as many as an answer does, and they cannot end a search for an archive. */
  #isBorneOut(denial: Denial | undefined): boolean {
    if (denial === undefined) return false;
    const { size } = denial.sayers;
    const areEnough = this.#needsOneOnly
      ? ["unknown", "behind"].includes(denial.problem.code) && size >= FEW_DENIALS
      : this.#tally.witnesses.missing(denial.sayers) === 0;
    return size >= this.roster.witnessesMin || (areEnough && size > this.#prunings.count);
  }

  /** A reader who is told `pruned` skips ahead, so that takes as many as a page does. */
  get #problem(): ApiError {
    // One with two addresses may both give an answer and call it pruned. It then lacks nothing.
    const twoFaced = [...this.#witnesses].filter((it) => this.#prunings.includes(it));
    const isLacked = this.#prunings.count - twoFaced.length >= this.roster.witnessesMin;
    const lack = isLacked ? this.#prunings.commonest?.problem : undefined;
    const denial = this.#denials.commonest;
    // Of what proves itself, `unknown` says nothing, so one will do, unless it would hide `pruned`.
    const isHarmless =
      this.#needsOneOnly && denial?.problem.code === "unknown" && lack?.code !== "pruned";
    if (denial && (this.#isBorneOut(denial) || isHarmless)) return denial.problem;
    if (lack && this.#mayBeKept) {
      const message = "a validator that may have older receipts is busy, down or not ready";
      return new ApiError("not-ready", message, "unconfirmed");
    }
    if (lack) return lack;
    if (this.#releases.commonest) return this.#releases.commonest.problem;
    return this.#witnesses.size === 0 && denial === undefined
      ? this.#setback
      : new ApiError("not-ready", "too few validators bear out the answer", "unconfirmed");
  }

  #after(delayMs: number, step: () => void): void {
    if (!this.#isOver) this.#timers.after(delayMs, step);
  }

  #end(): void {
    this.#isOver = true;
    this.question.signal?.removeEventListener("abort", this.#finish);
    this.#timers.clear();
    for (const request of this.#open.keys()) request.abort();
  }

  readonly #finish = (): void => {
    this.#end();
    const verdict = this.#tally.verdict(this.#haveOthersPruned);
    if (verdict === undefined) this.reject(this.#problem);
    else this.resolve(verdict.result);
  };
}
