import { demand } from "./codec.js";
import type { Data } from "./data.js";
import type { Json } from "./json.js";

const SLACK_MS = 60_000;
const DECADE_MS = 3_652 * 86_400_000;

/** The parameters that `tollgate build` found a program to take as times. */
export class TimeArguments {
  /** Something happens at each of these, as after `at` or `until`. */
  readonly #due: string[];
  /** In each, the largest argument is a time, and the rest are durations. */
  readonly #sums: string[][];

  /** A file from before 0.6.0 lists none. */
  constructor(json: Json | undefined) {
    const names = (list: Json) => list.list().map((name) => name.text());
    this.#due = json ? names(json.get("due")) : [];
    this.#sums = json?.get("sums").list().map(names) ?? [];
  }

  /** Throws at one that is past, or in another unit. */
  check(given: Readonly<Record<string, Data>>, nowMs: number): void {
    const msOf = (name: string) => (typeof given[name] === "bigint" ? Number(given[name]) : 0);
    for (const sum of this.#sums) {
      const name = sum.reduce((a, b) => (msOf(b) > msOf(a) ? b : a));
      const time = msOf(name);
      const isPast = time > 0 && time < (this.#due.includes(name) ? nowMs - SLACK_MS : nowMs / 10);
      const isFiner =
        time / 10 > nowMs + DECADE_MS &&
        [1e3, 1e6].some((unit) => Math.abs(time / unit - nowMs) < DECADE_MS);
      demand(
        !isPast && !isFiner,
        `the argument ${name} is a time, and ${time} ${isPast ? "has passed" : "will never come"}. Give it in milliseconds since 1970, or 0 for at once`,
      );
    }
  }
}
