import { isBytes } from "@noble/hashes/utils.js";
import { hex } from "@scure/base";
import { demand, type Hash, MalformedError } from "./codec.js";
import { type Data, DEPTH_MAX } from "./data.js";
import { type PageHeight, parametersOf, type When } from "./heights.js";
import type { Json } from "./json.js";

/** More than a full page has, with the heaviest message at its end. */
const NODES_MAX = 1 << 18;

interface Budget {
  nodes: number;
}

/** Data, a stack of tokens, or the text of a value with a name or a process in it. */
export type Field = Data | { readonly tokens: bigint } | { readonly printed: string };

export interface StateQuery extends PageHeight {
  /** As the contract's source spells it, in its outermost `new`. */
  readonly channel?: string;
  /** Only the messages whose first field is this. */
  readonly key?: Data;
  /** That of the page before, whose height it carries. */
  readonly cursor?: string;
  /** Up to 200. */
  readonly limit?: number;
}

/** A page of the messages that wait on a contract's names, oldest first. It has no proof. */
export interface ContractState {
  readonly height: number;
  /** The one that publishes the name now. */
  readonly deployment: Hash;
  readonly messages: readonly { readonly channel: string; readonly fields: readonly Field[] }[];
  /** Absent on the last page. */
  readonly cursor?: string;
}

export function queryText({ channel, key, cursor, limit }: StateQuery, when: When): string {
  const given = {
    channel,
    cursor,
    limit,
    key: key === undefined ? key : JSON.stringify(toJson(key)),
  };
  return Object.entries(given)
    .flatMap(([name, value]) => (value === undefined ? [] : `${name}=${encodeURIComponent(value)}`))
    .concat(parametersOf(when))
    .join("&");
}

export function readState(json: Json): ContractState {
  const budget = { nodes: NODES_MAX };
  return {
    height: json.get("height").nat(),
    deployment: json.get("deployment").hash(),
    messages: json
      .get("messages")
      .list()
      .map((message) => ({
        channel: message.get("channel").text(),
        fields: message
          .get("fields")
          .list()
          .map((field) => readField(field, budget)),
      })),
    cursor: json.find("cursor")?.text(),
  };
}

export function toJson(data: Data): unknown {
  if (typeof data === "bigint") return { int: String(data) };
  if (data === null || typeof data !== "object" || "uri" in data) return data;
  if (isBytes(data)) return { bytes: hex.encode(data) };
  if ("length" in data) return data.map(toJson);
  if ("tuple" in data) return { tuple: toJson(data.tuple) };
  if ("set" in data) return { set: toJson(data.set) };
  return { map: toJson(data.map) };
}

export function readValue(json: Json): Data {
  return readData(json, 1, { nodes: NODES_MAX });
}

function spend(budget: Budget): void {
  demand(budget.nodes-- > 0, "the page is too large");
}

function readField(json: Json, budget: Budget): Field {
  spend(budget);
  if (json.tag() === "tokens") return { tokens: json.get("tokens").bigint() };
  return json.tag() === "printed"
    ? { printed: json.get("printed").text() }
    : readData(json, 1, budget);
}

function readData(json: Json, depth: number, budget: Budget): Data {
  spend(budget);
  demand(depth <= DEPTH_MAX, `a value is nested over ${DEPTH_MAX} deep`);
  const readItem = (item: Json) => readData(item, depth + 1, budget);
  const tag = json.tag();
  if (tag === undefined) return json.plain(readItem);
  const inner = json.get(tag);
  if (tag === "int") return inner.bigint();
  if (tag === "uri") return { uri: inner.text() };
  if (tag === "bytes") return inner.hex();
  if (tag === "tuple") return { tuple: inner.list().map(readItem) };
  if (tag === "set") return { set: inner.list().map(readItem) };
  if (tag !== "map") throw new MalformedError(`${tag} is not a kind of data`);
  const pairs = inner.list().map((pair) => pair.list().map(readItem));
  return { map: pairs.map(([key = null, value = null]) => [key, value] as const) };
}
