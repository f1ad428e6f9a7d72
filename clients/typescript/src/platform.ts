// All that the client takes from Node.js, whose own hashing, signing and buffers are many times
// faster than portable code. A bundler for browsers takes platform-web.ts instead: see package.json.
import { Buffer } from "node:buffer";
import { createPrivateKey, hash, randomInt, sign } from "node:crypto";
import process from "node:process";
import type { Platform } from "./platform-type.js";

const PKCS8_PREFIX = Buffer.from("302e020100300506032b657004220420", "hex");

const viewOf = ({ buffer, byteOffset, length }: Uint8Array) =>
  Buffer.from(buffer, byteOffset, length);

export const platform: Platform = {
  hasFewConnections: false,
  sha256: (bytes) => hash("sha256", bytes, "hex"),
  signer(seed) {
    const der = Buffer.concat([PKCS8_PREFIX, seed]);
    const key = createPrivateKey({ key: der, format: "der", type: "pkcs8" });
    return (message) => new Uint8Array(sign(null, message, key));
  },
  // It draws on a pool, and takes a tenth of the time of `randomBytes`.
  random32: () => randomInt(2 ** 32),
  // A small one is a slice of Node's pool, which costs far less than an array of its own.
  allocate: (length) => Buffer.allocUnsafe(length),
  fromText: (text) => Buffer.from(text),
  fromHex: (digits) => Buffer.from(digits, "hex"),
  hexIn(bytes) {
    const view = viewOf(bytes);
    return (start, end) => view.toString("hex", start, end);
  },
  chunksOf: (body) => body,
  soon: (step) => void setImmediate(step),
  inBackground: (timer) => void timer.unref(),
  warn: (message) => process.emitWarning(message, "Tollgate"),
};
