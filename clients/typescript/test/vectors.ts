import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { hex } from "@scure/base";
import type { Network } from "../src/index.js";

interface Ledger {
  networkId: string;
  epoch: number;
  keys: { seed: string; publicKey: string }[];
  committee: { voteKey: string; region: string }[];
  purses: {
    threshold: number;
    keys: string[];
    program: string | null;
    label: string;
    address: string;
  }[];
  deployments: {
    fromMs: number;
    untilMs: number;
    nonce: number;
    program: string;
    id: string;
    statement: string;
    bytes: string;
  }[];
  genesis: { checkpoint: string; checkpointHash: string; stateRoot: string };
  certifiedReceipts: {
    id: string;
    status: string;
    refusal: string | null;
    valid: boolean;
    bytes: string;
  }[];
  secondVersionReceipts: {
    deposit: number;
    fee: number;
    emitter: string | null;
    refusal: string | null;
    bytes: string;
  }[];
  shortReceipts: { what: string; timeMs: number; valid: boolean; bytes: string }[];
  certifiedBalances: { address: string; balance: number; valid: boolean; bytes: string }[];
}

/** The vectors that the Java tests write and check. */
export const ledger = JSON.parse(readFileSync("vectors/ledger.json", "utf8")) as Ledger;

export const network: Network = {
  networkId: ledger.networkId,
  epoch: ledger.epoch,
  validators: ledger.committee.map(({ voteKey, region }) => ({
    api: "",
    region,
    voteKey: hex.decode(voteKey),
  })),
};

export function at<T>(items: readonly T[], index: number): T {
  const item = items[index];
  assert.ok(item !== undefined);
  return item;
}
