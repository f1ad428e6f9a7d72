// A service's values and keys as its tables store them. vectors/rows.txt holds this to the ledger.
import { bytesToNumberBE, numberToBytesBE } from "@noble/curves/utils.js";
import { type Decoder, demand, type Encoder, HASH_BYTES } from "./codec.js";
import type { Data } from "./data.js";
import type { Type } from "./signature.js";

const [FALSE, TRUE, BYTES, TEXT, KEY_BYTES, KEY_TEXT] = [0, 1, 2, 3, 4, 5];
const [TUPLE, LIST, TOKENS, OTHER_ASSET] = [6, 7, 8, 9];
const [NEGATIVE_WIDE, ZERO, POSITIVE_WIDE] = [22, 32, 41];
const WIDE_BYTES = 32;
const UTF_8 = new TextDecoder("utf-8", { ignoreBOM: true });

/** A stack is its count. */
export function readStored(from: Decoder): Data {
  const tag = from.u8();
  if (tag === FALSE || tag === TRUE) return tag === TRUE;
  if (tag === BYTES) return Uint8Array.from(from.bytes());
  if (tag === TEXT) return UTF_8.decode(from.bytes());
  if (tag === KEY_BYTES) return unescaped(from);
  if (tag === KEY_TEXT) return UTF_8.decode(unescaped(from));
  if (tag === TUPLE) return { tuple: from.list(readStored) };
  if (tag === LIST) return from.list(readStored);
  if (tag === NEGATIVE_WIDE || tag === POSITIVE_WIDE) return Uint8Array.from(from.raw(WIDE_BYTES));
  if (tag === TOKENS || tag === OTHER_ASSET) {
    if (tag === OTHER_ASSET) from.hash();
    const count = from.tokens();
    if (count > 0n) from.hash();
    return count;
  }
  const low = from.raw(tag < ZERO ? ZERO - 1 - tag : tag - ZERO);
  return low.reduce((number, next) => (number << 8n) | BigInt(next), tag < ZERO ? -1n : 0n);
}

/** What each key of a type begins with, if these are its first fields or all of it. */
export function writePrefix(fields: readonly Data[], key: Type, out: Encoder): Encoder {
  const types = key.kind === "Tuple" ? key.parts : [key];
  if (key.kind === "Tuple" && fields.length > 0) out.u8(TUPLE).nat(types.length);
  for (const [i, field] of fields.entries()) {
    const type = types[i];
    demand(type !== undefined, "a key has fewer fields");
    writeKey(field, type, out);
  }
  return out;
}

export function writeKey(key: Data, type: Type, out: Encoder): Encoder {
  const { kind } = type;
  if (typeof key === "boolean" && kind === "Bool") return out.u8(key ? TRUE : FALSE);
  if (typeof key === "bigint" && ["Int", "Nat", "Wide"].includes(kind)) return writeInt(key, out);
  if (typeof key === "string" && kind === "String")
    return escaped(new TextEncoder().encode(key), out.u8(KEY_TEXT));
  if (key instanceof Uint8Array && ["Address", "Asset", "Bytes"].includes(kind))
    return escaped(key, out.u8(KEY_BYTES));
  if (key instanceof Uint8Array && kind === "Wide" && key.length === WIDE_BYTES) {
    const number = BigInt.asIntN(8 * WIDE_BYTES, bytesToNumberBE(key));
    demand(BigInt.asIntN(64, number) !== number, "a number of 64 bits is a bigint");
    return out.u8(number < 0n ? NEGATIVE_WIDE : POSITIVE_WIDE).raw(key);
  }
  const fields = key instanceof Object && "tuple" in key ? key.tuple : undefined;
  demand(kind === "Tuple" && fields?.length === type.parts.length, "a key is of another type");
  return fields.length === 0 ? out.u8(TUPLE).nat(0) : writePrefix(fields, type, out);
}

/** A row that was written before an upgrade added columns reads as blank in those. */
export function padded(row: Data, { kind, parts }: Type): Data {
  if (kind !== "Tuple" || !(row instanceof Object && "tuple" in row)) return row;
  return { tuple: [...row.tuple, ...parts.slice(row.tuple.length).map(blank)] };
}

function blank(type: Type): Data {
  const { kind } = type;
  if (kind === "Tuple") return { tuple: type.parts.map(blank) };
  if (kind === "Address" || kind === "Asset") return new Uint8Array(HASH_BYTES);
  const others: Partial<Record<Type["kind"], Data>> = {
    Bool: false,
    String: "",
    Bytes: new Uint8Array(),
    List: [],
  };
  return others[kind] ?? 0n;
}

function writeInt(number: bigint, out: Encoder): Encoder {
  let length = 0;
  for (let rest = number < 0n ? ~number : number; rest > 0n; rest >>= 8n) length++;
  out.u8(number < 0n ? ZERO - 1 - length : ZERO + length);
  return out.raw(numberToBytesBE(BigInt.asUintN(64, number), 8).subarray(8 - length));
}

/** Each 0 is followed by 1, and two end it. */
function escaped(bytes: Uint8Array, out: Encoder): Encoder {
  for (const next of bytes) {
    out.u8(next);
    if (next === 0) out.u8(1);
  }
  return out.u8(0).u8(0);
}

function unescaped(from: Decoder): Uint8Array {
  const bytes = [];
  for (let next = from.u8(); next !== 0 || from.u8() !== 0; next = from.u8()) bytes.push(next);
  return Uint8Array.from(bytes);
}
