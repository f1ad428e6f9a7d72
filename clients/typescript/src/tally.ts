import type { ApiError } from "./problem.js";
import { Witnesses } from "./witnesses.js";

/** Weighs the answers that different validators give to one question. */
export interface Tally<T> {
  readonly witnesses: Witnesses;
  hear(answer: T, validator: string): void;
  /** One that has left may still be the only archive, but it bears out no one else. */
  hearFromFormer?(answer: T, validator: string): void;
  /** A validator has pruned the answer. */
  hearOfLack?(problem: ApiError, validator: string): void;
  /** The same of a follower, or of one that has left. */
  hearOfOutsidersLack?(problem: ApiError): void;
  /** Whether answers change with the ledger, so that those who differ may yet agree. */
  readonly asksAgain?: boolean;
  /** How many more answers to ask for. With none, the verdict is there. */
  readonly wanted: number;
  /** What the answers so far come to, if they are enough. The others may no longer keep it. */
  verdict(haveOthersPruned: boolean): { readonly result: T } | undefined;
}

/** When an answer is said to have held. */
export interface Moment {
  readonly height: number;
  readonly timeMs?: number;
}

interface Claim<T> extends Required<Moment> {
  readonly result: T;
  readonly sayers: Set<string>;
}

/**
 * Takes the first answer that enough validators give with the same gist. They may give it of
 * different moments. Then enough must have given it at or before the one that is taken, and enough at
 * or after, so that it lies between two honest validators' moments.
 */
export class Agreement<T> implements Tally<T> {
  /** By gist, and then by moment. */
  readonly #claims = new Map<string, Map<string, Claim<T>>>();
  #leaders: ReadonlySet<string> = new Set();
  #agreed: Claim<T> | undefined;

  /** By default one is enough: the answer proves itself, or is known to be one validator's word. */
  constructor(
    readonly witnesses = new Witnesses(() => 1),
    private readonly gistOf: (answer: T) => string = () => "",
    private readonly momentOf: (answer: T) => Moment = () => ({ height: 0 }),
  ) {}

  get asksAgain(): boolean {
    return [...this.#claims.values()].reduce((sum, alike) => sum + alike.size, 0) > 1;
  }

  get wanted(): number {
    if (this.#agreed) return 0;
    const missing = this.witnesses.missing(this.#leaders);
    // An answer that changes with each cut is alike only from those who are asked together.
    return missing === 0 || this.#claims.size > 1 ? missing + this.witnesses.fewest + 1 : missing;
  }

  hear(result: T, validator: string): void {
    const { height, timeMs = 0 } = this.momentOf(result);
    const [gist, moment] = [this.gistOf(result), `${height} ${timeMs}`];
    const byMoment = this.#claims.get(gist) ?? new Map<string, Claim<T>>();
    const sayers = (byMoment.get(moment)?.sayers ?? new Set<string>()).add(validator);
    this.#claims.set(gist, byMoment.set(moment, { height, timeMs, result, sayers }));

    const alike = [...byMoment.values()];
    const all = sayersOf(alike);
    if (all.size > this.#leaders.size) this.#leaders = all;
    const areEnough = (counts: (claim: Claim<T>) => boolean) =>
      this.witnesses.missing(sayersOf(alike.filter(counts))) === 0;
    this.#agreed ??= alike.find(
      (claim) => areEnough((it) => isUpTo(it, claim)) && areEnough((it) => isUpTo(claim, it)),
    );
  }

  verdict(): { readonly result: T } | undefined {
    return this.#agreed;
  }
}

function sayersOf(claims: readonly Claim<unknown>[]): Set<string> {
  return new Set(claims.flatMap(({ sayers }) => [...sayers]));
}

function isUpTo(a: Required<Moment>, b: Required<Moment>): boolean {
  return a.height <= b.height && a.timeMs <= b.timeMs;
}
