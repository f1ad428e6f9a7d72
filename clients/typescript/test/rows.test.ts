import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { base64 } from "@scure/base";
import type { Decoder } from "../src/codec.js";
import type { Checkpoint } from "../src/committee.js";
import { encodeArguments } from "../src/data.js";
import { MalformedError, verifyRows } from "../src/index.js";
import { at } from "./vectors.js";

const lines = readFileSync("vectors/rows.txt", "utf8").trimEnd().split("\n");

/** The vectors have no true certificate, so this takes the root on trust. */
function read(line: string, change: (proof: Uint8Array) => void = () => undefined) {
  const [proof = "", stateRoot] = line.split(" ");
  const bytes = base64.decode(proof);
  change(bytes);
  const readCertified = (from: Decoder) => {
    while (!from.isAtEnd) from.u8();
    return { stateRoot, height: 1, timeMs: 1 } as Checkpoint;
  };
  return verifyRows(bytes, { readCertified });
}

test("proofs of rows read as in Java", () => {
  for (const line of lines) {
    const { value, more } = read(line);
    const rows = encodeArguments(value.map((tuple) => ({ tuple })));
    assert.deepEqual([String(more), base64.encode(rows)], line.split(" ").slice(2));
  }
});

test("no changed byte of a record or of its way verifies", () => {
  const line = at(lines, 2);
  const [afterQuery, beforeCertificate] = [60, read(line).proof.length - 300];
  for (let i = afterQuery; i < beforeCertificate; i += 7) {
    assert.throws(() => read(line, (bytes) => (bytes[i] = (bytes[i] ?? 0) ^ 1)), MalformedError);
  }
});
