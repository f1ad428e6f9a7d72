import { type Decoder, demand, type Encoder } from "./codec.js";

/** In the order of their tags. */
const KINDS = [
  "Int",
  "Nat",
  "Wide",
  "Bool",
  "Address",
  "Asset",
  "String",
  "Bytes",
  "List",
  "Tuple",
  "Stack",
] as const;
const PARTS_MAX = 48;
const NODE_BYTES = 8;
const WIDE_BYTES = 32;

/** A type of a service. Its bound is a greatest length, or a stack's asset. */
export interface Type {
  readonly kind: (typeof KINDS)[number];
  readonly bound: number;
  readonly parts: readonly Type[];
}

export interface Cost {
  steps: number;
  room: number;
  work: number;
}

/** All that a caller knows of a method. */
export interface Signature {
  readonly name: string;
  readonly isPublic: boolean;
  readonly isView: boolean;
  readonly parameters: readonly { readonly name: string; readonly type: Type }[];
  readonly result: Type;
  readonly cost: Readonly<Cost>;
}

export function readSignature(from: Decoder): Signature {
  return {
    name: from.text(),
    isPublic: from.bool(),
    isView: from.bool(),
    parameters: from.list(() => ({ name: from.text(), type: readType(from, 1) })),
    result: readType(from, 1),
    cost: { steps: from.nat(), room: from.nat(), work: from.nat() },
  };
}

export function writeSignature(method: Signature, out: Encoder): Encoder {
  out.text(method.name).bool(method.isPublic).bool(method.isView);
  out.list(method.parameters, ({ name, type }) => writeType(type, out.text(name)));
  const { steps, room, work } = method.cost;
  return writeType(method.result, out).nat(steps).nat(room).nat(work);
}

export function readType(from: Decoder, depth: number): Type {
  demand(depth <= PARTS_MAX, "a type is nested too deep");
  return {
    kind: from.tag(KINDS),
    bound: from.nat(),
    parts: from.list(() => readType(from, depth + 1), PARTS_MAX),
  };
}

export function writeType({ kind, bound, parts }: Type, out: Encoder): Encoder {
  return out
    .u8(KINDS.indexOf(kind))
    .nat(bound)
    .list(parts, (part) => writeType(part, out));
}

export function hasStack({ kind, parts }: Type): boolean {
  return kind === "Stack" || parts.some(hasStack);
}

/** The same with a Nat for each stack. */
export function counted(type: Type): Type {
  return type.kind === "Stack"
    ? { kind: "Nat", bound: 0, parts: [] }
    : { ...type, parts: type.parts.map(counted) };
}

/** The size of the largest value of a type that has no stack. */
export function bytesMax({ kind, bound, parts }: Type): number {
  const inside = parts.reduce((sum, part) => sum + bytesMax(part), 0);
  if (kind === "Wide") return NODE_BYTES + WIDE_BYTES;
  return NODE_BYTES + (kind === "List" ? bound * inside : bound + inside);
}

/** As the API spells it. */
export function spellType({ kind, bound, parts }: Type): string {
  const inside = parts.map(spellType).join(", ");
  if (kind === "Tuple") return `(${inside})`;
  if (kind === "List") return `List<${inside}, ${bound}>`;
  if (kind === "Stack") return bound === 0 ? kind : "Stack<_>";
  return kind === "String" || kind === "Bytes" ? `${kind}<${bound}>` : kind;
}
