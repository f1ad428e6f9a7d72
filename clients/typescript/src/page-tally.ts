import type { News } from "./events.js";
import type { History } from "./history.js";
import { formatCursor, type Leg, parseCursor, type Place } from "./place.js";
import type { Tally } from "./tally.js";

/**
 * Makes one page of several validators' pages. It goes as far as all its witnesses have searched,
 * and has every receipt up to there that any of them showed. So it is whole if one of them is
 * honest. If they differ it wants more, until those that hold it back are outnumbered.
 */
export class PageTally implements Tally<History> {
  /** Those that reach furthest come first. */
  readonly #pages: { page: History; reach: Place }[] = [];
  readonly #items = new Map<string, News>();

  constructor(
    private readonly leg: Leg,
    private readonly witnesses: number,
    private readonly limit: number,
  ) {}

  get wanted(): number {
    const binding = this.#pages[this.witnesses - 1];
    if (binding === undefined) return this.witnesses - this.#pages.length;
    // Validators that have all the news differ only by the quiet heights that they have seen.
    const isQuiet =
      this.leg.isForward &&
      this.#itemsUpTo(binding.reach).length === this.#items.size &&
      this.#pages.every(({ page }) => !page.more);
    const isHeldBack = this.#pages.some(({ reach }) => this.leg.isPast(reach, binding.reach));
    return isHeldBack && !isQuiet && this.#pages.length < 2 * this.witnesses - 1 ? 1 : 0;
  }

  hear(page: History): void {
    const claimed = parseCursor(page.cursor);
    const reach = this.leg.isPast(claimed, this.leg.from) ? claimed : this.leg.from;
    this.#pages.push({ page, reach });
    this.#pages.sort((a, b) => this.leg.compare(b.reach, a.reach));
    for (const item of page.items) this.#items.set(item.cursor, item);
  }

  verdict(haveOthersPruned: boolean): { result: History } | undefined {
    const count = haveOthersPruned ? Math.min(this.witnesses, this.#pages.length) : this.witnesses;
    const binding = this.#pages[count - 1];
    // A page back that one validator keeps from moving would seem the last.
    const isDoubtful =
      !this.leg.isForward &&
      !haveOthersPruned &&
      this.wanted > 0 &&
      binding !== undefined &&
      !this.leg.isPast(binding.reach, this.leg.from);
    if (isDoubtful) return undefined;
    return binding && { result: this.#merged(binding.page, binding.reach, count) };
  }

  #merged({ more, retainedFromHeight }: History, agreed: Place, count: number): History {
    const items = this.#itemsUpTo(agreed);
    const merged = { items, cursor: formatCursor(agreed), more: true, retainedFromHeight };
    const last = items[this.limit - 1];
    if (last !== undefined && items.length > this.limit) {
      return { ...merged, items: items.slice(0, this.limit), cursor: last.cursor };
    }
    if (this.leg.isForward) return { ...merged, more: more || items.length < this.#items.size };
    const whole = this.#pages.filter(({ page, reach }) => !page.more && reach[0] <= 1);
    const goesOn =
      whole.length < count &&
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
