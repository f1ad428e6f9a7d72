import type { Committee } from "../src/committee.js";
import { Roster } from "../src/roster.js";

/** Of validators and followers that a test plays, and a committee whose members it may change. */
export function rosterOf(size: number, followers = 0) {
  const committee = {
    validators: Array.from({ length: size }, (_, i) => ({
      api: `http://user:password@validator-${i}.invalid`,
      region: `region ${i % 2}`,
      voteKey: Uint8Array.of(i >> 8, i),
    })),
    following: (_peer: unknown, _signal: unknown, check: () => unknown) => check(),
    catchUp: () => Promise.resolve(),
  };
  const urls = Array.from({ length: followers }, (_, i) => `http://follower-${i}.invalid`);
  return { committee, roster: new Roster(committee as unknown as Committee, [], urls, size === 0) };
}
