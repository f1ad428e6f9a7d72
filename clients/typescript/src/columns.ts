// The ledger keeps no names of columns, so only a service's source tells their order.
import { type Shape, spell } from "./shapes.js";

const TOKEN =
  /\/\/[^\r\n]*|\/\*[^]*?(?:\*\/|$)|"(?:[^"\\]|\\[^])*"?|[\p{ID_Continue}\p{Cf}']+|\S/gu;
const WORD = /^\p{ID_Continue}/u;
const STEPS_MAX = 100_000;

/** The names of a type's columns at any depth, in the order in which a source writes them. */
export function namesIn(shape: Shape): string[] {
  if (typeof shape === "string" || "oneOf" in shape) return [];
  if ("list" in shape) return namesIn(shape.list);
  return shape.flatMap(([name, part]) => [name, ...namesIn(part)]).filter((name) => name !== "");
}

function columnsIn(shape: Shape): Shape[] {
  if (typeof shape === "string" || "oneOf" in shape) return [];
  if ("list" in shape) return columnsIn(shape.list);
  return shape.flatMap(([, part]) => [part, ...columnsIn(part)]);
}

/** Whether two named columns, at any depth, could change places and leave these types as they are. */
export function canSwap(shapes: readonly Shape[]): boolean {
  const types = shapes.flatMap(columnsIn).map(spell);
  return new Set(types).size < types.length && shapes.flatMap(namesIn).length > 0;
}

/** Reads the names that a source gives to its members' parameters and columns. */
export class WrittenNames {
  readonly #tokens: readonly string[];
  readonly #starts: ReadonlyMap<string, number>;

  constructor(source: string) {
    this.#tokens = (source.match(TOKEN) ?? []).filter((it) => !/^\/[/*]/.test(it));
    this.#starts = new Map(this.#tokens.map((it, i, all) => [`${it} ${all[i + 1] ?? ""}`, i + 2]));
  }

  /** @param member such as `method bid` */
  of(member: string): string[] {
    const tokens = this.#tokens;
    const names: string[] = [];
    // A stranger wrote the source, and its types may name each other in a ring.
    let steps = 0;
    const read = (from: number, open: readonly string[]): number => {
      let [at, depth] = [from, 0];
      do {
        const token = tokens[at++] ?? "";
        if (token === "(" || token === "<") depth++;
        else if (token === ")" || token === ">") depth--;
        else if (depth > 0 && tokens[at] === ":") names.push(token);
        else if (WORD.test(token) && !open.includes(token)) {
          const alias = this.#after(`type ${token}`);
          if (tokens[alias] === "=") read(alias + 1, [...open, token]);
        }
      } while ((depth > 0 || tokens[at] === "<") && at < tokens.length && steps++ < STEPS_MAX);
      return at;
    };
    const start = this.#after(member);
    const end = read(tokens[start] === ":" ? start + 1 : start, []);
    if (tokens[end] === ":") read(end + 1, []);
    if (tokens[end] === "-" && tokens[end + 1] === ">") read(end + 2, []);
    return names;
  }

  #after(declaration: string): number {
    return this.#starts.get(declaration) ?? this.#tokens.length;
  }
}
