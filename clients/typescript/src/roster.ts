import { equalBytes } from "@noble/curves/utils.js";
import { baseUrl } from "./base-url.js";
import type { Committee } from "./committee.js";
import { quorumOf, type Validator } from "./network.js";
import { Peer } from "./peer.js";
import { platform } from "./platform.js";
import type { ApiError } from "./problem.js";
import { Witnesses } from "./witnesses.js";

const WATCH_MS = 10_000;
const ASK_GAP_MS = 1_000;
const ASK_TIMEOUT_MS = 5_000;
const SURVEY_MS = 1_000;

/** Every validator that a client has heard of. It follows the committee to its new addresses. */
export class Roster {
  /** In the order in which to try them. It grows with each handover that brings an address. */
  readonly peers: Peer[];
  readonly overAThird = new Witnesses(() => this.witnessesMin);
  readonly #askedMs = new Map<Peer, number>();
  #members: readonly Validator[];

  constructor(
    readonly committee: Committee,
    prefer: readonly number[],
    followers: readonly string[] = [],
    /** Whether to ask no one else, and so take a follower's word for what has no proof. */
    readonly onlyFollowers = false,
  ) {
    this.#members = committee.validators;
    this.peers = inOrder(followers.map(seatOfFollower), []);
    for (const peer of this.peers) peer.standing = "follower";
    if (!onlyFollowers) this.peers.push(...inOrder(this.#members, prefer));
    Roster.#watch(new WeakRef(this));
  }

  /** How many must agree on a read that has no proof. */
  get witnessesMin(): number {
    return this.onlyFollowers ? 1 : this.#honestMin;
  }

  /** The fewest members of the newest committee among whom one is surely honest. */
  get #honestMin(): number {
    return Math.ceil(this.#members.length / 3);
  }

  /** Whether its answer to a read bears out another's. */
  isWitness(peer: Peer): boolean {
    return this.onlyFollowers || peer.hasSeat;
  }

  get quorum(): number {
    return this.onlyFollowers ? 1 : quorumOf(this.#members);
  }

  /** A fresh one, for one read. */
  sample(): Witnesses {
    return new Witnesses(this.overAThird.sure, () =>
      [...new Set(this.peers.filter((peer) => peer.hasSeat).map((peer) => peer.identity))]
        .map((member) => ({ member, lot: crypto.getRandomValues(new Uint32Array(1))[0] ?? 0 }))
        .sort((a, b) => a.lot - b.lot)
        .map(({ member }) => member),
    );
  }

  /** An old address may be a stranger's by now, so what is said there settles no fate. */
  includesAnHonestOne(witnesses: Iterable<Peer>): boolean {
    return [...witnesses].filter((peer) => peer.standing === "member").length >= this.#honestMin;
  }

  /** See {@link Committee.following}. */
  async following<T>(peer: Peer, signal: AbortSignal, check: () => T | Promise<T>): Promise<T> {
    try {
      return await this.committee.following(peer, signal, check);
    } finally {
      this.#update();
    }
  }

  /** `not-ready` is what a validator says whose epoch has ended. */
  hear(problem: ApiError, peer: Peer): void {
    const ageMs = performance.now() - (this.#askedMs.get(peer) ?? -Infinity);
    if (problem.code === "not-ready" && ageMs > ASK_GAP_MS) void this.#ask(peer, ASK_TIMEOUT_MS);
  }

  /** Asks every validator for handovers. */
  async survey(): Promise<void> {
    await Promise.all(this.peers.map((peer) => this.#ask(peer, SURVEY_MS)));
  }

  /** An idle client must hear of new validators while it still knows one that runs. */
  static #watch(weak: WeakRef<Roster>): void {
    const timer = setInterval(() => {
      const roster = weak.deref();
      if (roster === undefined) {
        clearInterval(timer);
        return;
      }
      const sound = roster.peers.filter((peer) => peer.standing !== "left" && !peer.isAvoided);
      const peer = sound[Math.floor(Math.random() * sound.length)];
      if (peer !== undefined) void roster.#ask(peer, ASK_TIMEOUT_MS);
    }, WATCH_MS);
    platform.inBackground(timer);
  }

  async #ask(peer: Peer, timeoutMs: number): Promise<void> {
    this.#askedMs.set(peer, performance.now());
    await this.committee.catchUp(peer, AbortSignal.timeout(timeoutMs)).catch(() => undefined);
    this.#update();
  }

  #update(): void {
    const members = this.committee.validators;
    if (members === this.#members) return;
    this.#members = members;
    if (this.onlyFollowers) return;
    const isNew = (seat: Validator) => !this.peers.some((peer) => isSame(peer.validator, seat));
    this.peers.push(...inOrder(members.filter(isNew), []));
    for (const peer of this.peers.filter(({ standing }) => standing !== "follower"))
      peer.standing = standingOf(peer.validator, members);
  }
}

/** The others come in a random order, so that clients spread over them. */
function inOrder(validators: readonly Validator[], prefer: readonly number[]): Peer[] {
  const rank = (index: number) =>
    prefer.includes(index) ? prefer.indexOf(index) : prefer.length + Math.random();
  return validators
    .map((validator, index) => ({ peer: new Peer(validator), rank: rank(index) }))
    .sort((a, b) => a.rank - b.rank)
    .map(({ peer }) => peer);
}

/** Each is its own region, and its address stands for its key. */
function seatOfFollower(api: string): Validator {
  return { api, region: api, voteKey: new TextEncoder().encode(api) };
}

/** A committee's URLs have no passwords. */
function isSame(a: Validator, b: Validator): boolean {
  return equalBytes(a.voteKey, b.voteKey) && baseUrl(a.api) === baseUrl(b.api);
}

/** An old address that is now another's must not let that one speak twice. */
function standingOf(known: Validator, members: readonly Validator[]): Peer["standing"] {
  if (members.some((member) => isSame(member, known))) return "member";
  const hasMoved =
    members.some(({ voteKey }) => equalBytes(voteKey, known.voteKey)) &&
    members.every(({ api }) => baseUrl(api) !== baseUrl(known.api));
  return hasMoved ? "moved" : "left";
}
