import { type Client, Deployment, type Fate } from "@tollgate/client";

const SAVED = "call under way";

/**
 * Sends one call at a time for all of a browser's tabs. A call is saved before it leaves, and kept
 * until its fate is known: it may have run, so after a reload a new one could pay twice.
 */
export class Outbox {
  constructor(private readonly client: Client) {}

  get isEmpty(): boolean {
    return localStorage.getItem(SAVED) === null;
  }

  /** Sends a new call. It gives nothing, and signs nothing, while another is under way. */
  async send(sign: () => Promise<Deployment>): Promise<Fate | undefined> {
    return await navigator.locks.request(SAVED, { ifAvailable: true }, async (lock) => {
      if (lock === null || !this.isEmpty) return undefined;
      localStorage.setItem(SAVED, (await sign()).toText());
      return this.#finish();
    });
  }

  /** Sees the saved call through, unless another tab does. */
  async resume(): Promise<Fate | undefined> {
    return await navigator.locks.request(SAVED, () => this.#finish());
  }

  async #finish(): Promise<Fate | undefined> {
    const saved = localStorage.getItem(SAVED);
    if (saved === null) return undefined;
    let fate: Fate;
    do {
      fate = await this.client.submit(Deployment.parse(saved));
      // The board runs code that this page does not know. A copy may have left, so it stays saved.
      if (fate.kind === "unknown" && fate.problem.reason === "unchecked-code") return fate;
    } while (fate.kind === "unknown" && fate.problem.code !== "pruned");
    localStorage.removeItem(SAVED);
    return fate;
  }
}
