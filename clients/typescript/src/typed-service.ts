import { type Bindings, demandFit, type MethodShape, type TableShape } from "./bindings.js";
import type { Client } from "./client.js";
import type { Import } from "./deployment.js";
import type { PageHeight, When } from "./heights.js";
import type { Json } from "./json.js";
import { Method, type MethodCall, type Offer } from "./method.js";
import type { Call } from "./program.js";
import type { Row, RowsQuery, ServiceAnswer } from "./service.js";
import {
  type Arguments,
  type Columns,
  fromData,
  type Input,
  type Output,
  type Prefix,
  toData,
  toFields,
  toPrefix,
} from "./shapes.js";
import { keysAtHand } from "./program.js";
import { TypedCall } from "./typed-call.js";

/** The purse `wallet` is the caller, and gives and gets the stacks. `payer` pays the fuel. */
export interface CallOptions extends Omit<MethodCall, "arguments" | "purses"> {
  readonly purses?: Partial<Record<"payer" | "wallet", NonNullable<Call["purses"]>[string]>>;
}

export interface TableQuery<Key> extends PageHeight {
  /** The whole key, or the first columns of one that is a tuple. */
  readonly under?: Prefix<Key>;
  /** The last key of the page before. It needs a `height`. */
  readonly after?: Input<Key>;
  /** Up to 1,000. */
  readonly limit?: number;
}

type Rows<T extends TableShape> = ServiceAnswer<
  { readonly key: Output<T["key"]>; readonly row: Output<T["row"]> }[]
>;

export interface Table<T extends TableShape> {
  /** All rows as of one height, in the order of the keys. */
  all(query?: Omit<TableQuery<T["key"]>, "after" | "limit">): Promise<Rows<T>>;
  /** A page of them. */
  rows(query?: TableQuery<T["key"]>): Promise<Rows<T>>;
  get(key: Input<T["key"]>, when?: When): Promise<ServiceAnswer<Output<T["row"]> | undefined>>;
}

type ViewArguments<C extends Columns> = C extends readonly []
  ? [values?: Arguments<C>, when?: When]
  : [values: Arguments<C>, when?: When];

/** One live service, by its source's names. Pass a receipt's height as `minHeight` to see its effects. */
export interface Service<B extends Bindings> {
  /** Its `pin` is for `eventsFrom`. No call or read goes to a later holder of the name. */
  readonly name: Import;
  /** Whether it ran the very code that the bindings were written from, when it was found. */
  readonly hasSameCode: boolean;
  readonly methods: {
    readonly [M in keyof B["methods"]]: (
      values: Arguments<B["methods"][M]["parameters"]>,
      options: CallOptions,
    ) => TypedCall<Output<B["methods"][M]["result"]>>;
  };
  readonly views: {
    readonly [V in keyof B["views"]]: (
      ...given: ViewArguments<B["views"][V]["parameters"]>
    ) => Promise<ServiceAnswer<Output<B["views"][V]["result"]>>>;
  };
  readonly tables: { readonly [T in keyof B["tables"]]: Table<B["tables"][T]> };
  cells(
    when?: When,
  ): Promise<ServiceAnswer<{ readonly [C in keyof B["cells"]]: Output<B["cells"][C]> }>>;
}

export function bind<B extends Bindings>(
  client: Client,
  bindings: B,
  name: Import,
  offer: Offer,
  reviewed: Json | undefined,
): Service<B> {
  demandFit(bindings, offer);

  async function decoded<T, R>(asked: Promise<ServiceAnswer<T>>, decode: (value: T) => R) {
    const answer = await asked;
    return { ...answer, value: decode(answer.value) };
  }

  function method(label: string, { parameters, result }: MethodShape) {
    const untyped = new Method(name, offer, label);
    return (values: unknown, options: CallOptions) => {
      const fields = toFields(parameters, values, label);
      const named = Object.fromEntries(parameters.map(([each], i) => [each, fields[i] ?? null]));
      const deployment = untyped
        .call(client.network, { ...options, arguments: named })
        .vouchedFor({ reviewed, allowFaults: options.allowFaults });
      const signers = keysAtHand(options.signers);
      return new TypedCall(client, deployment, signers, result);
    };
  }

  function view(label: string, { parameters, result }: MethodShape) {
    return async (values: unknown = {}, when?: When) =>
      decoded(client.view(name, label, toFields(parameters, values, label), when), (value) =>
        fromData(result, value),
      );
  }

  function table(label: string, { key, row }: TableShape) {
    type Query = Omit<TableQuery<never>, "under" | "after"> & { under?: unknown; after?: unknown };
    type Source = (query: RowsQuery) => Promise<ServiceAnswer<Row[]>>;
    const readerOf =
      (source: Source) =>
      async ({ under, after, ...rest }: Query = {}) => {
        const query = {
          ...rest,
          ...(under !== undefined && { under: toPrefix(key, under, "under") }),
          ...(after !== undefined && { after: toData(key, after, "after") }),
        };
        return decoded(source(query), (page) =>
          page.map((pair) => ({ key: fromData(key, pair[0]), row: fromData(row, pair[1]) })),
        );
      };
    const rows = readerOf((query) => client.rows(name, label, query));
    const all = readerOf((query) => client.allRows(name, label, query));
    const get = async (under: unknown, when?: When) => {
      // A part of a key would find some other row.
      toData(key, under, "key");
      const page = await rows({
        under,
        limit: 1,
        ...(typeof when === "object" ? when : { minHeight: when }),
      });
      return { ...page, value: page.value[0]?.row };
    };
    return { all, rows, get };
  }

  return {
    name,
    hasSameCode: offer.program === bindings.program,
    methods: mapValues(bindings.methods, method),
    views: mapValues(bindings.views, view),
    tables: mapValues(bindings.tables, table),
    cells: (when?: When) =>
      decoded(client.cells(name, when), (cells) =>
        mapValues(bindings.cells, (cell, shape) => fromData(shape, cells[cell])),
      ),
  } as Service<B>;
}

function mapValues<T>(
  all: Readonly<Record<string, T>>,
  change: (key: string, value: T) => unknown,
) {
  return Object.fromEntries(Object.entries(all).map(([key, value]) => [key, change(key, value)]));
}
