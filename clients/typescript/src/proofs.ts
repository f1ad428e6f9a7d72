import { Decoder, demand, Encoder, type Hash, HASH_BYTES } from "./codec.js";
import { type Checkpoint, type Committee, readChain } from "./committee.js";
import type { Window } from "./deployment.js";
import { decodeReceipt, isFinal, type Receipt, skimReceipt } from "./receipt.js";
import { hasEarlier } from "./run.js";

export const VERSION = 1;
export const SHORT_VERSION = 2;
const LEAF_TAG = 0;
const BRANCH_TAG = 0x10;
const FAN_OUT = 4;
const PURSES_CHILD = 0;
const PATH_STEPS_MAX = 64;

/** A value that has been verified, and the bytes with which anyone can verify it again. */
export type Certified<T> = T & { readonly proof: Uint8Array };

export interface Balance {
  readonly address: Hash;
  readonly tokens: bigint;
  readonly height: number;
  readonly timeMs: number;
}

/** What a client will take as a receipt's proof. `short` takes whichever comes first. */
export type ReceiptForm = "full" | "short";

export function formOf({ proof }: Certified<Receipt>): ReceiptForm {
  return proof[0] === SHORT_VERSION ? "short" : "full";
}

/** That of a proof that has been verified. It may be later than its receipt. */
export function checkpointOf({ proof }: Certified<Receipt>): Checkpoint {
  const from = new Decoder(proof.subarray(1));
  skimReceipt(from);
  decodePath(from);
  return readChain(from).first;
}

/**
 * The receipt in a proof. Throws unless the committee issued it. The caller checks its id.
 *
 * @param window the deployment's, to take the short form too. A short proof from before it is refused
 */
export function verifyReceipt(
  proof: Uint8Array,
  committee: Committee,
  window?: Window,
): Certified<Receipt> {
  const read = (from: Decoder) => readPlacedReceipt(from, committee, window).receipt;
  return { ...Decoder.whole(proof, read), proof };
}

/**
 * Reads a receipt, and throws unless the committee issued it. The short form takes a window.
 * `turns` says whether each turn from the top of the checkpoint's own cut is to the right.
 */
export function readPlacedReceipt(
  from: Decoder,
  committee: Committee,
  window?: Window,
): { receipt: Receipt; checkpoint: Checkpoint; turns: boolean[] } {
  const version = from.u8();
  const isShort = version === SHORT_VERSION && window !== undefined;
  demand(
    isShort || version === VERSION,
    `a certified receipt of version ${version} is not taken here`,
  );
  const bytes = skimReceipt(from);
  const path = decodePath(from);
  const root = path.reduce(
    (node, { isLeft, sibling }) => (isLeft ? join(sibling, node) : join(node, sibling)),
    leafOf(bytes),
  );
  const checkpoint = isShort
    ? committee.readShortCertified(from, window.fromMs)
    : committee.readCertified(from);
  demand(checkpoint.receiptsRoot === root, "the receipt is not in its checkpoint");
  const receipt = Decoder.whole(bytes, decodeReceipt);
  demand(!isShort || mayBeShort(receipt), "this receipt needs the full certificate");
  const turns = path.slice(0, -1).map(({ isLeft }) => isLeft);
  return { receipt, checkpoint, turns: turns.reverse() };
}

/** The balance in a proof. Throws unless it was true. The caller checks its address and age. */
export function verifyBalance(proof: Uint8Array, committee: Committee): Certified<Balance> {
  return Decoder.whole(proof, (from) => {
    from.version(VERSION, "the certified balance");
    const address = from.hash();
    const key = new Encoder().hash(address).digest();
    const { value, root } = readWay(
      from,
      PURSES_CHILD,
      key,
      () => from.tokens(),
      (out, tokens) => out.fixed64(tokens),
    );
    const { stateRoot, height, timeMs } = committee.readCertified(from);
    demand(stateRoot === root, "the balance is not in its checkpoint");
    return { address, tokens: value ?? 0n, height, timeMs, proof };
  });
}

/** Reads the branches and the leaf where a key belongs: its value, if any, and the root above them. */
export function readWay<T>(
  from: Decoder,
  rootChild: number,
  key: Hash,
  read: () => T,
  write: (out: Encoder, value: T) => unknown,
): { value: T | undefined; root: Hash } {
  const branches = from.list(decodeBranch);
  demand(
    branches.length >= 1 && branches.length <= HASH_BYTES * FAN_OUT,
    "the proof has too few or too many branches",
  );
  const entries = from.list(() => ({ key: from.hash(), value: read() }));
  const leaf = new Encoder().u8(LEAF_TAG);
  for (const entry of entries) write(leaf.hash(entry.key), entry.value);
  const root = branches.reduceRight(
    (node, { largeChildren, siblings }, level) => {
      const out = new Encoder().u8(BRANCH_TAG + largeChildren);
      const place = level === 0 ? rootChild : digit(key, level - 1);
      for (const child of siblings.toSpliced(place, 0, node)) out.hash(child);
      return out.digest();
    },
    entries.length === 0 ? "00".repeat(HASH_BYTES) : leaf.digest(),
  );
  return { value: entries.find((entry) => entry.key === key)?.value, root };
}

function decodePath(from: Decoder) {
  return from.list(() => ({ isLeft: from.bool(), sibling: from.hash() }), PATH_STEPS_MAX);
}

/** A receipt and its path, not yet proved. */
export function skimReceiptAndPath(from: Decoder): Uint8Array {
  return from.withBytes(() => [skimReceipt(from), decodePath(from)])[1];
}

export function leafOf(receipt: Uint8Array): Hash {
  return Encoder.tagged("R").raw(receipt).digest();
}

/** A cut's receipts are paired level by level, and their top is joined to the root before. */
export class ReceiptTree {
  readonly root: Hash;
  readonly #levels: (readonly Hash[])[] = [];

  constructor(
    private readonly rootBefore: Hash,
    leaves: readonly Hash[],
  ) {
    let level = leaves;
    for (; level.length > 1; level = above(level)) this.#levels.push(level);
    this.root = level[0] === undefined ? rootBefore : join(rootBefore, level[0]);
  }

  /** The way from a leaf to the root, as a proof has it. */
  path(index: number): Uint8Array {
    const steps = this.#levels.flatMap((level, height) => {
      const position = index >> height;
      const sibling = level[position ^ 1];
      return sibling === undefined ? [] : [{ isLeft: position % 2 === 1, sibling }];
    });
    steps.push({ isLeft: true, sibling: this.rootBefore });
    const out = new Encoder();
    return out.list(steps, ({ isLeft, sibling }) => out.bool(isLeft).hash(sibling)).toBytes();
  }
}

function above(level: readonly Hash[]): Hash[] {
  return level.flatMap((left, i) => {
    const right = level[i + 1];
    return i % 2 === 1 ? [] : [right === undefined ? left : join(left, right)];
  });
}

function mayBeShort(receipt: Receipt): boolean {
  const hasExpired = receipt.status === "refused" && receipt.refusal.code === "expired";
  return isFinal(receipt) && !hasEarlier(receipt) && !hasExpired;
}

function join(left: Hash, right: Hash): Hash {
  return Encoder.tagged("J").hash(left).hash(right).digest();
}

function decodeBranch(from: Decoder) {
  const largeChildren = from.u8();
  // A larger number would wrap the tag round to that of a leaf.
  demand(largeChildren < 1 << FAN_OUT, "a branch has four children");
  return { largeChildren, siblings: [from.hash(), from.hash(), from.hash()] };
}

/** Keys are read two bits at a time from the top. */
function digit(key: Hash, depth: number): number {
  const nibble = parseInt(key.charAt(depth >> 1), 16);
  return depth % 2 === 0 ? nibble >> 2 : nibble & 3;
}
