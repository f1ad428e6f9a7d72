// Reads a page of a table from the ledger's records, just as the Java class RowWalk does.
import { Decoder, demand, Encoder, type Hash, HASH_BYTES } from "./codec.js";
import type { Data } from "./data.js";
import type { Name } from "./deployment.js";
import { readOutline } from "./outline.js";
import type { Row } from "./service.js";
import { padded, readStored, writeKey, writePrefix } from "./stored-values.js";

const ROW_BYTES_MAX = 256 * 1024;
export const RECORDS_MAX = 256;
const FAMILIES = { node: "02", label: "06", charter: "07", program: "08", state: "0a" };
const LABEL_TAG = 9;
const FIRST_TABLE = 5;
const END_KEY = Uint8Array.of(0);
const APART = 1 << 15;

/** The rows of a table whose keys begin with `under`, and are above `after`. */
export interface Range {
  readonly service: Name;
  readonly table: string;
  readonly under: readonly Data[];
  readonly after?: Data;
  readonly limit: number;
}

interface Entry {
  readonly key: Uint8Array;
  readonly value: Uint8Array;
  readonly isApart: boolean;
}

export class RowWalk {
  readonly #records = new Map<Hash, Uint8Array>();

  /** @param source gives a record, which is empty if there is none. It is asked once for each */
  constructor(private readonly source: (key: Hash) => Uint8Array) {}

  page({ service, table, under, after, limit }: Range, timeMs: number) {
    const label = new Encoder().u8(LABEL_TAG).hash(service.publisher).text(service.label).digest();
    const deployment = new Decoder(this.#read(keyOf("label", label))).hash();
    const { program, latestMs } = charterIn(new Decoder(this.#read(keyOf("charter", deployment))));
    const root = keyOf("state", deployment);
    const first = this.#scan(root, END_KEY, () => false);
    const isMoved = first !== undefined && compare(first.key, END_KEY) === 0;
    const endMs = isMoved ? new Decoder(first.value).tokens() : latestMs;
    demand(timeMs < endMs, "the service has ended");

    const tables = readOutline(this.#read(keyOf("program", program)))?.tables ?? [];
    const index = tables.findIndex(({ name }) => name === table);
    const types = tables[index];
    demand(types !== undefined, "the service has no such table");
    const start = () => new Encoder().u8(FIRST_TABLE + index);
    const prefix = writePrefix(under, types.key, start()).toBytes();
    const past = after === undefined ? prefix : writeKey(after, types.key, start()).u8(0).toBytes();
    const isIn = ({ key }: Entry) => compare(key.subarray(0, prefix.length), prefix) === 0;

    const value: Row[] = [];
    let bytes = 0;
    const stop = this.#scan(root, compare(past, prefix) > 0 ? past : prefix, (entry) => {
      if (!isIn(entry) || value.length === limit) return false;
      if (bytes >= ROW_BYTES_MAX || this.#records.size >= RECORDS_MAX) return false;
      const stored = entry.isApart ? this.#read(childOf(entry)) : entry.value;
      bytes += entry.key.length + stored.length;
      // A key begins with its table, and a row with its depositor.
      const row = readStored(new Decoder(stored.subarray(HASH_BYTES)));
      value.push([readStored(new Decoder(entry.key.subarray(1))), padded(row, types.row)]);
      return true;
    });
    return { deployment, program, value, more: stop !== undefined && isIn(stop) };
  }

  /** Offers the entries from a key on, and returns the first that is not taken. */
  #scan(place: Hash, from: Uint8Array, take: (entry: Entry) => boolean): Entry | undefined {
    const node = this.#read(place);
    const entries = entriesOf(node);
    if (node[0] === 0) return entries.find((it) => compare(it.key, from) >= 0 && !take(it));
    for (const [i, entry] of entries.entries()) {
      const next = entries[i + 1];
      if (next !== undefined && compare(next.key, from) <= 0) continue;
      const stop = this.#scan(childOf(entry), from, take);
      if (stop !== undefined) return stop;
    }
    return undefined;
  }

  #read(key: Hash): Uint8Array {
    const record = this.#records.get(key) ?? this.source(key);
    this.#records.set(key, record);
    return record;
  }
}

/** A node is its level, a count, where each entry starts, and the entries. */
function entriesOf(node: Uint8Array): Entry[] {
  const numberAt = (at: number) => ((node[at] ?? 0) << 8) | (node[at + 1] ?? 0);
  const count = numberAt(1);
  const startOf = (i: number) => (i === count ? node.length : 3 + 2 * count + numberAt(3 + 2 * i));
  return Array.from({ length: count }, (_, i) => {
    const marked = numberAt(startOf(i));
    const keyEnd = startOf(i) + 2 + (marked % APART);
    return {
      key: node.subarray(startOf(i) + 2, keyEnd),
      value: node.subarray(keyEnd, startOf(i + 1)),
      isApart: marked >= APART,
    };
  });
}

function charterIn(from: Decoder): { program: Hash; latestMs: bigint } {
  const hashes = () => from.list(() => from.hash());
  from.raw(2 * HASH_BYTES); // Its id and its signer.
  from.list(() => from.bytes()); // Its label.
  from.list(readStored); // Its arguments.
  hashes(); // Purses.
  hashes(); // Imports.
  const first = from.hash();
  from.raw(2 * HASH_BYTES); // Its address and its heir.
  const latestMs = from.tokens();
  from.tokens(); // Its deposit.
  hashes(); // Its imports' addresses.
  hashes(); // Its footprint.
  hashes(); // Its assets.
  from.bytes(); // Its intent.
  from.nat(); // The height of its birth.
  if (!from.bool()) return { program: first, latestMs };
  from.hash(); // The deployment that posted its upgrade.
  return { program: from.hash(), latestMs };
}

function childOf({ value }: Entry): Hash {
  return FAMILIES.node + new Decoder(value).tokens().toString(16).padStart(62, "0");
}

/** The family takes the place of the last byte of the first word. */
function keyOf(family: keyof typeof FAMILIES, digest: Hash): Hash {
  return FAMILIES[family] + digest.slice(0, 14) + digest.slice(16);
}

function compare(a: Uint8Array, b: Uint8Array): number {
  for (let i = 0; i < a.length && i < b.length; i++) {
    if (a[i] !== b[i]) return (a[i] ?? 0) - (b[i] ?? 0);
  }
  return a.length - b.length;
}
