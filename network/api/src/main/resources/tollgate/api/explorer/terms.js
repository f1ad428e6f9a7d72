// What a running contract was deployed with, and who can change it. Every page shows it alike.
import { formatAddress } from "./address.js";
import { assetLink, isToken } from "./assets.js";
import { card, count, duration, el, facts, hashLink, link, table, utc } from "./dom.js";

/**
 * @import { Name, Program, Tokens } from "./api.js"
 * @typedef {{int?: string, uri?: string, bytes?: string, tuple?: unknown[], set?: unknown[], map?: unknown[][]}} Tagged
 * @typedef {{admin: string, noticeMs: Tokens, posted?: {program: string, dueMs: Tokens}}} Upgradable
 * @typedef {{deployment: string, program: Program, signers: string[], arguments?: unknown[], purses?: string[], imports?: {name: Name, pin: string}[], upgrade?: string, upgradable?: Upgradable, upgradeProgram?: Program}} Terms
 */

/** In the place of a type, for plain Rholang. Any 32 bytes are then taken for an address. */
const PLAIN = "";

/** A `Date` cannot be later. */
const DATE_MS_MAX = 8.64e15;

/** @param {Tokens} timeMs */
export const when = (timeMs) =>
  timeMs > DATE_MS_MAX ? `${count(timeMs)} ms` : utc(Number(timeMs));

/**
 * The types of a tuple's parts, or of a list's items and its bound.
 * @param {string} type
 */
function partsOf(type) {
  const parts = [""];
  let depth = 0;
  for (const letter of type.replace(/^(List<|\()(.*)[>)]$/, "$2")) {
    depth += Number("(<".includes(letter)) - Number(")>".includes(letter));
    if (letter === "," && depth === 0) parts.push("");
    else parts.push(`${parts.pop() ?? ""}${letter}`.trimStart());
  }
  return parts;
}

/**
 * @param {string} hex
 * @param {string} type
 */
function writtenBytes(hex, type) {
  if (type === "Wide") return String(BigInt.asIntN(256, BigInt(`0x${hex}`)));
  if (type === "Asset") return isToken(hex) ? "token" : `asset ${hex}`;
  const isAddress = ["Address", PLAIN].includes(type) && hex.length === 64;
  return isAddress ? formatAddress(hex) : `"${hex}".hexToBytes()`;
}

/**
 * A value as the command shows it.
 * @param {unknown} value
 * @param {string} type
 * @returns {string}
 */
function written(value, type) {
  const parts = /^(List<|\()/.test(type) ? partsOf(type) : [];
  /** @param {unknown[]} items */
  const all = (items, between = ", ") =>
    items.map((it, i) => written(it, parts[type.startsWith("(") ? i : 0] ?? type)).join(between);
  if (value === null) return "Nil";
  if (typeof value !== "object") return JSON.stringify(value);
  if (Array.isArray(value)) return `[${all(value)}]`;
  const { int, uri, bytes, tuple, set, map } = /** @type {Tagged} */ (value);
  if (bytes !== undefined) return writtenBytes(bytes, type);
  if (tuple) return `(${all(tuple)}${tuple.length === 1 ? "," : ""})`;
  if (set) return `Set(${all(set)})`;
  if (map) return `{${map.map((entry) => all(entry, ": ")).join(", ")}}`;
  return int ?? `\`${(uri ?? "").replace(/[`\\]/g, "\\$&")}\``;
}

/** Longer bytes, such as an upgrade's code, are shown on request. */
const UNFOLDED_BYTES_MAX = 128;

/** @param {unknown} value */
export function shown(value, type = PLAIN) {
  const id = type === "Asset" && /** @type {Tagged} */ (value).bytes;
  if (id) return assetLink(id);
  const text = written(value, type);
  const digits = /^"([\da-f]*)"\.hexToBytes\(\)$/.exec(text)?.[1]?.length ?? 0;
  if (digits > 2 * UNFOLDED_BYTES_MAX)
    return el("details", el("summary", `${count(digits / 2)} bytes`), el("code", text));
  // No type says that a number is a time, so one from 2001 to 2286 is shown both ways.
  return /^\d{13}$/.test(text) && [PLAIN, "Int"].includes(type)
    ? el("span", el("code", text), el("span.note", ` as a time, ${utc(Number(text))}`))
    : el("code", text);
}

/**
 * In full, since it is there to be compared.
 * @param {string} address
 */
export const purseLink = (address) =>
  link(["purse", formatAddress(address)], el("code", formatAddress(address)));

/**
 * What has replaced its code, and what may.
 * @param {Terms} terms
 */
function changes({ program, upgrade, upgradeProgram, upgradable }) {
  const posted = upgradable?.posted;
  return [
    upgrade &&
      el(
        "p",
        "It has been upgraded. Its calls now go to the code of ",
        ...(upgradeProgram ? [hashLink("program", upgradeProgram.hash), ", posted by "] : []),
        hashLink("deployment", upgrade),
        ".",
      ),
    program.service &&
      facts({
        Upgradable: upgradable
          ? el(
              "span",
              "By ",
              hashLink("purse", upgradable.admin),
              `, who can take all that it holds after ${duration(upgradable.noticeMs)} of notice`,
            )
          : "No. Its code is final",
        "Next code":
          posted && el("span", hashLink("program", posted.program), ` from ${when(posted.dueMs)}`),
      }),
  ];
}

/**
 * The validator serves this script too, so no check that it made would be worth anything.
 * @param {Terms} terms
 */
export function termsCard(terms) {
  const { deployment, program, signers, purses = [], imports = [] } = terms;
  return card(
    "Terms",
    ...changes(terms),
    table(
      ["Kind", "Name", "Value"],
      [
        ...(terms.arguments ?? []).map((value, i) => [
          "Argument",
          program.parameters[i]?.name,
          shown(value, program.parameters[i]?.type),
        ]),
        ...signers.map((signer, i) => ["Signer", i === 0 && "deployer", purseLink(signer)]),
        ...purses.map((purse, i) => ["Purse", program.purses[i], purseLink(purse)]),
        ...imports.map(({ name, pin }) => [
          "Import",
          link(["name", name.publisher, name.label], name.label),
          hashLink("deployment", pin),
        ]),
      ],
    ),
    !terms.arguments &&
      el("p", "Its arguments are not known: it began before rules 6, which keep them."),
    el(
      "p.note",
      "Not verified: this page is one validator's word, and a source is its author's. To check both, run ",
      el("code", `tollgate terms ${deployment}`),
    ),
  );
}
