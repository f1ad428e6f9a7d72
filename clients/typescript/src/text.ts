// How people write addresses and public keys: Bech32m, under a prefix that says which is which.
import { bech32m, hex } from "@scure/base";
import { checkHash, demand, type Hash, HASH_BYTES, MalformedError } from "./codec.js";
import type { PublicKey } from "./key.js";

const NOUNS = { tg: "an address", tgpub: "a public key" } as const;
type Prefix = keyof typeof NOUNS;

const isHex = (text: string) => /^[0-9a-f]{64}$/i.test(text);

/** An address with its checksum. For what a person typed, use {@link checkAddress}. */
export type Address = `tg1${string}`;

/** An address as people should see it: `tg1…`. */
export const formatAddress = (address: Hash): Address => format("tg", address);

/** What a person typed, if {@link parseAddress} takes it. */
export const checkAddress = (text: string): Address => formatAddress(parseAddress(text));

/** A public key as people should see it: `tgpub1…`. */
export const formatPublicKey = (key: PublicKey): string => format("tgpub", key);

/** Reads what a person typed. A slip, a public key and hexadecimal throw {@link MalformedError}. */
export const parseAddress = (text: string): Hash => parse("tg", text);

/** Reads what a person typed. A slip, an address and hexadecimal throw {@link MalformedError}. */
export const parsePublicKey = (text: string): PublicKey => parse("tgpub", text);

/** For reading, where a slip loses nothing: an address in either form. */
export const toAddress = (text: string): Hash =>
  isHex(text) ? checkHash(text) : parseAddress(text);

/** For a key that must sign, where a slip loses nothing: a public key in either form. */
export const toPublicKey = (text: string): PublicKey =>
  isHex(text) ? checkHash(text) : parsePublicKey(text);

function format<P extends Prefix>(prefix: P, value: Hash): `${Lowercase<P>}1${string}` {
  return bech32m.encode(prefix, bech32m.toWords(hex.decode(checkHash(value))));
}

function find(prefix: Prefix, text: string): Hash | undefined {
  const decoded = bech32m.decodeUnsafe(text);
  const bytes = decoded && decoded.prefix === prefix && bech32m.fromWordsUnsafe(decoded.words);
  return bytes && bytes.length === HASH_BYTES ? hex.encode(bytes) : undefined;
}

function parse(prefix: Prefix, text: string): Hash {
  const value = find(prefix, text);
  if (value !== undefined) return value;
  const [noun, other] = [NOUNS[prefix], prefix === "tg" ? "tgpub" : "tg"] as const;
  const ask = `Ask its owner for the ${prefix}1… that \`tollgate key show\` prints`;
  demand(find(other, text) === undefined, `${text} is ${NOUNS[other]}, not ${noun}. ${ask}`);
  const formatter = prefix === "tg" ? "formatAddress" : "formatPublicKey";
  const convert = `If a program gave it, pass it through ${formatter}`;
  demand(!isHex(text), `${text} is hexadecimal, which has no checksum. ${ask}. ${convert}`);
  throw new MalformedError(
    /^tg(pub)?1/i.test(text)
      ? `${text} is mistyped: its checksum does not hold. Copy it again, whole`
      : `"${text}" is not ${noun}, which starts with ${prefix}1`,
  );
}
