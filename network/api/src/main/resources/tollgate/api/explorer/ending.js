// What the kept receipts show of a name that no one publishes. A label can be used again, so only
// those since its last publication count, and no one name's history has all of a program's.
import { api, ApiError, ifCurrent, ifKnown } from "./api.js";

/** @import { Name, Program, Receipt } from "./api.js" */

/**
 * @typedef {object} Trail
 * @property {Receipt[]} heard the receipts that reached the name, newest first
 * @property {Receipt} [opening] that of the deployment that published it
 * @property {number} [unsearchedBelow] with no opening: the height below which one may yet be
 */

const NAMES_MAX = 8;
const PAGES_MAX = 10;
const PAGE_RECEIPTS = 200;
const PROGRAMS_MAX = 50;

export class Ending {
  /** @type {Map<string, Promise<Program | undefined>>} */
  #programs = new Map();

  /**
   * Its last publisher, and the last that was heard of that one's program. It may have ended at a
   * deadline, in a follow-up, or by a call to another of its names.
   * @param {Name} name
   * @returns {Promise<Trail>}
   */
  async of(name) {
    const trail = await this.#trailOf(name);
    const { opening } = trail;
    if (!opening) return { ...trail, heard: lastOf(trail.heard) };
    const others = ((await this.#publishedBy(opening)) ?? [])
      .filter(({ label }) => label !== name.label)
      .slice(0, NAMES_MAX)
      .map((other) => this.#trailOf(other, opening.id));
    const [whole, ...trails] = await Promise.all([ifKept(api.receipt(opening.id)), ...others]);
    const heard = [
      ...trail.heard,
      ...trails.flatMap((other) => (other.opening ? other.heard : [])),
      ...(whole ? [whole, ...(whole.followUps ?? [])] : []).filter(reachedIt),
    ];
    return { opening, heard: lastOf(heard) };
  }

  /**
   * Walks a name's history back to the receipt that published it.
   * @param {Name} name
   * @param {string} [publisher] the deployment to look for, past any that took the label after it
   * @returns {Promise<Trail>}
   */
  async #trailOf(name, publisher) {
    /** @type {Receipt[]} */
    let heard = [];
    let [cursor, height] = ["", Infinity];
    for (let pages = 0; pages < PAGES_MAX; pages++) {
      const subject = ["names", name.publisher, name.label];
      const page = await ifKept(api.history(subject, cursor, PAGE_RECEIPTS));
      if (!page) break;
      for (const receipt of page.receipts.filter(reachedIt)) {
        heard.push(receipt);
        const published = await this.#publishedBy(receipt);
        if (!published) return { heard, unsearchedBelow: receipt.height };
        if (published.some((it) => it.label === name.label && it.publisher === name.publisher)) {
          if (!publisher || publisher === receipt.id) return { heard, opening: receipt };
          heard = [];
        }
      }
      if (!page.more) return { heard, unsearchedBelow: page.retainedFromHeight };
      [cursor, height] = [page.cursor, page.receipts.at(-1)?.height ?? height];
    }
    return { heard, unsearchedBelow: height };
  }

  /**
   * A receipt lists its imports, then what it published, so only its program tells them apart.
   * @param {Receipt} receipt
   */
  async #publishedBy({ status, program: hash, names }) {
    if (status === "follow-up") return [];
    if (!this.#programs.has(hash) && this.#programs.size < PROGRAMS_MAX)
      this.#programs.set(hash, ifKept(api.program(hash)));
    const program = await this.#programs.get(hash);
    return program && names.slice(program.imports.length).slice(0, program.publications.length);
  }
}

/**
 * The last code that an ended service announced as its own, as far as its history can be searched.
 * @param {Receipt} opening
 * @param {Program} first
 */
export async function lastUpgrade({ id, names, height }, first) {
  const name = names[first.imports.length];
  for (let [pages, cursor] = [0, ""]; name && pages < PAGES_MAX; pages++) {
    const page = await ifKept(
      api.history(["names", name.publisher, name.label], cursor, PAGE_RECEIPTS),
    );
    for (const { emitter, value } of page?.receipts.flatMap((it) => it.events) ?? []) {
      const hash = /^\("upgraded", .*?([0-9a-f]{64})/.exec(value)?.[1];
      if (hash && emitter?.deployment === id) return { program: await ifKept(api.program(hash)) };
    }
    if (!page?.more || page.receipts.some((it) => it.height < height)) break;
    cursor = page.cursor;
  }
  return undefined;
}

/**
 * The receipts of the last cut, and of the last that said anything, as a refund may come after that.
 * @param {Receipt[]} heard
 */
function lastOf(heard) {
  const heights = [heard, heard.filter(says)].map((some) =>
    Math.max(...some.map(({ height }) => height)),
  );
  const last = heard.filter(({ height }) => heights.includes(height));
  const distinct = new Map(last.map((receipt) => [`${receipt.id} ${receipt.height}`, receipt]));
  return [...distinct.values()].sort((a, b) => b.height - a.height);
}

/**
 * A call that came too late, or a deployment that was taken back, has only its own fault to tell.
 * @param {Receipt} receipt
 */
function reachedIt(receipt) {
  const { refusal, faults, charge } = receipt;
  return !refusal && (faults.length === 0 || says(receipt) || charge.held > 0);
}

/** @param {Receipt} receipt */
function says({ output, events }) {
  return output.length + events.length > 0;
}

/**
 * The answer, or nothing if this validator does not have it.
 * @template T
 * @param {Promise<T>} question
 */
async function ifKept(question) {
  try {
    return await ifCurrent(ifKnown(question));
  } catch (error) {
    if (error instanceof ApiError && error.code === "pruned") return undefined;
    throw error;
  }
}
