// An address as people write it: Bech32m (BIP-350) under the prefix tg. The API answers in hexadecimal.

const PREFIX = "tg";
const ALPHABET = "qpzry9x8gf2tvdw0s3jn54khce6mua7l";
const GENERATOR = [0x3b6a57b2, 0x26508e6d, 0x1ea119fa, 0x3d4233dd, 0x2a1462b3];
const VALID_RESIDUE = 0x2bc830a3;

/**
 * @param {bigint} bits
 * @param {number} count
 */
function wordsOf(bits, count) {
  return Array.from({ length: count }, (_, i) =>
    Number((bits >> BigInt(5 * (count - 1 - i))) & 31n),
  );
}

/**
 * @param {number} residue
 * @param {number} word
 */
function step(residue, word) {
  const shifted = ((residue & 0x1ffffff) << 5) ^ word;
  return GENERATOR.reduce(
    (sum, term, i) => ((residue >> (25 + i)) & 1 ? sum ^ term : sum),
    shifted,
  );
}

/** @param {string} hex or the text form already, which is kept */
export function formatAddress(hex) {
  if (hex.startsWith(PREFIX)) return hex;
  const prefix = Array.from(PREFIX, (letter) => letter.charCodeAt(0));
  const words = wordsOf(BigInt(`0x${hex}0`), 52);
  const summed = [...prefix.map((c) => c >> 5), 0, ...prefix.map((c) => c & 31), ...words];
  const checksum = [...summed, ...wordsOf(0n, 6)].reduce(step, 1) ^ VALID_RESIDUE;
  const all = [...words, ...wordsOf(BigInt(checksum), 6)];
  return `${PREFIX}1${all.map((word) => ALPHABET.charAt(word)).join("")}`;
}

/** @param {string} address in either form, or a public key. A validator has checked it */
export function hexOf(address) {
  if (!address.startsWith(PREFIX)) return address;
  const words = Array.from(address.slice(address.lastIndexOf("1") + 1, -6), (c) =>
    ALPHABET.indexOf(c),
  );
  const bits = words.reduce((all, word) => (all << 5n) | BigInt(word), 0n);
  return (bits >> 4n).toString(16).padStart(64, "0");
}
