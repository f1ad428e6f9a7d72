import { demand, type Hash } from "./codec.js";
import type { Data } from "./data.js";
import type { PageHeight } from "./heights.js";
import type { Json } from "./json.js";
import { readValue, toJson } from "./state.js";

/** What a service says. A stack is its count, and a number past 64 bits is 32 bytes. */
export interface ServiceAnswer<T> {
  readonly height: number;
  /** The service that has the name at that height. */
  readonly deployment: Hash;
  readonly value: T;
  /** Whether a table has further rows. */
  readonly more: boolean;
  /**
   * For rows, the verified proof of each page, for `verifyRows`. A view or a cell has none. Nor have
   * rows while the network has validators of release 0.7.0.
   */
  readonly proofs?: readonly Uint8Array[];
}

export type Row = readonly [key: Data, value: Data];

export interface RowsQuery extends PageHeight {
  /** The whole key, or the first fields of one that is a tuple. */
  readonly under?: readonly Data[];
  /** The last key of the page before. It needs a `height`. */
  readonly after?: Data;
  /** Up to 1,000. */
  readonly limit?: number;
}

/** A request's body, and how to read the value in its answer. */
export interface Question<T> {
  readonly body: object;
  readonly read: (value: Json) => T;
}

export function forView(view: string, values: readonly Data[]): Question<Data> {
  return { body: { view, arguments: toJson(values) }, read: readValue };
}

export const forCells: Question<Readonly<Record<string, Data>>> = {
  body: { cells: [] },
  read: (json) => {
    const cells = readValue(json);
    demand(
      cells instanceof Object && "map" in cells && !("length" in cells),
      "the cells are no map",
    );
    return Object.fromEntries(cells.map) as Record<string, Data>;
  },
};

export function forRows(
  table: string,
  { under = [], after = null, limit }: RowsQuery,
): Question<Row[]> {
  return {
    body: { table, under: toJson(under), after: toJson(after) ?? undefined, limit },
    read: (json) => {
      const rows = readValue(json);
      demand(Array.isArray(rows), "the rows are no list");
      return (rows as Data[]).map((row) => {
        demand(
          row instanceof Object && "tuple" in row && row.tuple.length === 2,
          "a row is no pair",
        );
        return row.tuple as Row;
      });
    },
  };
}

export function readAnswer<T>(json: Json, question: Question<T>): ServiceAnswer<T> {
  return {
    height: json.get("height").nat(),
    deployment: json.get("deployment").hash(),
    value: question.read(json.get("value")),
    more: readValue(json.get("more")) === true,
  };
}
