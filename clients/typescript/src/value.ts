import { hex } from "@scure/base";
import { type Data, DEPTH_MAX } from "./data.js";

const WORD = /\\\d*|-?[0-9a-f]+/y;
const INT = /^-?\d{1,19}$/;
/** Made once, since a receipt may have a hundred thousand such lines. */
const NOT_DATA = new Error("the text is not data");

function expect(holds: boolean): asserts holds {
  if (!holds) throw NOT_DATA;
}

/** A typed receipt's text for a value, as Rholang prints it: without its backslashes. */
export function unescape(text: string): string {
  return text.replace(/\\(.?)/gs, "$1");
}

/** The data that a typed receipt's text stands for, unless it held a name or a process. */
export function parseValue(text: string): Data | undefined {
  let at = 0;

  function take(token: string): boolean {
    const isNext = text.startsWith(token, at);
    if (isNext) at += token.length;
    return isNext;
  }

  function upTo(delimiter: string): string {
    const start = at;
    while (!take(delimiter)) {
      take("\\");
      expect(at++ < text.length);
    }
    return unescape(text.slice(start, at - 1));
  }

  function items<T>(close: string, item: () => T): T[] {
    const all: T[] = [];
    while (!take(close)) {
      expect(all.length === 0 || take(", "));
      all.push(item());
    }
    return all;
  }

  function entry(item: () => Data): [Data, Data] {
    const key = item();
    expect(take(" : "));
    return [key, item()];
  }

  function word(): Data {
    WORD.lastIndex = at;
    const [found] = WORD.exec(text) ?? [];
    expect(found !== undefined);
    at += found.length;
    if (INT.test(found)) return BigInt(found);
    expect(/^([0-9a-f]{2})*$/.test(unescape(found)));
    return hex.decode(unescape(found));
  }

  function value(depth: number): Data {
    expect(depth <= DEPTH_MAX);
    const item = () => value(depth + 1);
    if (take("Nil")) return null;
    if (take("true")) return true;
    if (take("false")) return false;
    if (take('"')) return upTo('"');
    if (take("`")) return { uri: upTo("`") };
    if (take("[")) return items("]", item);
    if (take("(")) return { tuple: items(")", item) };
    if (take("Set(")) return { set: items(")", item) };
    if (take("{")) return { map: items("}", () => entry(item)) };
    return word();
  }

  try {
    const data = value(1);
    return at === text.length ? data : undefined;
  } catch (thrown) {
    if (thrown === NOT_DATA) return undefined;
    throw thrown;
  }
}
