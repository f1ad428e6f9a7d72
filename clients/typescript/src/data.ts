import { isBytes } from "@noble/hashes/utils.js";
import { hex } from "@scure/base";
import { Decoder, demand, Encoder, MalformedError } from "./codec.js";
import type { Purse } from "./purse.js";
import { parseAddress } from "./text.js";

/**
 * An argument of a program. `null` is `Nil`, an array is a list, and an `Int` is a `bigint`, so
 * that no amount is ever rounded.
 */
export type Data =
  | null
  | boolean
  | bigint
  | string
  | Uint8Array
  | readonly Data[]
  | { readonly uri: string }
  | { readonly tuple: readonly Data[] }
  | { readonly set: readonly Data[] }
  | { readonly map: readonly (readonly [Data, Data])[] };

/** An address as an argument: a `tg1…`, or a purse's. Hexadecimal is refused, as a slip may be. */
export function address(payee: string | Purse): Data {
  return hex.decode(typeof payee === "string" ? parseAddress(payee) : payee.payee());
}

const KINDS = [
  "nil",
  "bool",
  "int",
  "text",
  "uri",
  "bytes",
  "list",
  "tuple",
  "set",
  "map",
] as const;
export const DEPTH_MAX = 64;

/** The one form of a value: sets and maps are in order, and a map's keys and values alternate. */
type Canonical =
  | { kind: "nil"; value: null }
  | { kind: "bool"; value: boolean }
  | { kind: "int"; value: bigint }
  | { kind: "text" | "uri"; value: string }
  | { kind: "bytes"; value: Uint8Array }
  | { kind: "list" | "tuple" | "set" | "map"; value: Canonical[] };

export function kindOf(data: Data): (typeof KINDS)[number] {
  return canonical(data, 1).kind;
}

export function encodeArguments(values: readonly Data[]): Uint8Array {
  const out = new Encoder();
  return out.list(values, (value) => write(canonical(value, 1), out)).toBytes();
}

export function decodeArguments(bytes: Uint8Array): Data[] {
  return Decoder.whole(bytes, (from) => from.list(decodeData));
}

export function decodeData(from: Decoder): Data {
  return read(from, 1);
}

function canonical(data: Data, depth: number): Canonical {
  demand(depth <= DEPTH_MAX, `a value is nested over ${DEPTH_MAX} deep`);
  const inner = (item: Data) => canonical(item, depth + 1);
  if (data === null) return { kind: "nil", value: data };
  if (typeof data === "boolean") return { kind: "bool", value: data };
  if (typeof data === "bigint") return { kind: "int", value: data };
  if (typeof data === "string") return { kind: "text", value: data };
  demand(typeof data === "object", `a ${typeof data} is not an argument. An Int is a bigint: 5n`);
  if (isBytes(data)) return { kind: "bytes", value: data };
  if ("length" in data) return { kind: "list", value: data.map(inner) };
  if ("uri" in data) return { kind: "uri", value: data.uri };
  if ("tuple" in data) return { kind: "tuple", value: data.tuple.map(inner) };
  if ("set" in data) return { kind: "set", value: byKey(data.set.map((item) => [inner(item)])) };
  if ("map" in data) {
    return { kind: "map", value: byKey(data.map.map(([key, item]) => [inner(key), inner(item)])) };
  }
  throw new MalformedError(
    "an object is an argument only as { uri }, { tuple }, { set } or { map }",
  );
}

/** Sorts rows by their first value, and joins them. To drop a repeat could drop a payment. */
function byKey(rows: [Canonical, ...Canonical[]][]): Canonical[] {
  const sorted = rows.sort(([a], [b]) => compare(a, b));
  return sorted.flatMap((row, index) => {
    const next = sorted[index + 1];
    demand(
      next === undefined || compare(row[0], next[0]) !== 0,
      "a set has an item twice, or a map a key",
    );
    return row;
  });
}

function compare(a: Canonical, b: Canonical): number {
  if (a.kind !== b.kind) return KINDS.indexOf(a.kind) - KINDS.indexOf(b.kind);
  if (typeof a.value === "string" && typeof b.value === "string") {
    return Number(a.value > b.value) - Number(a.value < b.value);
  }
  if (typeof a.value === "bigint" && typeof b.value === "bigint") return Number(a.value - b.value);
  if (a.kind === "bytes" && b.kind === "bytes")
    return compareItems([...a.value], [...b.value], (x, y) => x - y);
  if (Array.isArray(a.value) && Array.isArray(b.value))
    return compareItems(a.value, b.value, compare);
  return Number(a.value) - Number(b.value);
}

function compareItems<T>(a: T[], b: T[], compareItem: (x: T, y: T) => number): number {
  for (const [index, item] of a.entries()) {
    const other = b[index];
    const order = other === undefined ? 1 : compareItem(item, other);
    if (order !== 0) return order;
  }
  return a.length - b.length;
}

function write(data: Canonical, out: Encoder): Encoder {
  out.u8(KINDS.indexOf(data.kind));
  switch (data.kind) {
    case "nil":
      return out;
    case "bool":
      return out.bool(data.value);
    case "int":
      return out.signed(data.value);
    case "text":
    case "uri":
      return out.text(data.value);
    case "bytes":
      return out.bytes(data.value);
    default:
      return out.list(data.value, (item) => write(item, out));
  }
}

function read(from: Decoder, depth: number): Data {
  demand(depth <= DEPTH_MAX, `a value is nested over ${DEPTH_MAX} deep`);
  const items = () => from.list(() => read(from, depth + 1));
  switch (from.tag(KINDS)) {
    case "nil":
      return null;
    case "bool":
      return from.bool();
    case "int":
      return from.signed();
    case "text":
      return from.text();
    case "uri":
      return { uri: from.text() };
    case "bytes":
      return from.bytes();
    case "list":
      return items();
    case "tuple":
      return { tuple: items() };
    case "set":
      return { set: items() };
    case "map":
      return { map: pairs(items()) };
  }
}

function pairs(items: Data[]): [Data, Data][] {
  demand(items.length % 2 === 0, "a map has a key without a value");
  return items.flatMap<[Data, Data]>((key, i) =>
    i % 2 === 0 ? [[key, items[i + 1] ?? null]] : [],
  );
}
