// What the overview shows: the last minute of cuts, waits and sampled receipts.
import { api, parse } from "./api.js";
import { quantileMs, readWaits } from "./waits.js";

/** @import { LiveCut, Receipt, Status } from "./api.js" */

export const SPAN_MS = 60_000;
const SAMPLES_MAX = 8;
/** The quantiles are over this many readings, since one second holds too few waits. */
const READINGS_MAX = 6;

export class Feed {
  /** @type {Status | undefined} */
  status;
  /** @type {LiveCut[]} */
  cuts = [];
  /** @type {{timeMs: number, p50?: number, p99?: number}[]} */
  waits = [];
  /** @type {Receipt[]} */
  latest = [];
  /** @type {Receipt[]} */
  troubled = [];

  /** @type {import("./waits.js").Histogram[]} */
  #readings = [];
  /** @type {EventSource | undefined} */
  #stream;
  #sampledHeight = 0;
  #clockOffsetMs = 0;

  /** The validator's clock, which need not agree with the browser's. */
  get nowMs() {
    return performance.now() + this.#clockOffsetMs;
  }

  /** A browser retries a stream that broke, but not one that was refused. */
  listen() {
    if (this.#stream && this.#stream.readyState !== EventSource.CLOSED) return;
    this.#stream = new EventSource("v1/live");
    this.#stream.addEventListener("cut", (/** @type {MessageEvent<string>} */ event) => {
      this.#onCut(/** @type {LiveCut} */ (parse(event.data)));
    });
  }

  /** Spares the validator, and the browser's few connections to it, while no one is looking. */
  pause() {
    this.#stream?.close();
    this.#readings = [];
  }

  async poll() {
    await Promise.all([this.#pollWaits(), this.#sample()]);
  }

  /** @param {LiveCut} cut */
  #onCut(cut) {
    if (cut.height <= (this.cuts.at(-1)?.height ?? 0)) return;
    this.#clockOffsetMs = cut.timeMs + cut.ageMs - performance.now();
    this.cuts = [...this.cuts.filter(({ timeMs }) => timeMs > cut.timeMs - SPAN_MS), cut];
  }

  async #pollWaits() {
    const reading = await readWaits();
    const before = this.#readings[0] ?? reading;
    this.#readings = [...this.#readings, reading].slice(1 - READINGS_MAX);
    const timeMs = this.nowMs;
    this.waits = this.waits.filter((wait) => wait.timeMs > timeMs - SPAN_MS);
    this.waits.push({
      timeMs,
      p50: quantileMs(before, reading, 0.5),
      p99: quantileMs(before, reading, 0.99),
    });
  }

  /** Reads one cut a poll, by choice one with trouble in it. All of them would cost too much. */
  async #sample() {
    const fresh = this.cuts.filter(
      ({ height, receipts }) => height > this.#sampledHeight && Object.keys(receipts).length > 0,
    );
    const chosen =
      fresh.findLast(({ receipts }) => receipts.refused ?? receipts.faulted) ?? fresh.at(-1);
    if (!chosen) return;
    this.#sampledHeight = chosen.height;
    const receipts = (await api.cut(chosen.height, true)).cuts
      .flatMap((cut) => cut.receipts)
      .reverse();
    const troubled = receipts.filter(({ status }) => status === "refused" || status === "faulted");
    const answers = receipts.filter(({ status }) => status !== "follow-up");
    this.latest = [...answers, ...this.latest].slice(0, SAMPLES_MAX);
    this.troubled = [...troubled, ...this.troubled].slice(0, SAMPLES_MAX);
  }
}
