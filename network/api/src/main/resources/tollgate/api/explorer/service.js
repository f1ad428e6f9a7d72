// What a service offers and keeps, and who can change it.
import { api, ifCurrent, ifKnown } from "./api.js";
import { assetLink, isToken } from "./assets.js";
import { card, count, el, facts, hashLink, table, utc } from "./dom.js";
import { shown } from "./terms.js";

/**
 * @import { Name, Published, Tokens } from "./api.js"
 * @typedef {{name: string, type: string}} Field
 * @typedef {{name: string, isView: boolean, parameters: Field[], result: string}} Method
 * @typedef {{cells: Field[], tables: {name: string, key: string, value: string}[], methods: Method[]}} Service
 * @typedef {{admin: string, noticeMs: Tokens, posted?: {program: string, dueMs: Tokens}}} Upgradable
 */

/** A `Date` cannot be later. */
const DATE_MS_MAX = 8.64e15;

/** @param {Tokens} timeMs */
const when = (timeMs) => (timeMs > DATE_MS_MAX ? `${count(timeMs)} ms` : utc(Number(timeMs)));

/**
 * Nothing, unless the name is a service's.
 * @param {Name} name
 * @param {Published} published
 */
export async function serviceCard(name, published) {
  const { address, endsAtMs, upgradable, upgradeProgram, stacks = [] } = published;
  const { service, hash } = upgradeProgram ?? published.program;
  if (!service) return undefined;
  const answer = await ifCurrent(ifKnown(api.cells(name)));
  const values = new Map(answer?.deployment === published.deployment ? answer.value.map : []);
  const posted = upgradable?.posted;
  return card(
    "Service",
    facts({
      Address: address && hashLink("purse", address),
      Ends: endsAtMs === undefined ? "Never" : when(endsAtMs),
      Code: hashLink("program", hash),
      Upgradable: upgradable
        ? el(
            "span",
            "By ",
            hashLink("purse", upgradable.admin),
            `, who can take all that it holds after ${count(upgradable.noticeMs)} ms of notice`,
          )
        : "No. Its code is final",
      "Next code":
        posted && el("span", hashLink("program", posted.program), ` from ${when(posted.dueMs)}`),
    }),
    table(
      ["Kind", "Name", "Type", "Value"],
      [
        ...service.methods.map(({ name, isView, parameters, result }) => [
          isView ? "View" : "Method",
          name,
          el("code", `(${parameters.map((it) => `${it.name}: ${it.type}`).join(", ")}): ${result}`),
          el(
            "div",
            ...stacks
              .filter((it) => it.method === name && !isToken(it.asset))
              .map((it) => el("div", `${it.parameter} is in `, assetLink(it.asset))),
          ),
        ]),
        ...service.cells.map(({ name, type }) => [
          "Cell",
          name,
          el("code", type),
          values.has(name) && shown(values.get(name), type),
        ]),
        ...service.tables.map(({ name, key, value }) => [
          "Table",
          name,
          el("code", `${key} -> ${value}`),
        ]),
      ],
    ),
  );
}
