import type { TestContext } from "node:test";
import { setImmediate as turn } from "node:timers/promises";

/**
 * Stops all that the client tells time by, at 0. The function that it returns lets time pass.
 * Node.js 20's own mock timers can loop for ever when one timer sets another.
 */
export function stoppedClock(t: TestContext): (ms: number) => void {
  const timers = new Set<{ dueMs: number; step: () => void }>();
  let nowMs = 0;
  const after = (step: () => void, delayMs = 0) => {
    const timer = { dueMs: nowMs + delayMs, step };
    timers.add(timer);
    return timer;
  };
  t.mock.method(globalThis, "setTimeout", after);
  t.mock.method(globalThis, "setImmediate", after);
  t.mock.method(globalThis, "clearTimeout", (timer: ReturnType<typeof after>) =>
    timers.delete(timer),
  );
  t.mock.method(performance, "now", () => nowMs);
  return (ms) => {
    for (const endMs = nowMs + ms; nowMs < endMs;) {
      nowMs++;
      for (const timer of timers) if (timer.dueMs <= nowMs && timers.delete(timer)) timer.step();
    }
  };
}

/** What a promise gives or throws, as the time of a stopped clock passes. */
export async function outcomeOf(promise: Promise<unknown>, pass: (ms: number) => void) {
  const outcomes: unknown[] = [];
  const note = (outcome: unknown) => outcomes.push(outcome);
  promise.then(note, note);
  await turn();
  while (outcomes.length === 0 && performance.now() < 120_000) {
    pass(10);
    await turn();
  }
  return outcomes[0];
}
