// What platform.ts is in a browser or a worker.
import { ed25519 } from "@noble/curves/ed25519.js";
import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex, hexToBytes, randomBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import type { Platform } from "./platform-type.js";

export const platform: Platform = {
  hasFewConnections: true,
  sha256: (bytes) => bytesToHex(sha256(bytes)),
  signer(seed) {
    const own = Uint8Array.from(seed);
    return (message) => ed25519.sign(message, own);
  },
  random32: () => new DataView(randomBytes(4).buffer).getUint32(0),
  allocate: (length) => new Uint8Array(length),
  fromText: utf8ToBytes,
  fromHex: hexToBytes,
  hexIn: (bytes) => (start, end) => bytesToHex(bytes.subarray(start, end)),
  // Not every browser can loop over a stream.
  async *chunksOf(body) {
    const reader = body.getReader();
    try {
      for (let next = await reader.read(); !next.done; next = await reader.read()) yield next.value;
    } finally {
      reader.cancel().catch(() => undefined);
    }
  },
  soon: (step) => void setTimeout(step),
  inBackground: () => undefined,
  warn: (message) => console.warn(`Tollgate: ${message}`),
};
