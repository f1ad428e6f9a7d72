import { Decoder, demand } from "./codec.js";
import { type Committee, rulesOf } from "./committee.js";
import { keysOf } from "./events.js";
import type { Pages } from "./history.js";
import type { Peer } from "./peer.js";
import type { Place } from "./place.js";
import { ApiError } from "./problem.js";
import { leafOf, ReceiptTree, VERSION } from "./proofs.js";
import { decodeReceipt, type Receipt, skimReceipt } from "./receipt.js";
import { inTurns } from "./turns.js";

/** About 30 MB. */
const KEYS_MAX = 150_000;
const TURN_MS_MAX = 5_000;
const RECEIPTS_IN_A_STEP = 200;
const NOT_ITS_CHECKPOINTS = "the cut is not its checkpoint's";
/** The most cuts that one request can bring. */
export const HEIGHTS_MAX = 1000;
/** Twice such an answer still comes in time. */
const QUICK_MS = 3_000;
/** A request for fewer is slow from the crowd or the distance, more likely than from its size. */
export const FEW_HEIGHTS = 16;

/** The rules under which each receipt of a feed ran. It has no proof of its own to tell. */
export const rulesOfFed = new WeakMap<Receipt, number>();

/** All the receipts of one height, in their order. */
export interface Cut {
  readonly height: number;
  readonly timeMs: number;
  readonly receipts: readonly Receipt[];
}

/** A cut, and what a proof of each of its receipts is made of. */
export interface ProvedCut {
  readonly cut: Cut;
  readonly rules: number;
  readonly encoded: readonly Uint8Array[];
  readonly tree: ReceiptTree;
  /** Of the whole answer: the checkpoints from below its first cut, and the votes for the last. */
  readonly certificate: Uint8Array;
}

/** Where in one cut each subject's receipts are, by the subject's key. */
export type Contents = ReadonlyMap<string, readonly Place[]>;

/**
 * Reads whole cuts for all of a client's readers, one request at a time to each validator, and
 * remembers the last. So many followers who catch up together cost an archive little more than one.
 */
export class ProvedCuts {
  readonly #recent = new Map<number, Contents>();
  readonly #heightsMax = new Map<Peer, number>();
  #keys = 0;

  /** How many to ask for at once, so that they come in time on a thin link too. */
  heightsMaxAt(peer: Peer): number {
    return this.#heightsMax.get(peer) ?? FEW_HEIGHTS;
  }

  /** Those of a height, and of as many that follow it as come at once, up to `limit`. */
  async from(pages: Pages, first: number, limit: number): Promise<Contents[]> {
    if (this.#recent.has(first)) return this.#known(first, limit);
    const { committee, peer, signal, offTheClock } = pages;
    if (!(await peer.cutReads.take(AbortSignal.timeout(TURN_MS_MAX)))) {
      const message = `too many of this client's reads wait for cuts from ${peer.base}`;
      throw new ApiError("busy", message);
    }
    try {
      if (this.#recent.has(first)) return this.#known(first, limit);
      const askedMs = performance.now();
      const path = `/v1/cuts?from=${first}&limit=${Math.min(limit, this.heightsMaxAt(peer))}`;
      signal.throwIfAborted();
      const bytes = await peer.fetch({ path }, signal).catch((thrown: unknown) => {
        if (ApiError.of(thrown, "").code === "unreachable") this.#heightsMax.set(peer, 1);
        throw thrown;
      });
      const tookMs = performance.now() - askedMs;
      const all = await offTheClock(() =>
        verifyCuts(bytes, committee, [first, limit], signal, contentsOf),
      );
      this.#widen(peer, all.length, tookMs);
      return this.#noted(all, first);
    } finally {
      peer.cutReads.leave();
    }
  }

  #widen(peer: Peer, heights: number, tookMs: number): void {
    const wider = Math.min(2 * heights, tookMs < QUICK_MS ? HEIGHTS_MAX : FEW_HEIGHTS);
    this.#heightsMax.set(peer, Math.max(this.heightsMaxAt(peer), wider));
  }

  #known(first: number, limit: number): Contents[] {
    const known = [];
    for (let next; known.length < limit && (next = this.#recent.get(first + known.length));) {
      known.push(next);
    }
    return known;
  }

  #noted(all: Contents[], first: number): Contents[] {
    for (const [i, contents] of all.entries()) {
      if (!this.#recent.has(first + i)) this.#keys += 1 + contents.size;
      this.#recent.set(first + i, contents);
    }
    for (const [height, { size }] of this.#recent) {
      if (this.#keys <= KEYS_MAX) break;
      this.#recent.delete(height);
      this.#keys -= 1 + size;
    }
    return all;
  }
}

function contentsOf({ cut: { height, receipts } }: ProvedCut): Contents {
  const contents = new Map<string, Place[]>();
  for (const [index, receipt] of receipts.entries()) {
    const place = [height, index] as const;
    for (const key of new Set(keysOf(receipt))) {
      if (!contents.get(key)?.push(place)) contents.set(key, [place]);
    }
  }
  return contents;
}

export type Heights = readonly [first: number, limit: number];

/**
 * Throws unless these are all the receipts of some heights in a row. It yields to other work.
 *
 * @param keep makes what is kept of a cut
 */
export function verifyCuts<T>(
  bytes: Uint8Array,
  committee: Committee,
  heights: Heights,
  signal: AbortSignal,
  keep: (cut: ProvedCut) => T,
): Promise<T[]> {
  return inTurns(verify(new Decoder(bytes), committee, heights, keep), signal);
}

function* verify<T>(
  from: Decoder,
  committee: Committee,
  [first, limit]: Heights,
  keep: (cut: ProvedCut) => T,
) {
  from.version(VERSION, "the list of cuts");
  const count = from.nat();
  demand(count > 0 && count <= limit, "there are too few or too many cuts");
  let steps = 0;
  const cuts = [];
  while (cuts.length < count) {
    const receipts = [];
    for (const size = from.nat(); receipts.length < size;) {
      receipts.push(skimReceipt(from));
      if (++steps % RECEIPTS_IN_A_STEP === 0) yield;
    }
    cuts.push(receipts);
  }
  const [[start, ...above], certificate] = from.withBytes(() => committee.readCertifiedChain(from));
  demand(from.isAtEnd && start.height === first - 1, "the cuts are of other heights");
  const all: T[] = [];
  let below = start;
  for (const receipts of cuts) {
    const own = above[all.length];
    // The count comes first, so that a liar's cut is no dearer to add up than a true one.
    demand(own?.receiptCount === below.receiptCount + receipts.length, NOT_ITS_CHECKPOINTS);
    const tree = new ReceiptTree(below.receiptsRoot, receipts.map(leafOf));
    demand(own.receiptsRoot === tree.root, NOT_ITS_CHECKPOINTS);
    const decoded = [];
    for (const bytes of receipts) {
      decoded.push(Decoder.whole(bytes, decodeReceipt));
      if (++steps % RECEIPTS_IN_A_STEP === 0) yield;
    }
    const cut = { height: own.height, timeMs: own.timeMs, receipts: decoded };
    all.push(keep({ cut, rules: rulesOf(own), encoded: receipts, tree, certificate }));
    below = own;
  }
  return all;
}
