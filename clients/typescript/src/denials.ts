import type { ApiError, ErrorCode } from "./problem.js";

/** An error, and how many validators gave its code. */
export interface Denial {
  readonly problem: ApiError;
  readonly count: number;
}

/** The errors with which validators turn one read down. Only those of one code add up. */
export class Denials {
  readonly #deniers = new Set<string>();
  readonly #byCode = new Map<ErrorCode, Denial>();

  hear(validator: string, problem: ApiError): void {
    if (this.#deniers.has(validator)) return;
    this.#deniers.add(validator);
    const earlier = this.#byCode.get(problem.code);
    // One that has admitted a deployment, or has heights before a gap, knows more than others.
    const knowsMore = earlier?.problem.reason === (problem.code === "pruned" ? "gap" : "pending");
    this.#byCode.set(problem.code, {
      problem: knowsMore ? earlier.problem : problem,
      count: (earlier?.count ?? 0) + 1,
    });
  }

  includes(validator: string): boolean {
    return this.#deniers.has(validator);
  }

  get count(): number {
    return this.#deniers.size;
  }

  get commonest(): Denial | undefined {
    return [...this.#byCode.values()].sort((a, b) => b.count - a.count)[0];
  }
}
