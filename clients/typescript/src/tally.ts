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

/** Takes the first answer that enough validators give with the same gist. */
export class Agreement<T> implements Tally<T> {
  readonly #sayers = new Map<string, Set<string>>();
  readonly #chosen = new Map<string, T>();
  #leading: { result: T; sayers: ReadonlySet<string> } | undefined;

  /** By default one is enough: the answer proves itself, or is known to be one validator's word. */
  constructor(
    readonly witnesses = new Witnesses(() => 1),
    private readonly gistOf: (answer: T) => string = () => "",
    /** Which of two answers that are alike is given. */
    private readonly choose: (earlier: T, later: T) => T = (_, later) => later,
  ) {}

  get asksAgain(): boolean {
    return this.#sayers.size > 1;
  }

  get wanted(): number {
    const missing = this.witnesses.missing(this.#leading?.sayers ?? new Set());
    // An answer that changes with each cut is alike only from those who are asked together.
    return missing > 0 && this.asksAgain ? missing + this.witnesses.fewest + 1 : missing;
  }

  hear(answer: T, validator: string): void {
    const gist = this.gistOf(answer);
    const result = this.choose(this.#chosen.get(gist) ?? answer, answer);
    this.#chosen.set(gist, result);
    const alike = (this.#sayers.get(gist) ?? new Set<string>()).add(validator);
    this.#sayers.set(gist, alike);
    if (alike.size > (this.#leading?.sayers.size ?? 0) || this.witnesses.missing(alike) === 0)
      this.#leading = { result, sayers: new Set(alike) };
  }

  verdict(): { readonly result: T } | undefined {
    return this.wanted === 0 ? this.#leading : undefined;
  }
}
