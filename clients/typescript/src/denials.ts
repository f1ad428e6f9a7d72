import type { ApiError, ErrorCode } from "./problem.js";

/** An error, and who gave it. */
export interface Denial {
  readonly problem: ApiError;
  readonly sayers: ReadonlySet<string>;
}

/** The errors with which validators turn one read down. Only those that are alike add up. */
export class Denials {
  readonly #deniers = new Set<string>();
  readonly #byGist = new Map<string, Denial>();

  hear(validator: string, problem: ApiError): void {
    if (this.#deniers.has(validator)) return;
    this.#deniers.add(validator);
    const earlier = this.#byGist.get(gistOf(problem));
    // One that has admitted a deployment, or has heights before a gap, knows more than others.
    const knowsMore = earlier?.problem.reason === (problem.code === "pruned" ? "gap" : "pending");
    this.#byGist.set(gistOf(problem), {
      problem: knowsMore ? earlier.problem : problem,
      sayers: new Set(earlier?.sayers).add(validator),
    });
  }

  includes(validator: string): boolean {
    return this.#deniers.has(validator);
  }

  includesCode(code: ErrorCode): boolean {
    return [...this.#byGist.values()].some(({ problem }) => problem.code === code);
  }

  get count(): number {
    return this.#deniers.size;
  }

  get commonest(): Denial | undefined {
    return [...this.#byGist.values()].sort((a, b) => b.sayers.size - a.sayers.size)[0];
  }
}

/** Whether it says that the thing is not there, and not merely that the read failed. */
export function isLack({ code }: ApiError): boolean {
  return code === "unknown" || code === "pruned";
}

/** All that a program may act on. The reasons for a lack differ between honest validators. */
function gistOf(problem: ApiError): string {
  const { code, reason = code, message } = problem;
  if (reason === "aborted") return JSON.stringify([code, reason, message]);
  return JSON.stringify([code, isLack(problem) ? "" : reason]);
}
