import { decodeCertificate } from "./assembler.js";
import { Decoder, demand, Encoder, joined } from "./codec.js";
import { decodeCheckpoint } from "./committee.js";
import { keyOf, keysOf, type News, type Subject } from "./events.js";
import type { Timing } from "./failover.js";
import { readCuts } from "./feed.js";
import type { History } from "./history.js";
import { formatCursor, type Leg } from "./place.js";
import { ApiError } from "./problem.js";
import { skimReceiptAndPath, VERSION } from "./proofs.js";
import type { ProvedCut } from "./proved-cuts.js";
import type { Roster } from "./roster.js";
import { inTurns } from "./turns.js";

/** A receipt costs about so many times more in pages than in a cut. */
const PAGES_COST = 8;
/** Each receipt's proof holds the checkpoints from its own to the end of the answer. */
const HEIGHTS_MAX = 32;
/** A validator may have a certificate for only one height in 32. */
const CHAIN_MAX = 1 + HEIGHTS_MAX + 32;
const ITEMS_MIN = 50;
const REST_MS = 600_000;
const FULL = Uint8Array.of(VERSION);
const NONE = new Uint8Array();

/**
 * Catches up on a subject that has much of the network's traffic by reading whole cuts. That is
 * cheaper than several validators' pages, and proves that nothing is left out. See
 * journal/fast-reads.md.
 */
export class BusySubjects {
  /** Cuts may be too large for the link, and each try would then cost all of the patience. */
  #restEndMs = 0;

  constructor(
    private readonly roster: Roster,
    private readonly timing: Timing,
  ) {}

  /** What follows a page that ended where the leg begins, unless that is better read in pages. */
  async after(
    subject: Subject,
    leg: Leg,
    last: History | undefined,
    signal: AbortSignal,
  ): Promise<History | undefined> {
    if (last === undefined || !isBusy(last) || performance.now() < this.#restEndMs) return;
    const first = leg.heightPast(leg.from);
    try {
      const cuts = await readCuts(this.roster, this.timing, [first, HEIGHTS_MAX], signal);
      const items = await inTurns(newsIn(cuts, subject, leg), signal);
      return { ...last, items, cursor: String(first + cuts.length - 1) };
    } catch (thrown) {
      const isAtHead = thrown instanceof ApiError && thrown.code === "behind";
      if (!isAtHead && !signal.aborted) this.#restEndMs = performance.now() + REST_MS;
      return undefined;
    }
  }
}

function* newsIn(cuts: readonly ProvedCut[], subject: Subject, leg: Leg) {
  const key = keyOf(subject);
  const items: News[] = [];
  const { chain, votes } = decodeCertificate(new Decoder(cuts[0]?.certificate ?? NONE), "full");
  demand(chain.length <= CHAIN_MAX, "the chain is too long to go into every proof");
  for (const [below, { cut, encoded, tree }] of cuts.entries()) {
    const out = new Encoder();
    const certificate = out
      .list(chain.slice(below + 1), ([, it]) => out.raw(it))
      .raw(votes)
      .toBytes();
    for (const [index, receipt] of cut.receipts.entries()) {
      if (!leg.isPast([cut.height, index], leg.from) || !keysOf(receipt).includes(key)) continue;
      const proof = joined([FULL, encoded[index] ?? NONE, tree.path(index), certificate]);
      const cursor = formatCursor([cut.height, index]);
      if (items.push({ receipt: { ...receipt, proof }, cursor }) % ITEMS_MIN === 0) yield;
    }
  }
  return items;
}

function isBusy({ items, more }: History): boolean {
  const [first, last] = [items[0], items.at(-1)];
  if (!more || items.length < ITEMS_MIN || first === undefined || last === undefined) return false;
  return countAt(last) - countAt(first) <= PAGES_COST * items.length;
}

/** Of all the network's receipts, up to the end of this one's cut. */
function countAt({ receipt }: News): number {
  const from = new Decoder(receipt.proof.subarray(1));
  skimReceiptAndPath(from);
  from.nat();
  return decodeCheckpoint(from).receiptCount;
}
