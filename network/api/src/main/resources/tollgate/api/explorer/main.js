// Routes by the address's fragment, and keeps the overview and the health badge current.
import { api } from "./api.js";
import { card, el, fill } from "./dom.js";
import { Feed } from "./feed.js";
import { isFollower, warning } from "./outlook.js";
import { Overview } from "./overview.js";
import {
  assetPage,
  cutPage,
  deploymentPage,
  namePage,
  programPage,
  pursePage,
  searchPage,
} from "./pages.js";
import { place, savePlaces } from "./place.js";

/** @import { Child } from "./dom.js" */

const POLL_MS = 1_000;
const FRAME_MS = 100;

/** @type {Map<string, (...parts: string[]) => Promise<Child[]>>} */
const PAGES = new Map(
  Object.entries({
    asset: assetPage,
    cut: cutPage,
    deployment: deploymentPage,
    name: namePage,
    program: programPage,
    purse: pursePage,
    search: searchPage,
  }),
);

const page = /** @type {HTMLElement} */ (document.getElementById("page"));
const health = /** @type {HTMLElement} */ (document.getElementById("health"));
const outlook = /** @type {HTMLElement} */ (document.getElementById("outlook"));
const search = /** @type {HTMLFormElement} */ (document.getElementById("search"));
const feed = new Feed();
/** @type {Overview | undefined} */
let overview;
/** @type {{top: number} | undefined} */
let onView;

const isOnOverview = () => !document.hidden && overview?.parts[0]?.isConnected === true;

async function route() {
  const fragment = location.hash;
  if (onView) onView.top = scrollY;
  onView = undefined;
  fill(page, el("p.note", "Loading…"));
  const parts = await render(fragment).catch((/** @type {unknown} */ error) => [
    card("Nothing to show", el("p", error instanceof Error ? error.message : String(error))),
  ]);
  if (fragment !== location.hash) return;
  fill(page, ...parts);
  onView = place();
  scrollTo(0, onView.top);
}

/** @param {string} fragment */
async function render(fragment) {
  const [, kind = "", ...parts] = fragment.split("/").map(decodeURIComponent);
  const lookUp = PAGES.get(kind);
  if (lookUp) return lookUp(...parts);
  overview ??= new Overview(feed);
  overview.draw();
  return overview.parts;
}

async function poll() {
  const before = feed.status;
  try {
    feed.status = await api.status();
  } catch {
    feed.status = undefined;
  }
  fill(outlook, warning(feed.status, before));
  if (!feed.status) {
    showHealth("Validator unreachable", false);
    return;
  }
  const { validator, region, phase, ready } = feed.status;
  const who = isFollower(feed.status) ? "Follower" : `Validator ${validator} · ${region}`;
  showHealth(`${who} · ${phase}`, ready);
  feed.listen();
  // A validator that is busy may turn a read away. That costs one sample, and the next poll retries.
  await feed.poll().catch(console.warn);
}

/**
 * @param {string} text
 * @param {boolean} isWell
 */
function showHealth(text, isWell) {
  // A screen reader announces each change.
  if (health.textContent !== text)
    fill(health, text).className = `badge ${isWell ? "executed" : "refused"}`;
}

search.addEventListener("submit", (event) => {
  event.preventDefault();
  const input = /** @type {HTMLInputElement} */ (search.elements.namedItem("query"));
  const fragment = `#/search/${encodeURIComponent(input.value.trim())}`;
  if (fragment === location.hash) void route();
  else location.hash = fragment;
});
history.scrollRestoration = "manual";
addEventListener("hashchange", () => void route());
addEventListener("pagehide", () => {
  if (onView) onView.top = scrollY;
  savePlaces();
});
setInterval(() => {
  if (isOnOverview()) overview?.drawTimeline();
}, FRAME_MS);

await route();
for (;;) {
  if (document.hidden) feed.pause();
  else await poll();
  if (isOnOverview()) overview?.draw();
  await new Promise((resume) => setTimeout(resume, POLL_MS));
}
