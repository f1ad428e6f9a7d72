const SAMPLE_SIZE = 12;
const MORE_PER_MISS = 3;

/**
 * Whose word is enough for one read. One that is too frequent to put to a third of a large committee
 * draws the members in a random order. The first twelve are enough, and each that is passed over, for
 * whatever reason, takes three more. So liars gain nothing by answering first: see
 * journal/witnesses-by-lot.md for the odds.
 */
export class Witnesses {
  #drawn: readonly string[] | undefined;

  constructor(
    /** So many are enough, whoever they are. */
    readonly sure: () => number,
    /** It is called when first needed, by when the committee is known. */
    private readonly draw?: () => string[],
  ) {}

  /** No fewer are ever enough. */
  get fewest(): number {
    return this.drawn.length > 0 ? SAMPLE_SIZE : this.sure();
  }

  /** The order in which to ask, if it matters. */
  get drawn(): readonly string[] {
    return (this.#drawn ??= this.draw && this.sure() > SAMPLE_SIZE ? this.draw() : []);
  }

  /** How many more to ask, when these say the same. None, if they are enough. */
  missing(alike: ReadonlySet<string>): number {
    let lead = 0;
    for (const member of this.drawn) {
      lead += alike.has(member) ? 1 : -MORE_PER_MISS;
      if (lead === SAMPLE_SIZE) return 0;
    }
    // Half as many again reach a third of any committee in a few round trips.
    const more = alike.size < this.fewest ? this.fewest - alike.size : Math.floor(alike.size / 2);
    return Math.max(0, Math.min(more, this.sure() - alike.size));
  }
}
