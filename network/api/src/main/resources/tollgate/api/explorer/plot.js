import { count, el, svg } from "./dom.js";
import { SPAN_MS } from "./feed.js";

const [WIDTH, HEIGHT] = [600, 170];
const [LEFT, RIGHT, TOP, BOTTOM] = [44, 586, 8, 148];
const TICK_MS = 15_000;

/**
 * @typedef {object} Series
 * @property {string} name
 * @property {string} tone the class that colours it
 * @property {[timeMs: number, value: number | undefined][]} points no value breaks the line
 */

/**
 * Lines over the last minute, on an axis from zero.
 * @param {Series[]} series
 * @param {number} nowMs
 */
export function plot(series, nowMs) {
  const top = roundUp(
    Math.max(4, ...series.flatMap(({ points }) => points.map(([, value]) => value ?? 0))),
  );
  /** @param {number} timeMs */
  const x = (timeMs) => Math.max(LEFT, RIGHT - ((nowMs - timeMs) / SPAN_MS) * (RIGHT - LEFT));
  /** @param {number} value */
  const y = (value) => BOTTOM - (value / top) * (BOTTOM - TOP);
  const label = series.map(({ name }) => name).join(", ");
  const chart = svg("svg", {
    class: "plot",
    viewBox: `0 0 ${WIDTH} ${HEIGHT}`,
    role: "img",
    "aria-label": label,
  });
  for (const value of [0, 1, 2, 3, 4].map((quarters) => (top * quarters) / 4)) {
    chart.append(
      svg("line", { x1: LEFT, x2: RIGHT, y1: y(value), y2: y(value) }),
      svg("text", { x: LEFT - 8, y: y(value) + 4, "text-anchor": "end" }, count(value)),
    );
  }
  for (let agoMs = 0; agoMs <= SPAN_MS; agoMs += TICK_MS) {
    const place = { x: x(nowMs - agoMs), y: HEIGHT - 4, "text-anchor": "middle" };
    chart.append(svg("text", place, agoMs === 0 ? "now" : `−${agoMs / 1000} s`));
  }
  for (const { tone, points } of series) {
    const steps = points.map(([timeMs, value], i) => {
      const move = points[i - 1]?.[1] === undefined ? "M" : "L";
      return value === undefined ? "" : `${move}${x(timeMs).toFixed(1)} ${y(value).toFixed(1)}h0`;
    });
    chart.append(svg("path", { class: tone, d: steps.join("") }));
  }
  const legend = series.map(({ name, tone }) => el("span", el(`i.key.${tone}`), name));
  return el("div", chart, el("div.legend", ...legend));
}

/**
 * The next number whose quarters are round.
 * @param {number} value
 */
function roundUp(value) {
  const unit = 10 ** Math.floor(Math.log10(value / 4));
  return 4 * unit * ([1, 2, 2.5, 5].find((step) => 4 * unit * step >= value) ?? 10);
}
