// The ids that are worked out from names. A page that came over plain HTTP has no `crypto.subtle`.

const PRIMES = Array.from({ length: 310 }, (_, i) => i + 2).filter((n, _, all) =>
  all.every((divisor) => divisor >= n || n % divisor !== 0),
);
/** @param {number} root */
const fractionOf = (root) => ((root % 1) * 2 ** 32) >>> 0;
/** @type {(word: number, ...turns: number[]) => number} */
const mixed = (word, ...turns) =>
  turns.reduce((sum, by) => sum ^ ((word >>> by) | (word << (32 - by))), 0);

/** @param {number[]} bytes */
function sha256(bytes) {
  const padded = new DataView(new ArrayBuffer(64 * Math.ceil((bytes.length + 9) / 64)));
  new Uint8Array(padded.buffer).set([...bytes, 0x80]);
  padded.setUint32(padded.byteLength - 4, 8 * bytes.length);
  let hash = PRIMES.slice(0, 8).map((prime) => fractionOf(Math.sqrt(prime)));
  for (let start = 0; start < padded.byteLength; start += 64) {
    const words = Array.from({ length: 16 }, (_, i) => padded.getUint32(start + 4 * i));
    const back = (/** @type {number} */ by) => words.at(-by) ?? 0;
    while (words.length < 64) {
      const far = mixed(back(15), 7, 18) ^ (back(15) >>> 3);
      const near = mixed(back(2), 17, 19) ^ (back(2) >>> 10);
      words.push((back(16) + far + back(7) + near) | 0);
    }
    const last = words.reduce(
      ([a = 0, b = 0, c = 0, d = 0, e = 0, f = 0, g = 0, h = 0], word, i) => {
        const sum =
          h +
          mixed(e, 6, 11, 25) +
          ((e & f) ^ (~e & g)) +
          fractionOf(Math.cbrt(PRIMES[i] ?? 0)) +
          word;
        const top = sum + mixed(a, 2, 13, 22) + ((a & b) ^ (a & c) ^ (b & c));
        return [top | 0, a, b, c, (d + sum) | 0, e, f, g];
      },
      hash,
    );
    hash = hash.map((word, i) => (word + (last[i] ?? 0)) >>> 0);
  }
  return hash.map((word) => word.toString(16).padStart(8, "0")).join("");
}

/** @type {(n: number) => number[]} */
const nat = (n) => (n < 0x80 ? [n] : [(n & 0x7f) | 0x80, ...nat(n >>> 7)]);

/** @param {string} hex */
const bytesOf = (hex) => Array.from(hex.matchAll(/../g), ([pair]) => parseInt(pair, 16));

/** @param {string} value */
function text(value) {
  const bytes = new TextEncoder().encode(value);
  return [...nat(bytes.length), ...bytes];
}

/** @type {(deployment: string, name: string) => string} */
export const assetId = (deployment, name) =>
  sha256([...text("asset"), ...bytesOf(deployment), ...text(name)]);

/** @param {import("./api.js").Name} name */
export const topicOf = ({ publisher, label }) => sha256([...bytesOf(publisher), ...text(label)]);

/** @param {string} key in hexadecimal. This is the address of its main purse */
export function addressOf(key) {
  const policy = sha256(["P".charCodeAt(0), 1, 1, 0, ...bytesOf(key), 0]);
  return sha256(["A".charCodeAt(0), ...bytesOf(policy), ...text("")]);
}
