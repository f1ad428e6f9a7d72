import { base64, hex } from "@scure/base";
import { checkHash, demand, type Hash, LIST_ITEMS_MAX, MalformedError } from "./codec.js";

/** JSON from a file or a validator. Each accessor checks a type, and its error names the field. */
export class Json {
  private constructor(
    private readonly value: unknown,
    private readonly path: string,
  ) {}

  static parse(text: string): Json {
    try {
      return new Json(JSON.parse(text.replace(/^\uFEFF/, "")), "$");
    } catch {
      // The parser's own message would quote the text, which may hold a private key.
      throw new MalformedError("the text is not JSON");
    }
  }

  /** Reads one of the command line's files. */
  static parseFile(text: string, format: string): Json {
    const json = Json.parse(text);
    const found = json.get("format").text();
    demand(found === format, `expected a ${format} file, but this is a ${found} file`);
    demand(json.get("version").nat() === 1, `this release reads version 1 of a ${format} file`);
    return json;
  }

  toJSON(): unknown {
    return this.value;
  }

  get(key: string): Json {
    demand(typeof this.value === "object" && this.value !== null, `${this.path} is not an object`);
    return new Json((this.value as Record<string, unknown>)[key], `${this.path}.${key}`);
  }

  find(key: string): Json | undefined {
    const field = this.get(key);
    return field.value === undefined || field.value === null ? undefined : field;
  }

  list(): Json[] {
    demand(Array.isArray(this.value), `${this.path} is not a list`);
    demand(this.value.length <= LIST_ITEMS_MAX, `${this.path} is too long`);
    return this.value.map((item, index) => new Json(item, `${this.path}[${index}]`));
  }

  text(): string {
    demand(typeof this.value === "string", `${this.path} is not text`);
    return this.value;
  }

  bool(): boolean {
    demand(typeof this.value === "boolean", `${this.path} is not a boolean`);
    return this.value;
  }

  nat(): number {
    const number = this.value;
    const isNat = typeof number === "number" && Number.isSafeInteger(number) && number >= 0;
    demand(isNat, `${this.path} is not a natural number`);
    return number;
  }

  /** The first field's name, if this is an object. */
  tag(): string | undefined {
    const { value } = this;
    return typeof value === "object" && value !== null && !Array.isArray(value)
      ? Object.keys(value)[0]
      : undefined;
  }

  /** Null, a boolean or text as it is, or else a list. */
  plain<T>(readItem: (item: Json) => T): null | boolean | string | T[] {
    const { value } = this;
    return value === null || typeof value === "boolean" || typeof value === "string"
      ? value
      : this.list().map(readItem);
  }

  bigint(): bigint {
    return this.#textAs("a whole number in digits", BigInt);
  }

  hash(): Hash {
    return this.#textAs("a hash", checkHash);
  }

  hex(): Uint8Array {
    return this.#textAs("hexadecimal", hex.decode);
  }

  base64(): Uint8Array {
    return this.#textAs("base64", base64.decode);
  }

  #textAs<T>(what: string, parse: (text: string) => T): T {
    try {
      return parse(this.text());
    } catch {
      throw new MalformedError(`${this.path} is not ${what}`);
    }
  }
}
