// How a program ended. No one name's history has all of that.
import { api, ifCurrent, ifKnown } from "./api.js";

/** @import { Name, Receipt } from "./api.js" */

const NAMES_MAX = 8;

/**
 * The receipts of the last cut in which a retired name's program is known to have run. It may have
 * ended at a deadline, in a follow-up, or by a call to another of its names.
 * @param {Name} name
 * @param {Receipt[]} newest the start of that name's history
 */
export async function lastWordsOf(name, newest) {
  const opening = await openingOf(name);
  const program = opening && (await ifCurrent(ifKnown(api.program(opening.program))));
  // A receipt lists imports, then what it published, then notes under the zero address.
  const others = (program ? opening.names.slice(program.imports.length) : [])
    .filter(({ publisher, label }) => /[^0]/.test(publisher) && label !== name.label)
    .slice(0, NAMES_MAX)
    .map((other) => ifCurrent(api.history(pathOf(other))));
  const heard = [
    ...newest,
    ...(await Promise.all(others)).flatMap((page) => page?.receipts ?? []),
    ...(opening?.followUps ?? []),
  ].filter(reachedIt);
  const height = Math.max(...heard.map((receipt) => receipt.height));
  const last = heard.filter((receipt) => receipt.height === height);
  return [...new Map(last.map((receipt) => [receipt.id, receipt])).values()];
}

/**
 * The deployment that first published a name, if this validator has all of its history.
 * @param {Name} name
 */
async function openingOf(name) {
  const page = await ifCurrent(api.oldest(pathOf(name)));
  const first = page?.receipts.find(({ refusal }) => !refusal);
  return page && first && page.retainedFromHeight <= 1
    ? ifCurrent(ifKnown(api.receipt(first.id)))
    : undefined;
}

/**
 * A call that came too late has only its own fault to tell.
 * @param {Receipt} receipt
 */
function reachedIt({ refusal, faults, output, events }) {
  return !refusal && (faults.length === 0 || output.length + events.length > 0);
}

/** @param {Name} name */
function pathOf({ publisher, label }) {
  return ["names", publisher, label];
}
