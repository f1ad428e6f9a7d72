import { card, count, el, fill } from "./dom.js";
import { drawTimeline, regionGrid, regionsOf } from "./lanes.js";
import { FOLLOWER_CANNOT_TELL, knowsWhoIsUp, quorumOf } from "./outlook.js";
import { plot } from "./plot.js";
import { figure, receiptTable } from "./receipts.js";

/**
 * @import { LiveCut, Receipt } from "./api.js"
 * @import { Feed } from "./feed.js"
 */

const RECENT_SECONDS = 5;
const UNKNOWN = "Unknown, since this validator does not answer.";

/** The front page. It is built once, and redrawn from the feed. */
export class Overview {
  #figures = el("div.figures.card");
  #timeline = Object.assign(document.createElement("canvas"), {
    role: "img",
    ariaLabel: "Lanes and cuts",
  });
  #rates = el("div");
  #waits = el("div");
  #grid = el("div");
  #latest = el("div");
  #troubled = el("div");
  #feed;
  /** Those of the last status that came. */
  #regions = regionsOf([]);

  parts = [
    this.#figures,
    card(
      "Lanes and cuts",
      this.#timeline,
      el(
        "p.note",
        "Each validator proposes in its own lane, and each cut merges them. A mark is what a cut took from a lane.",
      ),
    ),
    el(
      "div.columns.even",
      card("Receipts a second", this.#rates),
      card("Waits, in ms", this.#waits),
    ),
    card(
      "Validators by region",
      this.#grid,
      el(
        "p.note",
        "Crossed out: this validator, or this follower's source, has no link to it. Filled: its lane carried deployments in the last minute. Ringed: this one.",
      ),
    ),
    el(
      "div.columns.even",
      card("Recent deployments, sampled", this.#latest),
      card("Refused or faulted, sampled", this.#troubled),
    ),
  ];

  /** @param {Feed} feed */
  constructor(feed) {
    this.#feed = feed;
  }

  drawTimeline() {
    drawTimeline(this.#timeline, this.#regions, this.#feed.cuts, this.#feed.nowMs);
  }

  draw() {
    const { cuts, waits, nowMs, latest, troubled, status } = this.#feed;
    if (status) this.#regions = regionsOf(status.regions);
    const seconds = bySecond(cuts);
    fill(this.#figures, ...this.#headline(seconds.slice(-RECENT_SECONDS)));
    const statuses = /** @type {const} */ (["executed", "refused", "faulted"]);
    fill(
      this.#rates,
      plot(
        statuses.map((status) => ({
          name: status,
          tone: status,
          points: seconds.map(({ timeMs, cuts }) => [
            timeMs,
            cuts && sum(cuts, ({ receipts }) => receipts[status]),
          ]),
        })),
        nowMs,
      ),
    );
    fill(
      this.#waits,
      plot(
        [
          {
            name: "submitted here to receipt, p99",
            tone: "region-1",
            points: waits.map((w) => [w.timeMs, w.p99]),
          },
          { name: "median", tone: "region-0", points: waits.map((w) => [w.timeMs, w.p50]) },
          {
            name: "cut to certificate, mean",
            tone: "returned",
            points: seconds.map(({ timeMs, cuts }) => [
              timeMs,
              cuts && sum(cuts, (cut) => cut.ageMs) / cuts.length,
            ]),
          },
        ],
        nowMs,
      ),
    );
    fillUnlessInUse(
      this.#grid,
      status && knowsWhoIsUp(status)
        ? regionGrid(this.#regions, cuts, status.validator, status.unlinked)
        : el("p.note", status ? FOLLOWER_CANNOT_TELL : UNKNOWN),
    );
    fillUnlessInUse(this.#latest, sampled(latest));
    fillUnlessInUse(this.#troubled, sampled(troubled));
  }

  /** @param {ReturnType<typeof bySecond>} recent */
  #headline(recent) {
    const { cuts, waits, nowMs, status } = this.#feed;
    const [last, wait] = [cuts.at(-1), waits.at(-1)];
    if (!last) return [el("p.note", "Waiting for the next cut…")];
    const lately = recent.flatMap((second) => second.cuts ?? []);
    const isCurrent = recent.length > 0 && nowMs - last.timeMs < 1000 * RECENT_SECONDS;
    /** @param {number} total */
    const rate = (total) => (isCurrent ? count(Math.round(total / recent.length)) : "–");
    /** @param {number | undefined} value */
    const ms = (value) => (value === undefined ? "–" : `${count(Math.round(value))} ms`);
    const answered = sum(
      lately,
      ({ receipts: { executed = 0, refused = 0, faulted = 0 } }) => executed + refused + faulted,
    );
    const validators = this.#regions.flatMap(({ lanes }) => lanes).length;
    const up = status && knowsWhoIsUp(status) ? validators - status.unlinked.length : undefined;
    const byLinks = up === undefined ? Infinity : up - quorumOf(validators);
    const spares = `${Math.max(0, Math.min(byLinks, status?.spares ?? Infinity))} more can go`;
    return [
      figure("Certified height", count(last.height), `${rate(lately.length)} cuts a second`),
      figure("Deployments a second", rate(answered), "over the whole network"),
      figure("Median wait here", ms(wait?.p50), `p99 ${ms(wait?.p99)}`),
      up === undefined
        ? figure("Validators up", "–", status ? FOLLOWER_CANNOT_TELL : UNKNOWN)
        : figure(
            "Validators up",
            `${count(up)} of ${count(validators)}`,
            `${quorumOf(validators)} make a quorum, so ${spares}`,
          ),
      figure(
        "Tokens held in terms",
        count(last.supply.held),
        `${count(last.supply.spent)} burnt as fuel`,
      ),
    ];
  }
}

/**
 * The cuts of each second. The first and the last are only partly seen, and so are left out. A
 * second with no cuts is a gap, since the stream may have been away.
 * @param {LiveCut[]} cuts
 */
function bySecond(cuts) {
  const groups = Map.groupBy(cuts, ({ timeMs }) => Math.floor(timeMs / 1000));
  const [first, last] = [Math.min(...groups.keys()), Math.max(...groups.keys())];
  return Array.from({ length: last - first - 1 }, (_, i) => ({
    timeMs: 1000 * (first + i + 2),
    cuts: groups.get(first + i + 1),
  }));
}

/**
 * @param {LiveCut[]} cuts
 * @param {(cut: LiveCut) => number | undefined} measure
 */
function sum(cuts, measure) {
  return cuts.reduce((total, cut) => total + (measure(cut) ?? 0), 0);
}

/** @param {Receipt[]} receipts */
function sampled(receipts) {
  return receipts.length > 0
    ? receiptTable(receipts)
    : el("p.note", "None in the cuts that this page has sampled.");
}

/**
 * Rows that moved under the pointer could not be clicked.
 * @param {HTMLElement} holder
 * @param {HTMLElement} content
 */
function fillUnlessInUse(holder, content) {
  if (!holder.querySelector("tr:hover, .cell:hover, :focus")) fill(holder, content);
}
