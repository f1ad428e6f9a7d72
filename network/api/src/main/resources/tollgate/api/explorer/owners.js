// Who has rights over an account.
import { formatAddress, hexOf } from "./address.js";
import { api, ifCurrent, ifKnown } from "./api.js";
import { card, count, duration, el, hashLink, table } from "./dom.js";
import { addressOf } from "./ids.js";

/** @import { LimitedKey, Owners } from "./api.js" */

/** @param {string} address */
const ownersOf = (address) => ifCurrent(ifKnown(api.ownersOf(address)));

/**
 * Nothing until the address has changed something about its keys.
 * @param {string} address
 */
export async function ownersCard(address) {
  const found = await ownersOf(address);
  if (!found?.owners.length) return undefined;
  const { recovery } = found;
  const rows = await Promise.all(found.owners.map((it) => ownerRow(it, hexOf(address))));
  return card(
    "Owners",
    el("p.note", `Any ${found.threshold} of these sign for it now.`),
    table(["Key", "#Since change"], rows),
    recovery &&
      el(
        "p.note",
        `A recovery is under way. Unless the owners cancel it, any ${recovery.threshold} of these take over from ${new Date(recovery.fromMs).toISOString()}.`,
      ),
    recovery &&
      table(
        ["Proposed owner"],
        recovery.owners.map(({ key }) => [el("code", key)]),
      ),
    ...rightsOf(found),
  );
}

/**
 * An owner is an account too, whose own owners sign in its place.
 * @param {Owners["owners"][number]} owner
 * @param {string} account
 */
async function ownerRow({ key, serial }, account) {
  const address = addressOf(hexOf(key));
  const own = address === account ? undefined : await ownersOf(address);
  const isReplaced = own?.owners.some((it) => it.key !== key);
  const note = isReplaced && [
    el("strong", " Replaced: "),
    "the owners of ",
    hashLink("purse", address),
    " sign in its place",
  ];
  return [el("span", el("code", key), ...(note || [])), count(serial)];
}

/** @param {Pick<Owners, "guardians" | "limited">} owners */
export function rightsOf({ guardians, limited = [] }) {
  return [
    guardians &&
      el(
        "p.note",
        `Any ${guardians.threshold} of these can name new owners, with a notice of ${duration(guardians.delayMs)}.`,
      ),
    guardians &&
      table(
        ["Guardian"],
        guardians.keys.map((key) => [el("code", key)]),
      ),
    limited.length > 0 &&
      table(["Limited key", "Until", "Allowance", "May"], limited.map(limitsOf)),
  ];
}

/** @param {LimitedKey} key */
function limitsOf(key) {
  const allowances = key.allowances.map(({ asset, amount, left }) =>
    el(
      "div",
      left !== undefined && `${count(BigInt(left))} of `,
      `${count(BigInt(amount))} `,
      /^0+$/.test(asset) ? "tokens" : hashLink("asset", asset),
      `${left === undefined ? "" : " left,"} for each ${duration(key.periodMs)}`,
    ),
  );
  const may = [
    ...(key.paysAnyone ? [el("div", "pay anyone")] : []),
    ...key.payees.map((it) => el("div", "pay ", el("code", formatAddress(it)))),
    ...key.methods.map((it) =>
      el("div", `call ${it.name} of `, hashLink("deployment", it.service)),
    ),
  ];
  const until = key.hasExpired ? "expired" : new Date(key.untilMs).toISOString();
  return [
    el("code", key.key),
    until,
    el("div", ...(key.hasExpired ? [] : allowances)),
    el("div", ...may),
  ];
}
