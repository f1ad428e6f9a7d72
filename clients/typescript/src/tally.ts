/** Weighs the answers that different validators give to one question. */
export interface Tally<T> {
  hear(answer: T): void;
  /** How many more answers to ask for. With none, the verdict is there. */
  readonly wanted: number;
  /** What the answers so far come to, if they are enough. The others may no longer keep it. */
  verdict(haveOthersPruned: boolean): { readonly result: T } | undefined;
}

/** Takes the first answer that enough validators give with the same gist. */
export class Agreement<T> implements Tally<T> {
  readonly #counts = new Map<string, number>();
  #leading: { result: T; count: number } | undefined;

  /** By default one is enough: the answer proves itself, or is known to be one validator's word. */
  constructor(
    private readonly witnesses: () => number = () => 1,
    private readonly gistOf: (answer: T) => string = () => "",
  ) {}

  get wanted(): number {
    return Math.max(0, this.witnesses() - (this.#leading?.count ?? 0));
  }

  hear(result: T): void {
    const gist = this.gistOf(result);
    const count = (this.#counts.get(gist) ?? 0) + 1;
    this.#counts.set(gist, count);
    if (count > (this.#leading?.count ?? 0)) this.#leading = { result, count };
  }

  verdict(): { readonly result: T } | undefined {
    return this.wanted === 0 ? this.#leading : undefined;
  }
}
