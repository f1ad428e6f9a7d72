import { Decoder, demand } from "./codec.js";
import { decodeData } from "./data.js";

/** That of a service or an `atomic` block, and the latest. */
export const SERVICE_VERSION = 3;
const VERSION_MAX = 4;

const CODE = 0x20;
const CHAN = 0x21;
const HAS_FACTOR = 2;
const DEPTH_MAX = 64;

/** What a program takes from its deployment. The types and amounts between these are passed over. */
export interface Header {
  /** Each sort is given by its tag. */
  readonly parameters: readonly { readonly name: string; readonly sort: number }[];
  readonly purses: readonly string[];
  readonly imports: readonly string[];
  readonly publishes: boolean;
  /** For each draw, the index of its purse. */
  readonly draws: readonly number[];
}

/** Reads the start of a program's bytes. */
export function readHeader(program: Uint8Array): Header {
  return headerFrom(new Decoder(program), Math.min(Math.max(program[0] ?? 1, 1), VERSION_MAX));
}

export function headerFrom(from: Decoder, version: number): Header {
  from.version(version, "the program");
  const typed = <T>(entry: T) => {
    from.list(() => skipShape(from, true));
    return entry;
  };
  const parameters = from.list(() => ({ name: from.text(), sort: from.u8() }));
  const purses = from.list(() => from.text());
  const imports = from.list(() => typed(from.text()));
  const publications = from.list(() => typed({ label: from.text(), suffix: from.nat() }));
  from.list(() => typed({ openName: decodeData(from) }));
  if (version > 1) from.list(() => skipFormula(from, 1));
  return {
    parameters,
    purses,
    imports,
    publishes: publications.length > 0,
    draws: from.list(readDraw),
  };
}

function readDraw(from: Decoder): number {
  const purse = from.nat();
  from.tag([skipLinear, skipLinear, skipSum])(from);
  return purse;
}

function skipShape(from: Decoder, mayHoldChan: boolean): void {
  from.list(() => {
    const sort = from.u8();
    demand(sort !== CHAN || mayHoldChan, "a field has a Chan inside a Chan");
    if (sort === CODE) from.tokens();
    if (sort === CHAN) skipShape(from, false);
  });
  skipLinear(from);
}

function skipLinear(from: Decoder): void {
  from.tokens();
  from.list(() => {
    from.tokens();
    do {
      from.nat();
      from.nat();
      from.signed();
    } while (from.u8() & HAS_FACTOR);
  });
}

function skipSum(from: Decoder): void {
  from.nat();
  from.nat();
}

function skipFormula(from: Decoder, depth: number): void {
  demand(depth <= DEPTH_MAX, "a formula is nested too deep");
  const kind = from.tag(["input", "literal", "start", "binary", "sum"] as const);
  if (kind === "input") from.nat();
  if (kind === "literal") from.signed();
  if (kind === "sum") skipSum(from);
  if (kind === "binary") {
    from.u8();
    skipFormula(from, depth + 1);
    skipFormula(from, depth + 1);
  }
}
