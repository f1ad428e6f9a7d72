import type { News } from "./events.js";
import type { History } from "./history.js";
import { FIRST, formatCursor, Leg, parseCursor, type Place } from "./place.js";
import { LAG_HEIGHTS_MAX } from "./present.js";
import { ApiError } from "./problem.js";
import type { Tally } from "./tally.js";

/** How many empty pages in a row one validator is heeded for. Each gap that it has takes one. */
export const PAUSES_MAX = 8;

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
 * believed only of heights that all others lack.
 */
export class PageTally implements Tally<History> {
  readonly skipsWhatIsPruned = true;
  /** Those that reach furthest come first. */
  readonly #pages: { page: History; reach: Place; validator: string; isMember: boolean }[] = [];
  readonly #items = new Map<string, News>();
  readonly #lacking = new Map<string, Place>();

  constructor(
    readonly leg: Leg,
    private readonly witnesses: () => number,
    readonly limit: number,
    /** Those who said that they have receipts from where this leg or an earlier one starts. */
    private readonly tried: readonly string[] = [],
    /** Each validator as often as an earlier leg has ended where it paused. */
    private readonly pauses: readonly string[] = [],
  ) {}

  get wanted(): number {
    if (this.#vouched.length < this.witnesses()) return this.witnesses() - this.#vouched.length;
    // Validators that have all the news differ only by the few quiet heights that they have seen.
    const isQuiet =
      this.leg.isForward &&
      this.#furthest[0] - this.#agreed[0] <= LAG_HEIGHTS_MAX &&
      this.#itemsUpTo(this.#agreed).length === this.#items.size &&
      this.#pages.every(({ page }) => !page.more);
    const isHeldBack = this.leg.isPast(this.#furthest, this.#agreed);
    return isHeldBack && !isQuiet && this.#vouched.length < 2 * this.witnesses() - 1 ? 1 : 0;
  }

  /** Where the validators that have pruned this page have receipts again, nearest first. */
  get endsOfLack(): Place[] {
    return this.#lackers.map(([, end]) => end).sort((a, b) => this.leg.compare(a, b));
  }

  /**
   * The tally to go on with, if an empty page ends where a validator has paused, or says it has
   * receipts again. So each can hold a reader back only a few times for each receipt.
   */
  after({ cursor, items, more }: History): PageTally | undefined {
    const keepers = this.#untried.filter(([, end]) => formatCursor(end) === cursor);
    const pausers = this.#pausing
      .filter(({ reach }) => formatCursor(reach) === cursor)
      .map(({ validator }) => validator);
    if (keepers.length + pausers.length === 0 || items.length > 0 || !more) return undefined;
    const tried = [...this.tried, ...keepers.map(([validator]) => validator)];
    return new PageTally(
      new Leg(cursor, this.leg.isForward),
      this.witnesses,
      this.limit,
      tried.filter((validator) => !pausers.includes(validator)),
      [...this.pauses, ...pausers],
    );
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

  verdict(haveOthersPruned: boolean): { result: History } | undefined {
    if (this.wanted === 0) return { result: this.#merged(this.#agreed) };
    const reach = this.#further(this.#agreed, haveOthersPruned ? this.#ofTheFew : this.leg.from);
    // A page that one validator keeps from moving would seem the last, or the present.
    return this.leg.isPast(reach, this.leg.from) ? { result: this.#merged(reach) } : undefined;
  }

  get #lackers() {
    return [...this.#lacking].filter(([lacker]) =>
      this.#pages.every(({ validator }) => validator !== lacker),
    );
  }

  get #untried() {
    return this.#lackers.filter(([lacker]) => !this.tried.includes(lacker));
  }

  /** The pages of the committee's members. */
  get #vouched() {
    return this.#pages.filter(({ isMember }) => isMember);
  }

  /** The empty pages whose validators say that they have more. */
  get #pausing() {
    return this.#pages.filter(
      ({ page, reach, validator }) =>
        page.items.length === 0 &&
        page.more &&
        this.leg.isPast(reach, this.leg.from) &&
        this.pauses.filter((pauser) => pauser === validator).length < PAUSES_MAX,
    );
  }

  get #agreed(): Place {
    return this.#vouched[this.witnesses() - 1]?.reach ?? this.leg.from;
  }

  get #furthest(): Place {
    return this.#pages[0]?.reach ?? this.leg.from;
  }

  /** An honest page with no receipt and no more has nothing beyond it, so it holds no one back. */
  get #ofTheFew(): Place {
    const showing = this.#pages.filter(({ page }) => page.items.length > 0);
    const reaches = [...showing, ...this.#pausing].map(({ reach }) => reach);
    // Up to here, enough validators lack each height, and too few have said that they keep it.
    const [ends, witnesses] = [this.endsOfLack, this.witnesses()];
    const lacked = ends[Math.min(witnesses - 1, ends.length - witnesses)] ?? this.leg.from;
    return [lacked, ...this.#untried.map(([, end]) => end), ...reaches].reduce(
      (a, b) => (this.leg.isPast(a, b) ? b : a),
      this.#furthest,
    );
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
