// What a service offers and keeps.
import { api, ifCurrent, ifKnown } from "./api.js";
import { assetLink, isToken } from "./assets.js";
import { declarationsIn } from "./declared.js";
import { card, el, facts, hashLink, table } from "./dom.js";
import { shown, when } from "./terms.js";

/**
 * @import { Name, Published } from "./api.js"
 * @typedef {{name: string, type: string}} Field
 * @typedef {{name: string, isView: boolean, parameters: Field[], result: string}} Method
 * @typedef {{cells: Field[], tables: {name: string, key: string, value: string}[], methods: Method[]}} Service
 */

/**
 * Nothing, unless the name is a service's.
 * @param {Name} name
 * @param {Published} published
 */
export async function serviceCard(name, published) {
  const { address, endsAtMs, upgradeProgram, stacks = [] } = published;
  const { service, hash, source } = upgradeProgram ?? published.program;
  if (!service) return undefined;
  const answer = await ifCurrent(ifKnown(api.cells(name)));
  const values = new Map(answer?.deployment === published.deployment ? answer.value.map : []);
  const declared = declarationsIn(source);
  /** @type {(member: string, stored: string) => HTMLElement} */
  const typeOf = (member, stored) => {
    const written = declared.get(member) ?? stored;
    return [written, `${written}: ()`].includes(stored)
      ? el("code", stored)
      : el("div", el("code", written), el("div.note", "The ledger has ", el("code", stored)));
  };
  return card(
    "Service",
    facts({
      Address: address && hashLink("purse", address),
      Ends: endsAtMs === undefined ? "Never" : when(endsAtMs),
      Code: hashLink("program", hash),
    }),
    table(
      ["Kind", "Name", "Type", "Value"],
      [
        ...service.methods.map(({ name, isView, parameters, result }) => [
          isView ? "View" : "Method",
          name,
          typeOf(
            `${isView ? "view" : "method"} ${name}`,
            `(${parameters.map((it) => `${it.name}: ${it.type}`).join(", ")}): ${result}`,
          ),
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
          typeOf(`cell ${name}`, type),
          values.has(name) && shown(values.get(name), type),
        ]),
        ...service.tables.map(({ name, key, value }) => [
          "Table",
          name,
          typeOf(`table ${name}`, `${key} -> ${value}`),
          el("span.note", "Its rows are not shown here. Run ", el("code", "tollgate state")),
        ]),
        ...[...declared].flatMap(([member, written]) => {
          const [kind = "", name] = member.split(" ");
          const title = { enum: "Enumeration", type: "Type" }[kind];
          return title ? [[title, name, el("code", written), ""]] : [];
        }),
      ],
    ),
  );
}
