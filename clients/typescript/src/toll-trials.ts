import type { Deployment, Intent } from "./deployment.js";
import { ApiError } from "./problem.js";
import type { Receipt } from "./receipt.js";

/** How the machine words an offer that is too low, under rules 4 and under rules 3. */
const UNDERPAID = /and the offer is|higher toll|was reserved/;
/** Validators that are too few or too busy for a dry run may still take the deployment. */
const WAIT_MS = 5_000;
const KEPT_MAX = 4_096;

/** The calls of programs whose built files say that they may meet a toll which no type shows. */
export const tradingNames = new WeakSet<Intent>();

/** Makes a dry run of such a call, until one with the same program and imports has passed. */
export class TollTrials {
  readonly #trials = new Map<string, Promise<Receipt | undefined>>();

  constructor(private readonly dryRun: (deployment: Deployment) => Promise<Receipt>) {}

  /** Why it should not be sent. A burst of one program's calls waits for one dry run. */
  async objectionTo(deployment: Deployment): Promise<ApiError | undefined> {
    const linked = JSON.stringify([deployment.intent.program, deployment.intent.imports]);
    if (this.#trials.size > KEPT_MAX) this.#trials.clear();
    const shared = this.#trials.get(linked) ?? this.#trialOf(deployment);
    this.#trials.set(linked, shared);
    const foretold = await shared;
    if (foretold?.status !== "executed" || shortfallIn(foretold)) this.#trials.delete(linked);
    // That may have been another's.
    return shortfallIn(foretold) && shortfallIn(await this.#trialOf(deployment));
  }

  #trialOf(deployment: Deployment): Promise<Receipt | undefined> {
    return new Promise((resolve) => {
      const timer = setTimeout(resolve, WAIT_MS, undefined);
      void this.dryRun(deployment)
        .catch(() => undefined)
        .then((foretold) => {
          clearTimeout(timer);
          resolve(foretold);
        });
    });
  }
}

function shortfallIn(foretold: Receipt | undefined): ApiError | undefined {
  const fault = foretold?.faults.find(({ message }) => UNDERPAID.test(message));
  const message = `it was not sent, since a dry run falls short: ${fault?.message ?? ""}`;
  return fault && new ApiError("bad-request", message, "toll-unknown");
}
