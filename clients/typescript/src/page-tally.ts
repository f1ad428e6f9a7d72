import type { News } from "./events.js";
import type { History } from "./history.js";
import { FIRST, formatCursor, Leg, parseCursor, type Place } from "./place.js";
import { ApiError } from "./problem.js";
import { HEIGHTS_MAX } from "./proved-cuts.js";
import { LAG_HEIGHTS_MAX } from "./staleness.js";
import type { Tally } from "./tally.js";
import type { Witnesses } from "./witnesses.js";

/** A proved page that goes so far is not kept waiting for one that might go further. */
const WORTHWHILE_HEIGHTS = 100;
const PROVED_PAGES_MAX = 3;

/** That a validator has pruned a page, and where it has receipts again. */
export class Lack extends ApiError {
  constructor(
    { code, message, reason }: ApiError,
    readonly end: Place,
  ) {
    super(code, message, reason);
  }
}

/**
 * Makes one page of several validators' pages. It goes as far as all its witnesses have searched,
 * and has every receipt up to there that any of them showed. So it is whole if one of them is
 * honest. If they differ it wants more, until those that hold it back are outnumbered. Fewer are
 * never believed: where the others have pruned, they must prove their pages.
 */
export class PageTally implements Tally<History> {
  /** Those that reach furthest come first. */
  readonly #pages: { page: History; reach: Place; validator: string; isMember: boolean }[] = [];
  readonly #items = new Map<string, News>();
  readonly #lacking = new Map<string, Place>();
  readonly #outsidersEndsOfLack: Place[] = [];

  constructor(
    readonly leg: Leg,
    readonly witnesses: Witnesses,
    readonly limit: number,
    private readonly arePagesProved = false,
  ) {}

  get wanted(): number {
    const { witnesses } = this;
    const vouchers = new Set(this.#vouched.map(({ validator }) => validator));
    if (this.arePagesProved)
      return Math.max(0, Math.min(PROVED_PAGES_MAX, witnesses.fewest) - vouchers.size);
    const missing = witnesses.missing(vouchers);
    if (missing > 0) return missing;
    // Validators that have all the news differ only by the few quiet heights that they have seen.
    const isQuiet =
      this.leg.isForward &&
      this.#furthest[0] - this.#agreed[0] <= LAG_HEIGHTS_MAX &&
      this.#itemsUpTo(this.#agreed).length === this.#items.size &&
      this.#pages.every(({ page }) => !page.more);
    if (isQuiet || !this.leg.isPast(this.#furthest, this.#agreed)) return 0;
    const hasMoved = this.leg.isPast(this.#agreed, this.leg.from);
    const majority = hasMoved ? witnesses.fewest : witnesses.sure();
    return Math.max(0, Math.min(2 * majority - 1 - vouchers.size, Math.ceil(majority / 3)));
  }

  /** Where those that have pruned this page have receipts again, nearest first. */
  get endsOfLack(): Place[] {
    const ends = [...this.#lackers.map(([, end]) => end), ...this.#outsidersEndsOfLack];
    return ends.sort((a, b) => this.leg.compare(a, b));
  }

  /**
   * Whether the verdict is of no use, since too few keep what follows. If just enough do, a liar
   * among them could make a reader crawl, so their page must be worth a step of the proof.
   */
  get needsProof(): boolean {
    const [[height], agreed] = [this.leg.from, this.#agreed];
    return (
      this.#pages.length > 0 &&
      this.wanted > 0 &&
      this.#lackers.length >= this.witnesses.fewest &&
      height < Infinity &&
      this.#itemsUpTo(agreed).length === 0 &&
      Math.abs(agreed[0] - height) < HEIGHTS_MAX
    );
  }

  /** The same read anew. One proved page will do, but it hears several and takes the furthest. */
  ofProvedPages(): PageTally {
    return new PageTally(this.leg, this.witnesses, this.limit, true);
  }

  /** Whether every page begins with this receipt. */
  allBeginWith({ cursor }: News): boolean {
    return this.#pages.every(({ page }) => page.items[0]?.cursor === cursor);
  }

  hear(page: History, validator: string, isMember = true): void {
    const reach = this.#further(parseCursor(page.cursor), this.leg.from);
    this.#pages.push({ page, reach, validator, isMember });
    this.#pages.sort((a, b) => this.leg.compare(b.reach, a.reach));
    for (const item of page.items) this.#items.set(item.cursor, item);
  }

  hearFromFormer(page: History, validator: string): void {
    this.hear(page, validator, false);
  }

  hearOfLack(problem: ApiError, validator: string): void {
    this.#lacking.set(validator, problem instanceof Lack ? problem.end : this.leg.end);
  }

  hearOfOutsidersLack(problem: ApiError): void {
    if (problem instanceof Lack) this.#outsidersEndsOfLack.push(problem.end);
  }

  verdict(haveOthersPruned: boolean): { result: History } | undefined {
    const reach = this.arePagesProved ? this.#furthest : this.#agreed;
    // A page that one validator keeps from moving would seem the last, or the present.
    const hasMoved = this.leg.isPast(reach, this.leg.from);
    const isWorthwhile = Math.abs(reach[0] - this.leg.from[0]) >= WORTHWHILE_HEIGHTS;
    const willDo = this.arePagesProved
      ? hasMoved && (this.wanted === 0 || haveOthersPruned || isWorthwhile)
      : hasMoved || this.wanted === 0 || (haveOthersPruned && this.needsProof);
    return willDo ? { result: this.#merged(reach) } : undefined;
  }

  get #lackers() {
    return [...this.#lacking].filter(([lacker]) =>
      this.#vouched.every(({ validator }) => validator !== lacker),
    );
  }

  /** The pages of the committee's members. */
  get #vouched() {
    return this.#pages.filter(({ isMember }) => isMember);
  }

  /** The furthest place to which enough have searched. */
  get #agreed(): Place {
    const searchers = new Set<string>();
    for (const { validator, reach } of this.#vouched)
      if (this.witnesses.missing(searchers.add(validator)) === 0) return reach;
    return this.leg.from;
  }

  get #furthest(): Place {
    return this.#pages[0]?.reach ?? this.leg.from;
  }

  #further(a: Place, b: Place): Place {
    return this.leg.isPast(a, b) ? a : b;
  }

  #merged(agreed: Place): History {
    const binding = this.#pages.reduce((a, b) => (this.leg.isPast(agreed, b.reach) ? a : b));
    const { retainedFromHeight } = binding.page;
    const items = this.#itemsUpTo(agreed);
    const merged = { items, cursor: formatCursor(agreed), more: true, retainedFromHeight };
    const last = items[this.limit - 1];
    if (last !== undefined && items.length > this.limit) {
      return { ...merged, items: items.slice(0, this.limit), cursor: last.cursor };
    }
    if (this.leg.isForward) {
      const isCutShort = items.length < this.#items.size || this.leg.isPast(binding.reach, agreed);
      const more = this.#pages.some((it) => it.page.more && !this.leg.compare(it.reach, agreed));
      return { ...merged, more: more || isCutShort };
    }
    const goesOn =
      this.leg.isPast(FIRST, agreed) &&
      this.leg.isPast(agreed, this.leg.from) &&
      this.#pages.some(({ page, reach }) => page.more || this.leg.isPast(reach, agreed));
    return goesOn ? merged : { ...merged, more: false, retainedFromHeight: agreed[0] };
  }

  #itemsUpTo(reach: Place): News[] {
    return [...this.#items.values()]
      .filter(({ cursor }) => !this.leg.isPast(parseCursor(cursor), reach))
      .sort((a, b) => this.leg.compare(parseCursor(a.cursor), parseCursor(b.cursor)));
  }
}
