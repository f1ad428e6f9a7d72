import type { Peer } from "./peer.js";
import type { ApiError } from "./problem.js";

/** The search for an archive: it goes on until each validator has been heard once. */
export class Sweep {
  readonly #heard = new Set<Peer>();
  readonly #sayPruned = new Set<Peer>();
  #pruned: ApiError | undefined;

  constructor(private readonly validators: number) {}

  /** What to report if no archive is found, once over a third have said that one is needed. */
  get pruned(): ApiError | undefined {
    return 3 * this.#sayPruned.size >= this.validators ? this.#pruned : undefined;
  }

  get isOver(): boolean {
    return this.pruned !== undefined && this.#heard.size === this.validators;
  }

  /** Notes a validator's error, and says whether it is the first time that it needs an archive. */
  hear(problem: ApiError, peer: Peer): boolean {
    this.#heard.add(peer);
    if (!problem.needsArchive || this.#sayPruned.has(peer)) return false;
    // One that has a gap says more than one that has only the present.
    if (this.#pruned?.reason !== "gap") this.#pruned = problem;
    this.#sayPruned.add(peer);
    return true;
  }
}
