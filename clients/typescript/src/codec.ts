import { Buffer } from "node:buffer";
import { createHash } from "node:crypto";
import { utf8 } from "@scure/base";

/** 32 bytes as 64 lower-case hexadecimal digits: an id, an address, a digest or a public key. */
export type Hash = string;

export const HASH_BYTES = 32;
/** The longest chain of checkpoints. Only a receipt has longer lists. */
export const LIST_ITEMS_MAX = 1 << 16;

/** Bytes, a file or a value that break the rules of their format. */
export class MalformedError extends Error {
  override readonly name = "MalformedError";
}

export function demand(holds: boolean, rule: string): asserts holds {
  if (!holds) throw new MalformedError(rule);
}

export function checkHash(value: string): Hash {
  demand(/^[0-9a-f]{64}$/.test(value), `expected 64 lower-case hexadecimal digits, not "${value}"`);
  return value;
}

export function hashOf(bytes: Uint8Array): Hash {
  return createHash("sha256").update(bytes).digest("hex");
}

export function toHex(bytes: Uint8Array): string {
  return Buffer.from(bytes.buffer, bytes.byteOffset, bytes.length).toString("hex");
}

function int64(value: bigint): bigint {
  demand(BigInt.asIntN(64, value) === value, `${value} does not fit in 64 bits`);
  return value;
}

/** Writes the network's binary encoding, in which each value has exactly one form. */
export class Encoder {
  readonly #parts: Uint8Array[] = [];

  /** Starts with the letter that keeps one kind of hash apart from the others. */
  static tagged(letter: string): Encoder {
    return new Encoder().u8(letter.charCodeAt(0));
  }

  raw(bytes: Uint8Array): this {
    this.#parts.push(bytes);
    return this;
  }

  u8(value: number): this {
    return this.raw(Uint8Array.of(value));
  }

  bool(value: boolean): this {
    return this.u8(value ? 1 : 0);
  }

  nat(value: number): this {
    demand(Number.isSafeInteger(value) && value >= 0, `${value} is not a natural number`);
    return this.#unsigned(BigInt(value));
  }

  signed(value: bigint): this {
    return this.#unsigned((int64(value) << 1n) ^ (value >> 63n));
  }

  fixed64(value: bigint): this {
    const bytes = new Uint8Array(8);
    new DataView(bytes.buffer).setBigInt64(0, int64(value));
    return this.raw(bytes);
  }

  hash(value: Hash): this {
    return this.raw(Buffer.from(checkHash(value), "hex"));
  }

  bytes(value: Uint8Array): this {
    return this.nat(value.length).raw(value);
  }

  text(value: string): this {
    demand(!/\p{Surrogate}/u.test(value), "text holds half of a surrogate pair");
    return this.bytes(utf8.decode(value));
  }

  list<T>(items: readonly T[], write: (item: T) => unknown): this {
    this.nat(items.length);
    for (const item of items) write(item);
    return this;
  }

  toBytes(): Uint8Array {
    const bytes = new Uint8Array(this.#parts.reduce((sum, part) => sum + part.length, 0));
    let offset = 0;
    for (const part of this.#parts) {
      bytes.set(part, offset);
      offset += part.length;
    }
    return bytes;
  }

  digest(): Hash {
    return hashOf(this.toBytes());
  }

  #unsigned(value: bigint): this {
    const bytes = [];
    let rest = value;
    for (; rest >= 0x80n; rest >>= 7n) bytes.push(Number(rest & 0x7fn) | 0x80);
    return this.raw(Uint8Array.of(...bytes, Number(rest)));
  }
}

const UTF_8 = new TextDecoder("utf-8", { fatal: true, ignoreBOM: true });

/** Reads what {@link Encoder} wrote, and throws {@link MalformedError} on anything else. */
export class Decoder {
  readonly #buffer: Uint8Array;
  #position = 0;
  #isSkimming = false;

  constructor(buffer: Uint8Array) {
    this.#buffer = buffer;
  }

  /** Reads one value that must fill the bytes. */
  static whole<T>(bytes: Uint8Array, read: (from: Decoder) => T): T {
    const from = new Decoder(bytes);
    const value = read(from);
    demand(from.isAtEnd, "bytes follow the end");
    return value;
  }

  get isAtEnd(): boolean {
    return this.#position === this.#buffer.length;
  }

  /** A value, and the bytes that it was read from. */
  withBytes<T>(read: (from: Decoder) => T): [T, Uint8Array] {
    const start = this.#position;
    return [read(this), this.#buffer.subarray(start, this.#position)];
  }

  /**
   * The bytes of a value, found without building its lists, hashes or texts. One byte can make an
   * item that takes microseconds, so what has no limit is only skimmed until it has been proved.
   */
  skim(read: (from: Decoder) => unknown): Uint8Array {
    this.#isSkimming = true;
    try {
      return this.withBytes(read)[1];
    } finally {
      this.#isSkimming = false;
    }
  }

  raw(length: number): Uint8Array {
    return this.#buffer.subarray(this.#skip(length), this.#position);
  }

  u8(): number {
    return this.#buffer[this.#skip(1)] ?? 0;
  }

  tag<T>(constants: readonly T[]): T {
    const index = this.u8();
    const constant = constants[index];
    demand(constant !== undefined, `unknown tag ${index}`);
    return constant;
  }

  bool(): boolean {
    return this.tag([false, true]);
  }

  version(known: number, format: string): void {
    const found = this.u8();
    demand(found === known, `${format} has version ${found}, but this release reads ${known}`);
  }

  /** An amount of tokens, which may be past 2^53. */
  tokens(): bigint {
    return int64(this.#unsigned());
  }

  /** A height, a time or a count. */
  nat(): number {
    if ((this.#buffer[this.#position] ?? 0) < 0x80) return this.u8();
    const value = Number(this.#unsigned());
    demand(Number.isSafeInteger(value), "a number is too large");
    return value;
  }

  signed(): bigint {
    const zigzag = this.#unsigned();
    return int64((zigzag >> 1n) ^ -(zigzag & 1n));
  }

  fixed64(): bigint {
    return BigInt.asIntN(64, BigInt(`0x${toHex(this.raw(8))}`));
  }

  hash(): Hash {
    const bytes = this.raw(HASH_BYTES);
    return this.#isSkimming ? "" : toHex(bytes);
  }

  bytes(): Uint8Array {
    return this.raw(this.nat());
  }

  text(): string {
    if (this.#isSkimming) {
      this.#skip(this.nat());
      return "";
    }
    const bytes = this.bytes();
    try {
      return UTF_8.decode(bytes);
    } catch {
      throw new MalformedError("text is not UTF-8");
    }
  }

  /** Each item takes at least a byte, so a false count ends with the bytes. */
  list<T>(read: (from: Decoder) => T, countMax = LIST_ITEMS_MAX): T[] {
    const count = this.nat();
    demand(count <= countMax, "a list is too long");
    const items = [];
    for (let left = count; left > 0; left--) {
      const item = read(this);
      if (!this.#isSkimming) items.push(item);
    }
    return items;
  }

  /** Returns where the bytes began. */
  #skip(length: number): number {
    demand(length <= this.#buffer.length - this.#position, "the bytes end early");
    this.#position += length;
    return this.#position - length;
  }

  #unsigned(): bigint {
    let value = 0n;
    for (let shift = 0n; shift < 64n; shift += 7n) {
      const next = this.u8();
      value |= BigInt(next & 0x7f) << shift;
      if (next < 0x80) {
        demand(next > 0 || shift === 0n, "a number is not in its shortest form");
        return value;
      }
    }
    throw new MalformedError("a number is too large");
  }
}
