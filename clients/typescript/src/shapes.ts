// A service's types as `tollgate bindings` writes them, and their values in TypeScript.
import { isBytes } from "@noble/hashes/utils.js";
import { bytesToNumberBE, numberToBytesBE } from "@noble/curves/utils.js";
import { hex } from "@scure/base";
import { checkHash, demand, type Hash, HASH_BYTES, MalformedError, toHex } from "./codec.js";
import { address, type Data } from "./data.js";
import { Purse } from "./purse.js";
import { type Address, formatAddress } from "./text.js";

const WIDE_BITS = 256;
const WIDE_BYTES = WIDE_BITS / 8;

/** A type that has no parts is spelt as in the source, such as `String<64>`. */
export type Shape =
  | string
  | { readonly oneOf: readonly string[] }
  | { readonly list: Shape; readonly max: number }
  | Columns;

/** An enumeration's member is kept as its name. */
const MEMBER = "String<24>";

/** A tuple, or a method's parameters. A column with no name has an empty one. */
export type Columns = readonly Column[];
type Column = readonly [name: string, shape: Shape];

/** A stack is its count, and an asset its id. */
interface Scalars<Payee> {
  Nat: bigint;
  Int: bigint;
  Wide: bigint;
  Stack: bigint;
  Bool: boolean;
  Address: Payee;
  Asset: Hash;
  String: string;
  Bytes: Uint8Array;
}
type Kind = keyof Scalars<never>;
type KindOf<S> = (S extends `${infer K}<${string}>` ? K : S) & Kind;

/** A tuple is an object if all its columns have names, and otherwise an array. `()` is null. */
type Value<S, Payee> = S extends string
  ? Scalars<Payee>[KindOf<S>]
  : S extends { readonly oneOf: readonly (infer Member)[] }
    ? Member
    : S extends { readonly list: infer Item }
      ? readonly Value<Item, Payee>[]
      : S extends readonly []
        ? null
        : S extends Columns
          ? "" extends S[number][0]
            ? { readonly [I in keyof S]: S[I] extends Column ? Value<S[I][1], Payee> : never }
            : { readonly [C in S[number] as C[0]]: Value<C[1], Payee> }
          : never;

/** What may be given for a shape. */
export type Input<S> = Value<S, Address | Purse>;

/** What is read for a shape. It may be given back. */
export type Output<S> = Value<S, Address>;

export type Arguments<C extends Columns> = C extends readonly [] ? Record<string, never> : Input<C>;

type Beginnings<C> = C extends readonly [...infer Rest, Column] ? C | Beginnings<Rest> : never;

/** A tuple's first columns, or the whole of any other key. */
export type Prefix<S> = S extends Columns ? Exact<Input<Beginnings<S>>, Input<S>> : Input<S>;

/** Forbids the columns that are left out, which a union would otherwise let through. */
type Exact<Part, Whole> = Part extends readonly unknown[]
  ? Part
  : Part & { readonly [K in Exclude<keyof Whole, keyof Part>]?: never };

/** Each side gives `undefined` for what is not of the type. */
interface Scalar {
  readonly wanted: string;
  toData(value: unknown, bound: number): Data | undefined;
  fromData(data: Data): unknown;
}

function same(wanted: string, admits: (value: unknown, bound: number) => boolean): Scalar {
  const pass = (value: unknown, bound = Infinity) =>
    admits(value, bound) ? (value as Data) : undefined;
  return { wanted, toData: pass, fromData: pass };
}

const fits = (value: unknown, bits: number): value is bigint =>
  typeof value === "bigint" && BigInt.asIntN(bits, value) === value;

const hasLength = (data: Data, length: number): data is Uint8Array =>
  isBytes(data) && data.length === length;

const NATURAL = same("a bigint from 0 to 2^63 - 1", (value) => fits(value, 64) && value >= 0n);

const SCALARS: Record<Kind, Scalar> = {
  Nat: NATURAL,
  Stack: NATURAL,
  Int: same("a bigint of 64 bits", (value) => fits(value, 64)),
  Bool: same("a boolean", (value) => typeof value === "boolean"),
  String: same(
    "a string of no more bytes",
    (value, bound) =>
      typeof value === "string" &&
      !/\p{Surrogate}/u.test(value) &&
      new TextEncoder().encode(value).length <= bound,
  ),
  Bytes: same(
    "a Uint8Array of no more bytes",
    (value, bound) => isBytes(value) && value.length <= bound,
  ),
  Wide: {
    wanted: "a bigint of 256 bits",
    toData(value) {
      if (!fits(value, WIDE_BITS)) return undefined;
      const isSmall = BigInt.asIntN(64, value) === value;
      return isSmall ? value : numberToBytesBE(BigInt.asUintN(WIDE_BITS, value), WIDE_BYTES);
    },
    fromData(data) {
      if (hasLength(data, WIDE_BYTES)) return BigInt.asIntN(WIDE_BITS, bytesToNumberBE(data));
      return typeof data === "bigint" ? data : undefined;
    },
  },
  Address: {
    wanted: "a tg1… or a Purse",
    toData: (value) =>
      typeof value === "string" || value instanceof Purse ? address(value) : undefined,
    fromData: (data) => (hasLength(data, HASH_BYTES) ? formatAddress(toHex(data)) : undefined),
  },
  Asset: {
    wanted: "an id in hexadecimal",
    toData: (value) => (typeof value === "string" ? hex.decode(checkHash(value)) : undefined),
    fromData: (data) => (hasLength(data, HASH_BYTES) ? toHex(data) : undefined),
  },
};

function scalarOf(shape: string): [Scalar, bound: number] {
  const [kind = "", bound] = shape.split(/[<>]/);
  demand(Object.hasOwn(SCALARS, kind), `this release does not know the type ${shape}`);
  return [SCALARS[kind as Kind], Number(bound)];
}

const isNamed = (columns: Columns) => columns.every(([name]) => name !== "");

/** As the API spells it, which is without the columns' names. */
export function spell(shape: Shape): string {
  if (typeof shape === "string") return shape;
  if ("oneOf" in shape) return MEMBER;
  if ("list" in shape) return `List<${spell(shape.list)}, ${shape.max}>`;
  return `(${shape.map(([, part]) => spell(part)).join(", ")})`;
}

/** @param path what to call the value in an error */
export function toData(shape: Shape, value: unknown, path: string): Data {
  if (typeof shape === "string") {
    const [scalar, bound] = scalarOf(shape);
    const data = scalar.toData(value, bound);
    demand(data !== undefined, `${path} has the type ${shape}, so it must be ${scalar.wanted}`);
    return data;
  }
  if ("oneOf" in shape) {
    const isMember = typeof value === "string" && shape.oneOf.includes(value);
    demand(isMember, `${path} must be one of ${shape.oneOf.join(", ")}`);
    return value;
  }
  if ("list" in shape) {
    demand(
      Array.isArray(value) && value.length <= shape.max,
      `${path} must be an array of at most ${shape.max} items`,
    );
    return Array.from(value, (item, i) => toData(shape.list, item, `${path}[${i}]`));
  }
  if (shape.length > 0) return { tuple: toFields(shape, value, path) };
  demand(value === null, `${path} has the type (), so it must be null`);
  return { tuple: [] };
}

/** The columns' values in order. Each must be there, and nothing else. */
export function toFields(columns: Columns, value: unknown, path: string): Data[] {
  const keys = columns.map(([name], i) => (isNamed(columns) ? name : String(i)));
  const given = entriesOf(value, path);
  for (const key of given.keys())
    demand(keys.includes(key), `${path} has no ${key}. It has ${keys.join(", ") || "nothing"}`);
  return columns.map(([, shape], i) => {
    const key = keys[i] ?? "";
    demand(given.has(key), `${path}.${key} is missing`);
    return toData(shape, given.get(key), `${path}.${key}`);
  });
}

/** The fields of a {@link Prefix}. */
export function toPrefix(key: Shape, value: unknown, path: string): Data[] {
  if (typeof key === "string" || !("length" in key) || key.length === 0)
    return [toData(key, value, path)];
  return toFields(key.slice(0, entriesOf(value, path).size), value, path);
}

function entriesOf(value: unknown, path: string): Map<string, unknown> {
  demand(typeof value === "object" && value !== null, `${path} must be an object or an array`);
  return new Map(Object.entries(value));
}

/** @param misfit is told of each part that is not of its shape, which then stays as it came */
export function fromData(
  shape: Shape,
  data: Data | undefined,
  misfit: (message: string) => void = (message) => {
    throw new MalformedError(message);
  },
): unknown {
  const value = data === undefined ? undefined : read(shape, data, misfit);
  if (value !== undefined) return value;
  misfit(
    typeof shape === "object" && "oneOf" in shape
      ? "the service gave a member that these bindings lack: write them again"
      : `the service gave a value that is no ${spell(shape)}`,
  );
  return data;
}

function read(shape: Shape, data: Data, misfit: (message: string) => void): unknown {
  if (typeof shape === "string") return scalarOf(shape)[0].fromData(data);
  if ("oneOf" in shape)
    return typeof data === "string" && shape.oneOf.includes(data) ? data : undefined;
  if ("list" in shape)
    return Array.isArray(data)
      ? data.map((item: Data) => fromData(shape.list, item, misfit))
      : undefined;
  if (!(data instanceof Object && "tuple" in data) || data.tuple.length !== shape.length)
    return undefined;
  if (shape.length === 0) return null;
  const fields = shape.map(
    ([name, part], i) => [name, fromData(part, data.tuple[i], misfit)] as const,
  );
  return isNamed(shape) ? Object.fromEntries(fields) : fields.map(([, field]) => field);
}
