import assert from "node:assert/strict";
import { test } from "node:test";
import { isAbsent } from "../src/absence.js";
import { baseUrl } from "../src/base-url.js";
import { ApiError } from "../src/problem.js";
import type { Receipt } from "../src/receipt.js";
import { Testimony } from "../src/testimony.js";
import { rosterOf } from "./roster.js";
import { at } from "./vectors.js";

for (const fault of ["busy", "not-ready", "unreachable"] as const) {
  test(`an archive that was ${fault} has not been heard`, () => {
    const { roster } = rosterOf(4);
    const testimony = new Testimony({} as never, {} as never, roster, {} as never, {} as never);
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

test("absence takes every cut of the window", async () => {
  const proves = (ranAt: number, keptFrom: number) =>
    isAbsent("id", { fromMs: 40, untilMs: 60 }, 100, (height) => {
      if (height < keptFrom) return Promise.reject(new ApiError("pruned", ""));
      const receipts = height === ranAt ? [{ id: "id" } as Receipt] : [];
      return Promise.resolve([{ height, timeMs: height, receipts }]);
    }).catch(() => false);
  for (const ranAt of [40, 50, 60]) assert.equal(await proves(ranAt, 1), false);
  for (const keptFrom of [1, 39, 40, 55]) assert.equal(await proves(0, keptFrom), keptFrom < 40);
});
