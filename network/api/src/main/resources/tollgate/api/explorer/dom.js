// Every page is built here, from elements and text nodes. No string is ever parsed as markup.

import { formatAddress } from "./address.js";

/** @typedef {Node | string | false | undefined} Child */

/** Characters that could hide or reorder the text around them. */
const UNSEEN = /[^\P{Cc}\n\t]|\p{Bidi_Control}/gu;

/**
 * @template {Element} E
 * @param {E} element
 * @param {Child[]} children
 */
export function fill(element, ...children) {
  element.replaceChildren();
  for (const child of children) {
    if (child) element.append(typeof child === "string" ? child.replace(UNSEEN, codePoint) : child);
  }
  return element;
}

/** @param {string} character */
function codePoint(character) {
  return `‹U+${character.charCodeAt(0).toString(16).toUpperCase().padStart(4, "0")}›`;
}

/**
 * @param {string} selector a tag and its classes, such as `p.note`
 * @param {Child[]} children
 */
export function el(selector, ...children) {
  const [tag = "", ...classes] = selector.split(".");
  const element = document.createElement(tag);
  element.classList.add(...classes);
  return fill(element, ...children);
}

/**
 * @param {string} tag
 * @param {Record<string, string | number>} attributes
 * @param {Child[]} children
 */
export function svg(tag, attributes, ...children) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, String(value));
  return fill(element, ...children);
}

/**
 * A link to one of the explorer's own pages.
 * @param {(string | number)[]} route
 * @param {Child[]} children
 */
export function link(route, ...children) {
  return Object.assign(el("a", ...children), {
    href: `#/${route.map(encodeURIComponent).join("/")}`,
  });
}

/**
 * @param {"asset" | "deployment" | "purse" | "program"} kind
 * @param {string} hash
 */
export function hashLink(kind, hash) {
  const text = kind === "purse" ? formatAddress(hash) : hash;
  return Object.assign(link([kind, text], el("code", `${text.slice(0, 12)}…`)), { title: text });
}

/** @param {number} height */
export function cutLink(height) {
  return link(["cut", height], count(height));
}

/**
 * @param {string} title
 * @param {Child[]} children
 */
export function card(title, ...children) {
  return el("section.card", el("h2", title), ...children);
}

/** @param {Record<string, Child>} entries those with no value are left out */
export function facts(entries) {
  const shown = Object.entries(entries).filter(([, value]) => value);
  return el(
    "dl",
    ...shown.flatMap(([name, value]) => [el("dt", name), el("dd", ...inGroups(value))]),
  );
}

/**
 * A long number wraps only after a comma.
 * @param {Child} value
 */
function inGroups(value) {
  return typeof value === "string" && /^[\d,]+$/.test(value)
    ? value.split(/(?<=,)/).flatMap((group) => [group, el("wbr")])
    : [value];
}

/**
 * @param {string[]} headings a heading that starts with `#` is that of a column of numbers
 * @param {Child[][]} rows
 */
export function table(headings, rows) {
  const kinds = headings.map((heading) => (heading.startsWith("#") ? ".number" : ""));
  /** @type {(tag: string, cells: Child[]) => HTMLElement} */
  const row = (tag, cells) =>
    el(
      "tr",
      ...cells.map((content, i) => {
        const cell = el(tag + (kinds[i] ?? ""), content);
        cell.dataset.heading = headings[i]?.replace("#", "");
        return cell;
      }),
    );
  const head = el(
    "thead",
    row(
      "th",
      headings.map((heading) => heading.replace("#", "")),
    ),
  );
  return el("div.scroll", el("table", head, el("tbody", ...rows.map((cells) => row("td", cells)))));
}

/** @param {number | bigint} value */
export function count(value) {
  return value.toLocaleString("en-US");
}

const UNITS = Object.entries({
  day: 86_400_000n,
  hour: 3_600_000n,
  minute: 60_000n,
  second: 1000n,
});

/**
 * In the largest unit that gives a whole number.
 * @param {number | bigint} ms
 */
export function duration(ms) {
  const found = UNITS.find(([, size]) => ms >= size && BigInt(ms) % size === 0n);
  if (!found) return `${count(ms)} ms`;
  const [unit, size] = found;
  return `${count(BigInt(ms) / size)} ${unit}${ms > size ? "s" : ""}`;
}

/** @param {number} timeMs */
export function utc(timeMs) {
  return new Date(timeMs).toISOString().replace("T", " ").replace("Z", " UTC");
}
