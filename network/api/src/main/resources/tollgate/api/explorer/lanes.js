// The validators' lanes, by region: as a timeline, and as a grid.
import { count, el } from "./dom.js";

/** @import { LiveCut } from "./api.js" */

const TIMELINE_MS = 15_000;
const TONES = 6;
const LABEL_CHARS_MAX = 14;
/** Up to so many validators, each has room for its number. */
const NUMBERED_MAX = 40;
const [GUTTER_PX, CUTS_ROW_PX, GAP_PX, AXIS_PX] = [84, 16, 6, 16];

/** @typedef {{name: string, tone: string, lanes: number[]}} Region */

/**
 * @param {string[]} names the region of each lane
 * @returns {Region[]}
 */
export function regionsOf(names) {
  const groups = Map.groupBy(names.keys(), (lane) => names[lane] ?? "");
  return [...groups].map(([name, lanes], index) => ({
    name,
    lanes,
    tone: `region-${index % TONES}`,
  }));
}

/**
 * A row for each lane and a column for each cut, marked where the cut took deployments from it.
 * @param {HTMLCanvasElement} canvas
 * @param {Region[]} regions
 * @param {LiveCut[]} cuts
 * @param {number} nowMs
 */
export function drawTimeline(canvas, regions, cuts, nowMs) {
  const lanes = regions.flatMap((region) => region.lanes).length;
  const rowPx = Math.max(1, Math.min(34, Math.floor(240 / lanes)));
  const width = canvas.clientWidth;
  const height = CUTS_ROW_PX + lanes * rowPx + regions.length * GAP_PX + AXIS_PX;
  const pen = penFor(canvas, width, height);
  /** @param {number} timeMs */
  const x = (timeMs) => width - ((nowMs - timeMs) / TIMELINE_MS) * (width - GUTTER_PX);

  /** @type {Map<number, {y: number, tone: string}>} */
  const rows = new Map();
  let y = CUTS_ROW_PX + GAP_PX;
  pen.label("cuts", 0, CUTS_ROW_PX / 2);
  for (const { name, tone, lanes } of regions) {
    pen.box("wash", GUTTER_PX, y, width, lanes.length * rowPx);
    pen.label(
      name.length > LABEL_CHARS_MAX ? `${name.slice(0, LABEL_CHARS_MAX)}…` : name,
      0,
      y + (lanes.length * rowPx) / 2,
    );
    lanes.forEach((lane, index) => rows.set(lane, { y: y + index * rowPx, tone }));
    y += lanes.length * rowPx + GAP_PX;
  }
  for (const agoMs of [15_000, 10_000, 5_000])
    pen.label(`−${agoMs / 1000} s`, x(nowMs - agoMs), height - 6);

  const shown = cuts.filter(({ timeMs }) => x(timeMs) >= GUTTER_PX);
  const entriesMax = shown
    .flatMap((cut) => cut.lanes)
    .reduce((max, use) => Math.max(max, use.entries), 1);
  for (const cut of shown) {
    pen.box("muted", x(cut.timeMs) + 1, 3, 1, CUTS_ROW_PX - 6);
    for (const { lane, entries } of cut.lanes) {
      const row = rows.get(lane);
      const markPx = Math.max(1, (rowPx - 2) * Math.sqrt(entries / entriesMax));
      if (row && entries > 0)
        pen.box(row.tone, x(cut.timeMs), row.y + (rowPx - markPx) / 2, 3, markPx);
    }
  }
}

/**
 * Clears a canvas, and draws on it in CSS pixels and the style sheet's colours.
 * @param {HTMLCanvasElement} canvas
 * @param {number} width
 * @param {number} height
 */
function penFor(canvas, width, height) {
  canvas.width = width * devicePixelRatio;
  canvas.height = height * devicePixelRatio;
  canvas.style.height = `${height}px`;
  const style = getComputedStyle(canvas);
  const context = /** @type {CanvasRenderingContext2D} */ (canvas.getContext("2d"));
  context.scale(devicePixelRatio, devicePixelRatio);
  context.font = `12px ${style.fontFamily}`;
  context.textBaseline = "middle";
  return {
    /** @type {(tone: string, ...box: [x: number, y: number, width: number, height: number]) => void} */
    box(tone, ...box) {
      context.fillStyle = style.getPropertyValue(`--${tone}`);
      context.fillRect(...box);
    },
    /** @type {(text: string, x: number, y: number) => void} */
    label(text, x, y) {
      context.fillStyle = style.color;
      context.fillText(text, x, y, GUTTER_PX - GAP_PX);
    },
  };
}

/**
 * A cell for each validator, filled if it is up and its lane carried a deployment in these cuts.
 * @param {Region[]} regions
 * @param {LiveCut[]} cuts
 * @param {number} self the validator that serves this page
 * @param {number[]} down
 */
export function regionGrid(regions, cuts, self, down) {
  /** @type {Map<number, number>} */
  const carried = new Map();
  for (const { lane, entries } of cuts.flatMap((cut) => cut.lanes)) {
    carried.set(lane, (carried.get(lane) ?? 0) + entries);
  }
  const isNumbered = regions.flatMap(({ lanes }) => lanes).length <= NUMBERED_MAX;
  /** @param {number} lane */
  function cell(lane) {
    const entries = carried.get(lane) ?? 0;
    const box = el("span.cell", isNumbered && String(lane));
    const isDown = down.includes(lane);
    box.classList.toggle("active", entries > 0 && !isDown);
    box.classList.toggle("down", isDown);
    box.classList.toggle("self", lane === self);
    return Object.assign(box, {
      title: `Validator ${lane}: ${isDown ? "down" : `${count(entries)} deployments`}`,
    });
  }
  const blocks = regions.map(({ name, tone, lanes }) => {
    const up = lanes.filter((lane) => !down.includes(lane)).length;
    const summary = el("span.note", `${up} of ${lanes.length} up`);
    return el(
      `div.region.${tone}`,
      el("div", el("strong", name), summary),
      el("div.cells", ...lanes.map(cell)),
    );
  });
  return el(isNumbered ? "div.regions.numbered" : "div.regions", ...blocks);
}
