// Who signed a deployment, and as what. `tollgate receipt` says the same.
import { card, el, hashLink, link, table } from "./dom.js";
import { rightsOf } from "./owners.js";
import { purseLink, shown } from "./terms.js";

/**
 * @import { LimitedKey, Name, Owners } from "./api.js"
 * @typedef {object} Particulars
 * @property {string[]} signers
 * @property {string[]} callers
 * @property {string[][]} approvers
 * @property {keyof typeof TITLES} role
 * @property {{threshold: number, keys: string[], limited: LimitedKey[], guardians?: Owners["guardians"], isProposal: boolean}} [newOwners]
 * @property {{name?: string, address: string}[]} purses
 * @property {{name?: string, claimedName?: string, value?: unknown}[]} arguments
 * @property {string[]} [types]
 * @property {{name: Name, pin: string}[]} imports
 * @property {{method: string}} [call]
 * @property {string} [code]
 */

const TITLES = {
  owners: "its owner",
  limited: "its limited key",
  guardians: "its guardian",
  successors: "its proposed owner",
};

/** @param {Particulars} particulars */
function signerRows({ signers, callers, approvers, role, call, types }) {
  const isRecovery = role === "guardians" || role === "successors";
  return [
    ...callers.map((it) => [types && !call ? "May call as" : "Caller", "", purseLink(it)]),
    ...signers.flatMap((signer, i) => [
      i === 0 && isRecovery
        ? ["RECOVERY", "its owners have not signed", purseLink(signer)]
        : ["Signer", "", purseLink(signer)],
      ...(approvers[i] ?? []).map((key) => [
        "Signed by",
        TITLES[i === 0 ? role : "owners"],
        el("code", key),
      ]),
    ]),
  ];
}

/** @param {NonNullable<Particulars["newOwners"]>} next */
function changeOf({ threshold, keys, isProposal, ...rights }) {
  return [
    el("h3", isProposal ? "It proposes new owners" : "It sets the account's keys"),
    el("p.note", `Any ${threshold} of these then sign for all its purses and services.`),
    table(
      ["Owner"],
      keys.map((key) => [el("code", key)]),
    ),
    ...rightsOf(rights),
  ];
}

/**
 * @param {string} id
 * @param {Particulars} particulars
 * @param {boolean} areNamesChecked whether the ledger compared a call's names with its method's
 */
export function signedCard(id, particulars, areNamesChecked) {
  const { purses, imports, call, types, code, newOwners } = particulars;
  return card(
    "Signed",
    table(
      ["Kind", "Name", "Value"],
      [
        ...signerRows(particulars),
        ...imports.map(({ name, pin }) => [
          "Import",
          link(["name", name.publisher, name.label], el("bdi", name.label)),
          hashLink("deployment", pin),
        ]),
        ...(call ? [["Method", el("bdi", call.method), ""]] : []),
        ...particulars.arguments.map(({ name, claimedName, value = null }, i) => [
          "Argument",
          call && !areNamesChecked ? `#${i + 1}` : (name ?? claimedName),
          shown(value, code === undefined ? "Bytes" : types?.[i]),
        ]),
        ...purses.map(({ name, address }) => ["Purse", name, purseLink(address)]),
      ],
    ),
    ...(newOwners ? changeOf(newOwners) : []),
    el("p.note", "One validator's word. To check it, run ", el("code", `tollgate receipt ${id}`)),
  );
}
