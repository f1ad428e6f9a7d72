import { ApiError } from "./problem.js";

const HEIGHT_GONE = "height-gone";

/** A height that the validators keep readable. */
export interface Held {
  readonly height: number;
}

/** The least height that will do, such as a receipt's, or exactly a held one. */
export type When = number | Held;

export interface PageHeight {
  /** A receipt's height, to see its effects. */
  readonly minHeight?: number;
  /**
   * A held height, which a later page must have. With `"newest"` the page stands alone, and must
   * not be added up with others.
   */
  readonly height?: number | "newest";
}

export function whenOf({ minHeight = 0, height }: PageHeight, isFirstPage: boolean): When {
  if (height === undefined && !isFirstPage) {
    throw new TypeError(
      "a later page would come from another height than the first. Give all pages the height" +
        ' from client.hold(), or give height: "newest" for a page that stands alone',
    );
  }
  if (typeof height !== "number") return minHeight;
  if (height < minHeight) throw new RangeError(`height ${height} is below minHeight`);
  return { height };
}

export function parametersOf(when: When): string {
  return typeof when === "number" ? `minHeight=${when}` : `height=${when.height}`;
}

/** Release 0.7.0 ignores `height`, so another height is no lie, and no use either. */
export function admits(when: When, height: number): boolean {
  if (typeof when === "number") return height >= when;
  if (height !== when.height) throw gone(`this validator does not hold height ${when.height}`);
  return true;
}

export function gone(why: string): ApiError {
  return new ApiError("expired", why, HEIGHT_GONE);
}

export function isGone(thrown: unknown): boolean {
  return thrown instanceof ApiError && thrown.reason === HEIGHT_GONE;
}

/** A cursor is `HEIGHT.PLACE`. A place alone means the newest height. */
export function splitCursor(cursor: string): { height: number | "newest"; place: string } {
  const [, height, place] = /^(\d{1,15})\.(.+)$/.exec(cursor) ?? [];
  return place === undefined
    ? { height: "newest", place: cursor }
    : { height: Number(height), place };
}
