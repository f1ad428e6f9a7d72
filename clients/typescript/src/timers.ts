import { afterReading } from "./failover.js";
import type { Timer } from "./platform-type.js";

/** Runs the client's own work, whose time is no validator's fault. */
export type OffTheClock = <T>(work: () => Promise<T>) => Promise<T>;

interface Entry {
  readonly dueMs: number;
  readonly step: () => void;
  timer?: Timer;
}

/** One read's timers. They stand still while the client checks an answer to it. */
export class Timers {
  readonly #pending = new Set<Entry>();
  #works = 0;
  #stoodSinceMs = 0;

  after(delayMs: number, step: () => void): void {
    const nowMs = this.#works > 0 ? this.#stoodSinceMs : performance.now();
    const entry = { dueMs: nowMs + delayMs, step };
    this.#pending.add(entry);
    if (this.#works === 0) this.#arm(entry);
  }

  readonly offTheClock: OffTheClock = async (work) => {
    if (this.#works++ === 0) this.#stoodSinceMs = performance.now();
    try {
      return await work();
    } finally {
      if (--this.#works === 0) this.#resume();
    }
  };

  clear(): void {
    for (const { timer } of this.#pending) clearTimeout(timer);
    this.#pending.clear();
  }

  #resume(): void {
    const stoodMs = performance.now() - this.#stoodSinceMs;
    const entries = [...this.#pending];
    this.clear();
    for (const { dueMs, step } of entries) this.after(dueMs + stoodMs - performance.now(), step);
  }

  #arm(entry: Entry): void {
    entry.timer = afterReading(entry.dueMs - performance.now(), () => {
      if (this.#works === 0 && this.#pending.delete(entry)) entry.step();
    });
  }
}
