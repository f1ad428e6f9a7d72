// The ledger's types have no enumerations and no names of columns. Only a service's source has.

const TOKEN =
  /\/\/[^\r\n]*|\/\*[^]*?(?:\*\/|$)|"(?:[^"\\]|\\[^])*"?|->|[\p{ID_Continue}\p{Cf}']+|\S/gu;
const KINDS = new Set(["cell", "table", "method", "view", "type", "enum"]);
const OPENING = new Set(["(", "<", "{"]);
const CLOSING = new Set([")", ">", "}"]);
/** A stranger wrote the source, and need not have closed a bracket. */
const TOKENS_MAX = 500;

/**
 * What a source writes after each name that it declares, by kind and name, such as `cell state`.
 * @param {string} source
 */
export function declarationsIn(source) {
  const tokens = (source.match(TOKEN) ?? []).filter((it) => !/^\/[/*]/.test(it));
  /** @type {Map<string, string>} */
  const found = new Map();
  for (const [i, kind] of tokens.entries()) {
    const first = tokens[i + 2] ?? "";
    if (!KINDS.has(kind) || !["(", "{", ":", "="].includes(first)) continue;
    const from = OPENING.has(first) ? i + 2 : i + 3;
    found.set(`${kind} ${tokens[i + 1] ?? ""}`, typeAt(tokens.slice(from, from + TOKENS_MAX)));
  }
  return found;
}

/** @param {string[]} tokens */
function typeAt(tokens) {
  let [text, depth] = ["", 0];
  for (const [i, token] of tokens.entries()) {
    depth += OPENING.has(token) ? 1 : CLOSING.has(token) ? -1 : 0;
    text += token === "," || token === ":" ? `${token} ` : token === "->" ? " -> " : token;
    const goesOn = ["<", ":", "->", "."].some((it) => it === token || it === tokens[i + 1]);
    if (depth <= 0 && !goesOn) break;
  }
  return text;
}
