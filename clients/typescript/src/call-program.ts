// Builds the atomic block that calls one method. vectors/calls.txt holds its tags and prices to
// those of the kernel, and its bytes to the Java client's.
import { Encoder, HASH_BYTES } from "./codec.js";
import { SERVICE_VERSION } from "./header.js";
import { type Sort, SORT_TAGS } from "./program.js";
import {
  bytesMax,
  type Cost,
  counted,
  hasStack,
  type Signature,
  type Type,
  writeSignature,
  writeType,
} from "./signature.js";

export const IMPORT = "service";

export const ASSET_SUFFIX = ".asset";

const FIRST_NAMED_ASSET = 2;
const ASSET: Type = { kind: "Asset", bound: HASH_BYTES, parts: [] };
const WALLET = 1;
const MONEY = 0;
const TERM_TICKS = 2;
const INVOKE_TICKS = 200;
const BYTES_PER_TICK = 8;

const TAGS = {
  absent: 0,
  input: 3,
  local: 5,
  block: 7,
  let: 8,
  apply: 17,
  invoke: 22,
  bind: 25,
  fields: 26,
};

const PRIMITIVES = {
  tuple: { tag: 15, steps: 1, work: 8 },
  count: { tag: 38, steps: 1, work: 8 },
  move: { tag: 41, steps: 0, work: 400 },
};

const SORT_OF: Record<Type["kind"], Sort> = {
  Int: "Int",
  Nat: "Nat",
  Wide: "Any",
  Bool: "Bool",
  Address: "Address",
  Asset: "Address",
  String: "String",
  Bytes: "ByteArray",
  List: "List",
  Tuple: "Any",
  Stack: "Nat",
};

/** The stacks that need not be of tokens. The block takes each one's asset, after all else. */
export function stacksOfAssets({ parameters }: Signature): Signature["parameters"] {
  return parameters.filter(({ type }) => hasStack(type) && type.bound !== 0);
}

export function callProgram(method: Signature): Uint8Array {
  const types = method.parameters.map(({ type }) => type);
  const drawn = types.flatMap((type, index) => (hasStack(type) ? [index] : []));
  const stacks = stacksOfAssets(method);
  const parameters = [
    ...method.parameters,
    ...stacks.map(({ name }) => ({ name: name + ASSET_SUFFIX, type: ASSET })),
  ];
  const out = writeHeader({ ...method, parameters }, drawn, new Encoder().u8(SERVICE_VERSION));

  out.list(parameters, ({ type }) => writeType(counted(type), out));
  let nextAsset = FIRST_NAMED_ASSET + types.length;
  out.list(types.filter(hasStack), (type) =>
    writeType(type.bound === 0 ? type : { ...type, bound: nextAsset++ }, out),
  );
  writeSignature(method, out.nat(1).nat(1)); // one method of one import
  out.bool(false); // no service

  const { code, cost, slots } = new Entry(method, drawn);
  const unnamed = { name: "", isPublic: false, isView: false, parameters: [] };
  writeSignature({ ...unnamed, result: counted(method.result), cost }, noPosition(out));
  out.nat(slots).raw(code.toBytes());
  return out.nat(0).text("").toBytes(); // no loops, and no source
}

function writeHeader(method: Signature, drawn: readonly number[], out: Encoder): Encoder {
  out.list(method.parameters, ({ name, type }) =>
    out.text(name).u8(SORT_TAGS.indexOf(SORT_OF[type.kind])),
  );
  out.list(["payer", "wallet"], (purse) => out.text(purse));
  out.list([IMPORT], (name) => out.text(name).nat(0));
  out.nat(0).nat(0).nat(0); // no publications, open names or formulas
  return out.list(drawn, (parameter) => {
    out.nat(WALLET).u8(MONEY).nat(0).nat(1).nat(1); // no constant, and one term times 1
    out
      .nat(parameter + 1)
      .nat(0)
      .signed(0n)
      .u8(0);
  });
}

function noPosition(out: Encoder): Encoder {
  return out.nat(0).nat(0);
}

/** The block's terms, with what the checker will find that they need. */
class Entry {
  readonly code = new Encoder();
  readonly cost: Cost;
  slots: number;

  constructor({ parameters, result, cost }: Signature, drawn: readonly number[]) {
    const resultTicks = Math.floor(bytesMax(counted(result)) / BYTES_PER_TICK);
    this.cost = { ...cost, steps: cost.steps + 1, work: cost.work + INVOKE_TICKS + resultTicks };
    this.slots = drawn.length;

    if (hasStack(result)) {
      this.#begin("block").nat(2);
      this.#begin("let");
      this.#bind(result);
    }
    noPosition(this.#begin("invoke"))
      .nat(0)
      .nat(0)
      .nat(WALLET + 1);
    this.code.list([...parameters.keys()], (index) => {
      if (drawn.includes(index))
        this.#apply("move", [drawn.indexOf(index)], (slot) => this.#local(slot));
      else this.#begin("input").nat(index);
    });
    this.code.u8(TAGS.absent);
    if (hasStack(result)) {
      this.slots = drawn.length;
      this.#count(result);
    }
  }

  #bind(type: Type): void {
    if (type.parts.some(hasStack))
      this.#begin("fields").list(type.parts, (part) => this.#bind(part));
    else this.#begin("bind").nat(this.slots++);
  }

  /** Reads the slots that were bound, in the same order. */
  #count(type: Type): void {
    if (type.parts.some(hasStack)) {
      this.#apply("tuple", type.parts, (part) => this.#count(part));
    } else if (hasStack(type)) {
      this.cost.room++;
      this.#apply("count", [this.slots++], (slot) => this.#local(slot));
    } else {
      this.#local(this.slots++);
    }
  }

  #apply<T>(
    name: keyof typeof PRIMITIVES,
    operands: readonly T[],
    write: (operand: T) => unknown,
  ): void {
    const { tag, steps, work } = PRIMITIVES[name];
    this.cost.steps += steps;
    this.cost.work += work;
    noPosition(this.#begin("apply")).u8(tag).list(operands, write).u8(TAGS.absent);
  }

  #local(slot: number): Encoder {
    return this.#begin("local").nat(slot);
  }

  #begin(tag: keyof typeof TAGS): Encoder {
    this.cost.work += TERM_TICKS;
    return this.code.u8(TAGS[tag]);
  }
}
