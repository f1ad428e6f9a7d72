// How long this validator's own submitters waited, from the histogram in /metrics.
import { TIMEOUT_MS } from "./api.js";

const BUCKET = /^tollgate_receipt_seconds_bucket\{le="(.+)"\} (\d+)$/gm;

/** @typedef {{boundMs: number, count: number}[]} Histogram cumulative, as Prometheus has it */

/** @returns {Promise<Histogram>} */
export async function readWaits() {
  const response = await fetch("metrics", { signal: AbortSignal.timeout(TIMEOUT_MS) });
  if (!response.ok) throw new Error(`/metrics answered ${response.status}`);
  return [...(await response.text()).matchAll(BUCKET)].map(([, bound, count]) => ({
    boundMs: bound === "+Inf" ? Infinity : 1000 * Number(bound),
    count: Number(count),
  }));
}

/**
 * A quantile of the waits between two readings, interpolated within its bucket. Nothing if there
 * were none, or the validator restarted. Past the last bound, that bound.
 * @param {Histogram} before
 * @param {Histogram} after
 * @param {number} fraction
 */
export function quantileMs(before, after, fraction) {
  const buckets = after.map(({ boundMs, count }, i) => ({
    boundMs,
    count: count - (before[i]?.count ?? 0),
  }));
  const rank = fraction * (buckets.at(-1)?.count ?? 0);
  const index = buckets.findIndex(({ count }) => count >= rank);
  const [low = { boundMs: 0, count: 0 }, high] = [buckets[index - 1], buckets[index]];
  if (!high || rank <= 0 || buckets.some(({ count }) => count < 0)) return undefined;
  if (high.boundMs === Infinity) return low.boundMs;
  return (
    low.boundMs + ((high.boundMs - low.boundMs) * (rank - low.count)) / (high.count - low.count)
  );
}
