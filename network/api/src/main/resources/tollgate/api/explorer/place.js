// Where the reader was on each page that Back or Forward may return to.

/** @type {Map<unknown, {pages: number, top: number}>} */
const places = new Map();

/** That of the browser's present entry: how many pages of history it shows, and how far down. */
export function place() {
  if (history.state === null) history.replaceState(Math.random(), "");
  const here = places.get(history.state) ?? { pages: 1, top: 0 };
  places.set(history.state, here);
  return here;
}
