/** Lets a few tasks go on at a time, and the others in the order in which they came. */
export class Seats {
  readonly #waiting = new Set<() => void>();

  constructor(private free: number) {}

  get isFull(): boolean {
    return this.free === 0;
  }

  /** Whether it has a seat, which it must then leave. The signal gives up the wait. */
  async take(signal: AbortSignal): Promise<boolean> {
    if (signal.aborted) return false;
    if (!this.isFull) {
      this.free--;
      return true;
    }
    return new Promise((resolve) => {
      const end = () => {
        this.#waiting.delete(end);
        signal.removeEventListener("abort", end);
        resolve(!signal.aborted);
      };
      this.#waiting.add(end);
      signal.addEventListener("abort", end);
    });
  }

  leave(): void {
    const [next] = this.#waiting;
    if (next === undefined) this.free++;
    else next();
  }
}
