// A busy machine can leave a validator behind, or stall them all. Tests wait that out here.
import assert from "node:assert/strict";
import { setTimeout as sleep } from "node:timers/promises";

/** It only turns a hang into a failure. */
const DEADLINE_MS = 180_000;
const PAUSE_MS = 25;

/** Tries until there is a result. */
export async function until<T>(what: string, attempt: () => Promise<T | false>): Promise<T> {
  const endMs = performance.now() + DEADLINE_MS;
  for (;;) {
    const result = await attempt();
    if (result !== false) return result;
    assert.ok(performance.now() < endMs, `it never came about that ${what}`);
    await sleep(PAUSE_MS);
  }
}

/** A validator's height, once it is ready and has this one. It may be down meanwhile. */
export function heightOnceReady(api: string, minHeight = 0): Promise<number> {
  const ask = async () => {
    const answer = await fetch(`${api}/v1/status`);
    const { ready, height } = (await answer.json()) as { ready: boolean; height: number };
    return ready && height >= minHeight && height;
  };
  return until(`${api} is ready at height ${minHeight}`, () => ask().catch(() => false as const));
}

/** What a validator answers when it is ready. So a stall only makes it slow. */
export function fetchOnceReady(url: URL | string, init: RequestInit = {}): Promise<Response> {
  const { origin, pathname } = new URL(url);
  return until(`${origin} is ready`, async () => {
    // A door that is closed says so in the body.
    if (init.body) await heightOnceReady(origin);
    const answer = await fetch(url, init);
    const { status, headers } = answer;
    const body = Buffer.from(await answer.arrayBuffer());
    const isReady =
      pathname === "/v1/status"
        ? (JSON.parse(body.toString()) as { ready: boolean }).ready
        : status !== 503;
    return isReady && new Response(body, { status, headers });
  });
}
