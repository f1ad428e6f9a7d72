/** The answer to "who has this height?", from one node or from all. See `vectors/keeping.txt`. */
export type Keeping = "has" | "not-yet" | "no-word" | "gone";

/** What one node has said. A named one is a keeper that the asker relies on. */
export interface Word {
  readonly said: Keeping;
  readonly isNamed: boolean;
}

/** A height is gone only if enough say so, every named keeper does, and no one may yet serve it. */
export function keepingOf(words: readonly Word[], goneMin: number): Keeping {
  const count = (what: Keeping) => words.filter(({ said }) => said === what).length;
  if (count("has") > 0) return "has";
  if (count("not-yet") > 0) return "not-yet";
  const isKeeperUnheard = words.some(({ said, isNamed }) => isNamed && said !== "gone");
  return isKeeperUnheard || count("gone") < goneMin ? "no-word" : "gone";
}
