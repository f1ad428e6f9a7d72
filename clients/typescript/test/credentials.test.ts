import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { hex } from "@scure/base";
import { userSigned } from "../src/key.js";

test("envelopes get the validators' verdicts", () => {
  const lines = readFileSync("vectors/credentials.txt", "utf8").trim().split("\n").slice(1);
  assert.ok(lines.length > 20);
  for (const line of lines) {
    const [verdict, key = "", message = "", envelope = "", ...why] = line.split(" ");
    assert.equal(
      userSigned(key, hex.decode(message), hex.decode(envelope)),
      verdict === "valid",
      why.join(" "),
    );
  }
});
