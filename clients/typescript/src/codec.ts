import { platform } from "./platform.js";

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
  if (/^[0-9a-f]{64}$/.test(value)) return value;
  throw new MalformedError(`expected 64 lower-case hexadecimal digits, not "${value}"`);
}

export function hashOf(bytes: Uint8Array): Hash {
  return platform.sha256(bytes);
}

export function toHex(bytes: Uint8Array): string {
  return platform.hexIn(bytes)(0, bytes.length);
}

/** For any number of pieces, which spread into arguments could overflow the stack. */
export function joined(pieces: readonly Uint8Array[]): Uint8Array {
  const whole = new Uint8Array(pieces.reduce((sum, { length }) => sum + length, 0));
  let at = 0;
  for (const piece of pieces) {
    whole.set(piece, at);
    at += piece.length;
  }
  return whole;
}

function int64(value: bigint): bigint {
  if (BigInt.asIntN(64, value) === value) return value;
  throw new MalformedError(`${value} does not fit in 64 bits`);
}

const FIXED_64_BYTES = new Uint8Array(8);
const FIXED_64 = new DataView(FIXED_64_BYTES.buffer);

/** Writes the network's binary encoding, in which each value has exactly one form. */
export class Encoder {
  #buffer = platform.allocate(128);
  #length = 0;

  /** Starts with the letter that keeps one kind of hash apart from the others. */
  static tagged(letter: string): Encoder {
    return new Encoder().u8(letter.charCodeAt(0));
  }

  raw(bytes: Uint8Array): this {
    const at = this.#take(bytes.length);
    this.#buffer.set(bytes, at);
    return this;
  }

  u8(value: number): this {
    const at = this.#take(1);
    this.#buffer[at] = value;
    return this;
  }

  bool(value: boolean): this {
    return this.u8(value ? 1 : 0);
  }

  nat(value: number): this {
    if (!Number.isSafeInteger(value) || value < 0)
      throw new MalformedError(`${value} is not a natural number`);
    let rest = value;
    for (; rest >= 0x80; rest = Math.floor(rest / 0x80)) this.u8((rest % 0x80) | 0x80);
    return this.u8(rest);
  }

  tokens(value: bigint): this {
    demand(value >= 0n, "a number of tokens is not negative");
    return this.#unsigned(int64(value));
  }

  signed(value: bigint): this {
    return this.#unsigned((int64(value) << 1n) ^ (value >> 63n));
  }

  fixed64(value: bigint): this {
    FIXED_64.setBigInt64(0, int64(value));
    return this.raw(FIXED_64_BYTES);
  }

  hash(value: Hash): this {
    return this.raw(platform.fromHex(checkHash(value)));
  }

  bytes(value: Uint8Array): this {
    return this.nat(value.length).raw(value);
  }

  text(value: string): this {
    demand(!/\p{Surrogate}/u.test(value), "text holds half of a surrogate pair");
    return this.bytes(platform.fromText(value));
  }

  list<T>(items: readonly T[], write: (item: T) => unknown): this {
    this.nat(items.length);
    for (const item of items) write(item);
    return this;
  }

  toBytes(): Uint8Array {
    return new Uint8Array(this.#buffer.subarray(0, this.#length));
  }

  get length(): number {
    return this.#length;
  }

  digest(): Hash {
    return hashOf(this.#buffer.subarray(0, this.#length));
  }

  #unsigned(value: bigint): this {
    let rest = value;
    for (; rest >= 0x80n; rest >>= 7n) this.u8(Number(rest & 0x7fn) | 0x80);
    return this.u8(Number(rest));
  }

  /** Makes room, and returns where it begins. */
  #take(length: number): number {
    const at = this.#length;
    this.#length += length;
    if (this.#length > this.#buffer.length) {
      const larger = platform.allocate(2 * this.#length);
      larger.set(this.#buffer.subarray(0, at));
      this.#buffer = larger;
    }
    return at;
  }
}

const UTF_8 = new TextDecoder("utf-8", { fatal: true, ignoreBOM: true });

/** Reads what {@link Encoder} wrote, and throws {@link MalformedError} on anything else. */
export class Decoder {
  readonly #buffer: Uint8Array;
  #hexOf: ((start: number, end: number) => string) | undefined;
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
    if (constant === undefined) throw new MalformedError(`unknown tag ${index}`);
    return constant;
  }

  bool(): boolean {
    return this.tag([false, true]);
  }

  version(known: number, format: string): void {
    const found = this.u8();
    if (found !== known)
      throw new MalformedError(`${format} has version ${found}, but this release reads ${known}`);
  }

  /** An amount of tokens, which may be past 2^53. */
  tokens(): bigint {
    return int64(BigInt(this.#unsigned()));
  }

  /** A height, a time or a count. */
  nat(): number {
    if ((this.#buffer[this.#position] ?? 0) < 0x80) return this.u8();
    const value = Number(this.#unsigned());
    demand(Number.isSafeInteger(value), "a number is too large");
    return value;
  }

  /** A number that a signer chose freely. Past 2^53 it is rounded, and cannot be encoded again. */
  roughNat(): number {
    return Number(this.tokens());
  }

  signed(): bigint {
    const zigzag = BigInt(this.#unsigned());
    return int64((zigzag >> 1n) ^ -(zigzag & 1n));
  }

  fixed64(): bigint {
    return BigInt.asIntN(64, BigInt(`0x${toHex(this.raw(8))}`));
  }

  hash(): Hash {
    const at = this.#skip(HASH_BYTES);
    if (this.#isSkimming) return "";
    return (this.#hexOf ??= platform.hexIn(this.#buffer))(at, this.#position);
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

  /** Its first seven bytes are added up as a `number`, which holds them exactly and is quicker. */
  #unsigned(): bigint | number {
    let [low, high] = [0, 0];
    for (let place = 0; place < 10; place++) {
      const next = this.u8();
      if (place < 7) low += (next & 0x7f) * 0x80 ** place;
      else high += (next & 0x7f) << (7 * (place - 7));
      if (next < 0x80) {
        demand(next > 0 || place === 0, "a number is not in its shortest form");
        return high === 0 ? low : (BigInt(high) << 49n) | BigInt(low);
      }
    }
    throw new MalformedError("a number is too large");
  }
}
