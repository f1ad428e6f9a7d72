import { demand, type Hash } from "./codec.js";
import { canSwap, namesIn, WrittenNames } from "./columns.js";
import type { Offer } from "./method.js";
import { type Columns, type Shape, spell } from "./shapes.js";
import { spellType } from "./signature.js";

export interface MethodShape {
  readonly parameters: Columns;
  readonly result: Shape;
}

export interface TableShape {
  readonly key: Shape;
  readonly row: Shape;
}

/** What `tollgate bindings` writes of a service. */
export interface Bindings {
  /** The hash of the code that they were written from. */
  readonly program: Hash;
  readonly methods: Readonly<Record<string, MethodShape>>;
  readonly views: Readonly<Record<string, MethodShape>>;
  readonly cells: Readonly<Record<string, Shape>>;
  readonly tables: Readonly<Record<string, TableShape>>;
  /** What has passed the review, for `client.relyOn`. */
  readonly reviewed?: object;
}

/** Throws unless a live service has each member as the bindings have it. It may have more. */
export function demandFit(bindings: Bindings, offer: Offer): void {
  const { methods, cells, tables } = offer;
  demand(methods !== undefined, "that name is no service's");
  const live = new Map(
    [
      ...methods.map(({ name, isView, parameters, result }) =>
        routine(
          isView ? "view" : "method",
          name,
          parameters.map((each) => [each.name, spellType(each.type)]),
          spellType(result),
        ),
      ),
      ...cells.map(({ name, type }) => cell(name, type)),
      ...tables.map(({ name, key, row }) => table(name, key, row)),
    ].map(([member, type]) => [member, type]),
  );
  const routines = (kind: string, all: Bindings["methods"]) =>
    Object.entries(all).map(([name, it]) => routine(kind, name, it.parameters, it.result));
  const written = offer.program === bindings.program ? undefined : new WrittenNames(offer.source);
  const differences = [
    ...routines("method", bindings.methods),
    ...routines("view", bindings.views),
    ...Object.entries(bindings.cells).map(([name, shape]) => cell(name, shape)),
    ...Object.entries(bindings.tables).map(([name, { key, row }]) => table(name, key, row)),
  ].flatMap(([member, type, names]) => {
    const found = live.get(member);
    if (found === undefined) return `it has no ${member}`;
    if (found !== type) return `its ${member} is ${found}, not ${type}`;
    return names === undefined ||
      written === undefined ||
      written.of(member).join() === names.join()
      ? []
      : `its source does not show that its ${member} has ${names.join(", ")}, in that order`;
  });
  demand(
    differences.length === 0,
    `the service does not fit the bindings: ${differences.join("; ")}. Run tollgate bindings on its source`,
  );
}

/** `names` are there if the type does not settle the order of its columns. */
type Member = readonly [member: string, type: string, names: string[] | undefined];

function unsettled(parts: Columns): string[] | undefined {
  return canSwap(parts.map(([, shape]) => shape)) ? namesIn(parts) : undefined;
}

function routine(kind: string, name: string, parameters: Columns, result: Shape): Member {
  const listed = parameters.map(([parameter, shape]) => `${parameter}: ${spell(shape)}`);
  return [
    `${kind} ${name}`,
    `(${listed.join(", ")}): ${spell(result)}`,
    unsettled([...parameters, ["", result]]),
  ];
}

function cell(name: string, shape: Shape): Member {
  return [`cell ${name}`, spell(shape), unsettled([["", shape]])];
}

function table(name: string, key: Shape, row: Shape): Member {
  return [
    `table ${name}`,
    `${spell(key)} -> ${spell(row)}`,
    unsettled([
      ["", key],
      ["", row],
    ]),
  ];
}
