import { platform } from "./platform.js";

/** Less than a pairing takes. */
const SLICE_MS = 5;

let last: Promise<unknown> = Promise.resolve();
let spentMs = 0;

/** Runs dear steps in the order of their coming, and lets the process go on between them. */
export function inTurn<T>(step: () => T): Promise<T> {
  const result = last.then(async () => {
    if (spentMs >= SLICE_MS) {
      await new Promise<void>((resolve) => platform.soon(resolve));
      spentMs = 0;
    }
    const startMs = performance.now();
    try {
      return step();
    } finally {
      spentMs += performance.now() - startMs;
    }
  });
  // Not the result, which would keep the last receipt for ever.
  last = result.then(
    () => undefined,
    () => undefined,
  );
  return result;
}

/** Gives each step of a long job a turn of its own. */
export async function inTurns<T>(steps: Iterator<unknown, T>, signal: AbortSignal): Promise<T> {
  for (;;) {
    const step = await inTurn(() => steps.next());
    if (step.done) return step.value;
    signal.throwIfAborted();
  }
}
