const SAMPLES_MIN = 8;
const SAMPLES_MAX = 128;
/** Covers a collection here or there, which a wait of a few milliseconds says nothing of. */
const MARGIN_MS = 40;
/** Only prompt receipts pay for early copies, so a network that is slow for everyone gets few. */
const RECEIPTS_PER_COPY = 2;
const SAVED_COPIES_MAX = 200;

/** Learns how long some answer takes, and so when one is overdue. */
export class UsualWait {
  /** Somewhat past 19 in 20 recent waits. Until enough are known, none is overdue. */
  overdueMs = Infinity;
  /** What four in five recent waits did not exceed, once enough are known. */
  slowMs: number | undefined;
  readonly #samplesMs: number[] = [];
  #count = 0;

  add(waitMs: number): void {
    this.#samplesMs[this.#count++ % SAMPLES_MAX] = waitMs;
    if (this.#count % SAMPLES_MIN === 0) {
      const sorted = this.#samplesMs.toSorted((a, b) => a - b);
      this.slowMs = sorted[Math.floor((sorted.length * 4) / 5)];
      const highMs = sorted[Math.floor((sorted.length * 19) / 20)] ?? Infinity;
      this.overdueMs = (highMs * 9) / 8 + MARGIN_MS;
    }
  }
}

/** How long a region's validators take to admit a deployment, and to send its receipt. */
export interface RegionWaits {
  readonly admission: UsualWait;
  readonly receipt: UsualWait;
}

/** What one client's submissions have seen, and how many early copies they may still send. */
export class Waits {
  readonly #byRegion = new Map<string, RegionWaits>();
  #savedCopies = SAVED_COPIES_MAX;

  /** By region, since one of 300 validators is used too seldom to learn from. */
  in(region: string): RegionWaits {
    const waits = this.#byRegion.get(region) ?? {
      admission: new UsualWait(),
      receipt: new UsualWait(),
    };
    this.#byRegion.set(region, waits);
    return waits;
  }

  onPromptReceipt(): void {
    this.#savedCopies = Math.min(SAVED_COPIES_MAX, this.#savedCopies + 1 / RECEIPTS_PER_COPY);
  }

  /** Pays for a copy if it can. A validator that is busy costs one too. */
  trySpendCopy(): boolean {
    if (this.#savedCopies < 1) return false;
    this.#savedCopies--;
    return true;
  }
}
