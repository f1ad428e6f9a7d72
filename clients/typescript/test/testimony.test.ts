import assert from "node:assert/strict";
import { test } from "node:test";
import { Absence } from "../src/absence.js";
import { baseUrl } from "../src/base-url.js";
import { ApiError } from "../src/problem.js";
import type { Receipt } from "../src/receipt.js";
import { Testimony } from "../src/testimony.js";
import { rosterOf } from "./roster.js";
import { at } from "./vectors.js";

for (const fault of ["busy", "not-ready", "unreachable"] as const) {
  test(`an archive that was ${fault} has not been heard`, () => {
    const { roster } = rosterOf(4);
    const testimony = new Testimony(
      {} as never,
      {} as never,
      roster,
      {} as never,
      {} as never,
      {} as never,
    );
    for (const [i, peer] of roster.peers.entries())
      testimony.hear(new ApiError(i === 0 ? fault : "pruned", ""), peer);
    assert.equal(testimony.isSweepOver, false);
    testimony.hear(new ApiError("pruned", ""), at(roster.peers, 0));
    assert.equal(testimony.isSweepOver, true);
  });
}

test("a password does not make an address another", async () => {
  const { roster, committee } = rosterOf(4);
  committee.validators = committee.validators.map((it) => ({ ...it, api: baseUrl(it.api) }));
  await roster.survey();
  assert.equal(roster.peers.length, 4);
  assert.ok(roster.includesAnHonestOne(roster.peers.slice(0, 2)));
});

test("absence takes every cut of the window", async (t) => {
  const proves = (ranAt: number, keptFrom: number) =>
    new Absence((height) => {
      if (height < keptFrom) return Promise.reject(new ApiError("pruned", ""));
      const receipts = height === ranAt ? [{ id: "id" } as Receipt] : [];
      return Promise.resolve([{ height, timeMs: height, receipts }]);
    })
      .isProved("id", { fromMs: 40, untilMs: 60 }, 100, t.signal)
      .catch(() => false);
  for (const ranAt of [40, 50, 60]) assert.equal(await proves(ranAt, 1), false);
  for (const keptFrom of [1, 39, 40, 55]) assert.equal(await proves(0, keptFrom), keptFrom < 40);
});

test("many that expire together read each cut once", async (t) => {
  const served: number[] = [];
  const absence = new Absence((first, limit) => {
    if (first < 10) return Promise.reject(new ApiError("pruned", ""));
    const heights = Array.from({ length: Math.min(limit, 7) }, (_, i) => first + i);
    served.push(...heights);
    const receiptsAt = (height: number) => (height === 50 ? [{ id: "id" } as Receipt] : []);
    return Promise.resolve(
      heights.map((height) => ({ height, timeMs: height, receipts: receiptsAt(height) })),
    );
  });
  const starts = Array.from({ length: 80 }, (_, i) => i + 1);
  const proofs = starts.map((fromMs) =>
    absence.isProved("id", { fromMs, untilMs: fromMs + 15 }, 100, t.signal).catch(() => false),
  );
  assert.deepEqual(
    await Promise.all(proofs),
    // The cut on each side of the window is read too.
    starts.map((fromMs) => fromMs > 10 && (fromMs < 34 || fromMs > 51)),
  );
  assert.equal(served.length, new Set(served).size);
});
