// The pieces that show assets.
import { api, ifCurrent, ifKnown } from "./api.js";
import { card, count, el, facts, hashLink, link, table } from "./dom.js";

/** @import { Asset } from "./api.js" */

/** @type {Map<string, Promise<Asset | undefined>>} */
const known = new Map();

/** @param {string} id all zeros for the token */
export function isToken(id) {
  return !/[^0]/.test(id);
}

/**
 * Anyone can issue an asset of any name, so the name only follows the id, once it has come.
 * @param {string} id
 */
export function assetLink(id) {
  if (isToken(id)) return "tokens";
  const shown = hashLink("asset", id);
  const asked = known.get(id) ?? api.asset(id).catch(() => void known.delete(id));
  known.set(id, asked);
  void asked.then((asset) => asset && shown.append(" ", el("bdi", asset.name)));
  return shown;
}

/**
 * Nothing if the purse has no assets.
 * @param {string} address
 */
export async function assetsCard(address) {
  const page = await ifCurrent(ifKnown(api.assetsOf(address)));
  if (!page?.accounts.length) return undefined;
  const rows = page.accounts.map(({ asset, balance, held, isFrozen }) => [
    el("span", assetLink(asset), " ", isFrozen && el("span.badge.refused", "frozen")),
    count(balance),
    count(held),
  ]);
  return card(
    "Assets",
    table(["Asset", "#Balance", "#Held in services"], rows),
    page.more && el("p.note", "It has more. ", el("code", "tollgate balance"), " lists them all."),
  );
}

/** @param {Asset} asset */
export function issueCard({ name, service, issuer, isFreezable, supply, held, height }) {
  return card(
    "Issue",
    facts({
      Name: el("bdi", name),
      Service: link(["name", service.publisher, service.label], el("bdi", service.label)),
      Publisher: hashLink("purse", service.publisher),
      "Service's address": hashLink("purse", issuer),
      Freezable: isFreezable
        ? "Yes: its issuer can stop any purse from paying it or being paid it"
        : "No",
      Supply: count(supply),
      "Held in services": count(held),
      "As of cut": count(height),
    }),
  );
}
