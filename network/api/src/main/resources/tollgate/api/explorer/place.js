// Where the reader was on each page that Back, Forward or a reload may return to.

/** @typedef {{pages: number, top: number}} Place */

const SAVED = "places";
const SAVED_MAX = 200;

/** @type {unknown} */
const saved = JSON.parse(storage()?.getItem(SAVED) ?? "[]");
const places = new Map(/** @type {[unknown, Place][]} */ (saved));

/** That of the browser's present entry: how many pages of history it shows, and how far down. */
export function place() {
  if (history.state === null) history.replaceState(Math.random(), "");
  const here = places.get(history.state) ?? { pages: 1, top: 0 };
  places.set(history.state, here);
  return here;
}

/** For when the tab leaves the explorer, or loads it again. */
export function savePlaces() {
  storage()?.setItem(SAVED, JSON.stringify([...places].slice(-SAVED_MAX)));
}

/** A browser that blocks cookies blocks this too. */
function storage() {
  try {
    return sessionStorage;
  } catch {
    return undefined;
  }
}
