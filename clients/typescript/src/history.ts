import { Chains, type Claim, decodeCertificate, type Link } from "./assembler.js";
import { Decoder, demand, type Hash, hashOf } from "./codec.js";
import { type Checkpoint, type Committee, decodeCheckpoint } from "./committee.js";
import { isAbout, type News, pathOf, type Subject } from "./events.js";
import type { Peer } from "./peer.js";
import { formatCursor, indexAt, type Leg, parseCursor } from "./place.js";
import { ApiError } from "./problem.js";
import { readPlacedReceipt, skimReceiptAndPath } from "./proofs.js";
import { decodeReceipt } from "./receipt.js";
import type { OffTheClock } from "./timers.js";
import { inTurn } from "./turns.js";

export const PAGE_ITEMS_MAX = 200;
const VERSION = 1;
const REQUESTS_AT_ONCE = 8;
/** So many of a page are verified one by one, which shows most lies before they have cost much. */
const FIRST_ITEMS = 2;
const COUNTING_MS_MAX = 3_000;
/** Pairings for a whole page take longer than this. */
const BRIDGING_MS_MAX = 2_000;

/** Receipts about a purse or a name, newest first. */
export interface History {
  readonly items: readonly News[];
  /** Pass it back for older ones. */
  readonly cursor: string;
  /** Whether the search stopped before the end of what validators keep. */
  readonly more: boolean;
  readonly retainedFromHeight: number;
}

interface Item extends News {
  readonly checkpoint: Checkpoint;
  readonly turns: readonly boolean[];
}

/** An item of a page, not yet verified. */
interface Shown extends Claim {
  readonly cursor: string;
}

function decodeShown(from: Decoder): Shown {
  const cursor = from.text();
  from.version(VERSION, "the certified receipt");
  const receiptAndPath = skimReceiptAndPath(from);
  return { cursor, receiptAndPath, certificate: decodeCertificate(from, "full") };
}

/** One validator's pages of one subject's history. That none is left out is its word. */
export class Pages {
  constructor(
    readonly subject: Subject,
    readonly committee: Committee,
    readonly peer: Peer,
    readonly signal: AbortSignal,
    readonly offTheClock: OffTheClock,
  ) {}

  /** Each receipt is past the one before, under the only cursor that its Merkle path allows. */
  async placed(leg: Leg, limit: number, waitMs: number): Promise<History> {
    let last = leg.from;
    const page = await this.unplaced(leg, limit, waitMs, ({ cursor, receipt, checkpoint }) => {
      demand(leg.isPast(parseCursor(cursor), last), "the receipts are out of order");
      last = parseCursor(cursor);
      // A later checkpoint's root covers the receipt too, but by a path that says nothing.
      demand(
        checkpoint.height === receipt.height && last[0] === receipt.height,
        "the cursor is not the receipt's",
      );
    });
    // Going back, a validator that has nothing older names the oldest place that it has.
    const isAtEnd = !leg.isForward && page.items.length === 0 && !page.more;
    demand(!leg.isPast(last, parseCursor(page.cursor)) || isAtEnd, "the cursor goes back");
    const counts = await this.#countsFor(page.items);
    const items: News[] = [];
    for (const { cursor, receipt, turns } of page.items) {
      const count = counts.get(receipt.height);
      if (turns[0] && count === undefined) {
        return { ...page, items, cursor: items.at(-1)?.cursor ?? leg.cursor, more: true };
      }
      const place = [receipt.height, indexAt(turns, count)] as const;
      demand(cursor === formatCursor(place), "the cursor is not the receipt's");
      items.push({ receipt, cursor });
    }
    return { ...page, items };
  }

  /**
   * Throws unless the committee issued each receipt, and each is about the subject.
   *
   * @param check sees each item before the next is read
   */
  async unplaced(
    { cursor, isForward }: Leg,
    limit: number,
    waitMs = 0,
    check?: (item: Item) => void,
  ) {
    const from = cursor === "" ? "" : `&cursor=${cursor}`;
    const order = isForward ? "&order=oldest" : "";
    const path = `${pathOf(this.subject)}/history?limit=${limit}&waitMs=${waitMs}${order}${from}&assets=true`;
    // The wait for room is on the clock, so a validator whose answers are dear is passed over.
    return this.peer.withRoom(this.signal, async (room) =>
      this.#checked(new Decoder(await this.peer.fetch({ path }, this.signal, room)), limit, check),
    );
  }

  async #checked(page: Decoder, limit: number, check?: (item: Item) => void) {
    page.version(VERSION, "the history");
    const count = page.nat();
    demand(count <= Math.min(limit, PAGE_ITEMS_MAX), "the page is longer than was asked for");
    const items: Item[] = [];
    await this.offTheClock(async () => {
      const chains = new Chains(this.committee);
      const claims: Shown[] = [];
      while (claims.length < count) claims.push(await inTurn(() => decodeShown(page)));
      for (const claim of claims) chains.add(claim);
      const seen = new Set<Hash>();
      for (const claim of claims) {
        if (items.length === FIRST_ITEMS) {
          const signal = AbortSignal.any([this.signal, AbortSignal.timeout(BRIDGING_MS_MAX)]);
          await chains.bridge(claims.slice(FIRST_ITEMS), (height) => this.#link(height, signal));
          await chains.verifyAhead(claims, this.signal);
        }
        // Each may cost a pairing, and payments share this thread.
        const item = await inTurn(() => this.#verified(claim, chains, seen));
        check?.(item);
        items.push(item);
      }
    });
    const rest = { cursor: page.text(), more: page.bool(), retainedFromHeight: page.nat() };
    demand(page.isAtEnd, "bytes follow the end");
    return { items, ...rest };
  }

  /** Unverified. */
  async #link(height: number, signal: AbortSignal): Promise<Link> {
    const chain = new Decoder(await this.peer.fetch({ path: `/v1/checkpoints/${height}` }, signal));
    demand(chain.nat() > 0, "the proof has no checkpoint");
    return chain.withBytes(decodeCheckpoint);
  }

  #verified(shown: Shown, chains: Chains, seen: Set<Hash>): Item {
    this.signal.throwIfAborted();
    const digest = hashOf(shown.receiptAndPath);
    demand(!seen.has(digest), "a receipt comes twice");
    seen.add(digest);
    const proof = chains.proofOf(shown);
    const { receipt, ...place } = Decoder.whole(proof, (from) =>
      readPlacedReceipt(from, this.committee),
    );
    demand(isAbout(this.subject, receipt), "the receipt is about something else");
    return { cursor: shown.cursor, receipt: { ...receipt, proof }, ...place };
  }

  /**
   * How many receipts each cut has, for those in which a path starts to the right. On a slow link,
   * only for the first ones: a page that took longer than a request may would never come.
   */
  async #countsFor(items: readonly Item[]): Promise<Map<number, number>> {
    const needed = items.filter(({ turns }) => turns[0]).map(({ checkpoint }) => checkpoint);
    const left = [...new Map(needed.map((each) => [each.height, each])).values()];
    const counts = new Map<number, number>();
    const endMs = performance.now() + COUNTING_MS_MAX;
    while (left.length > 0 && (counts.size === 0 || performance.now() < endMs)) {
      const round = left.splice(0, REQUESTS_AT_ONCE).map(async (own) => {
        const below = await this.#checkpointBelow(own.height);
        demand(below.hash === own.parent, "the checkpoint is not the one before");
        counts.set(own.height, own.receiptCount - below.receiptCount);
      });
      await Promise.all(round);
    }
    return counts;
  }

  /** Unverified. Below the oldest height that is kept, it is to be had only with that cut. */
  async #checkpointBelow(height: number): Promise<Checkpoint> {
    const get = async (path: string) => new Decoder(await this.peer.fetch({ path }, this.signal));
    const chain = await get(`/v1/checkpoints/${height - 1}`).catch(async (thrown: unknown) => {
      if (!(thrown instanceof ApiError && thrown.code === "pruned")) throw thrown;
      const cuts = await get(`/v1/cuts?from=${height}&limit=1`);
      cuts.version(VERSION, "the list of cuts");
      cuts.skim(() => cuts.list(() => cuts.list(decodeReceipt, Infinity)));
      return cuts;
    });
    demand(chain.nat() > 0, "the proof has no checkpoint");
    return decodeCheckpoint(chain);
  }
}
