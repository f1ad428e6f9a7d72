import { Decoder, demand, Encoder, type Hash } from "./codec.js";
import type { Committee } from "./committee.js";
import { type Data, decodeData, encodeArguments } from "./data.js";
import { decodeName } from "./deployment.js";
import { type Certified, readWay } from "./proofs.js";
import { type Range, RECORDS_MAX, RowWalk } from "./row-walk.js";
import type { Row, ServiceAnswer } from "./service.js";

const VERSION = 1;
const RECORDS_CHILD = 1;
const RECORD_KIND = 6;
const PIECE_BYTES = 32 * 1024;
const PIECES_MAX = 16;

/** Under these rules every node serves proofs of rows. Before them, some may be of release 0.7.0. */
export const RULES_OF_ALL = 8;

/** A page of a table. No row of its range is left out, unless there are `more`. */
export interface ProvedRows extends ServiceAnswer<Row[]>, Range {
  readonly timeMs: number;
  /** The code that the service ran at that height. */
  readonly program: Hash;
}

/** The rows in a proof. Throws unless they were just so. The caller checks their range and age. */
export function verifyRows(
  proof: Uint8Array,
  committee: Pick<Committee, "readCertified">,
): Certified<ProvedRows> {
  return Decoder.whole(proof, (from) => {
    from.version(VERSION, "the proof of rows");
    const range: Range = {
      service: decodeName(from),
      table: from.text(),
      under: from.list(decodeData),
      after: from.list(decodeData, 1)[0],
      limit: from.nat(),
    };
    const records = from.list(readRecord, 2 * RECORDS_MAX).reverse();
    const { stateRoot, height, timeMs } = committee.readCertified(from);
    const page = new RowWalk((key) => {
      const next = records.pop();
      demand(
        next?.key === key && next.roots.every((root) => root === stateRoot),
        "a record of the proof is false, or missing",
      );
      return next.value;
    }).page(range, timeMs);
    demand(records.length === 0, "the proof has records that its page does not need");
    return { ...range, ...page, height, timeMs, proof };
  });
}

/** Two ranges are the same if this is. */
export function digestOf({ service, table, under, after, limit }: Range): Hash {
  const last: Data[] = after === undefined ? [] : [after];
  const out = new Encoder().hash(service.publisher).text(service.label).text(table);
  return out.raw(encodeArguments(under)).raw(encodeArguments(last)).nat(limit).digest();
}

/** A record, which is empty if there is none, and the state root above each of its pieces. */
function readRecord(from: Decoder) {
  const [key, value] = [from.hash(), from.bytes()];
  const count = Math.max(1, Math.ceil(value.length / PIECE_BYTES));
  demand(from.nat() === count && count <= PIECES_MAX, "a record has a way for each piece");
  const roots = Array.from({ length: count }, (_, i) => {
    const named = (out: Encoder) => out.u8(RECORD_KIND).hash(key).fixed64(BigInt(i));
    const way = readWay(
      from,
      RECORDS_CHILD,
      named(new Encoder()).digest(),
      () => from.hash(),
      (out, blob) => out.hash(blob),
    );
    const piece = value.subarray(i * PIECE_BYTES, (i + 1) * PIECE_BYTES);
    const blob = named(new Encoder().bool(i + 1 < count)).raw(piece);
    demand(way.value === (value.length === 0 ? undefined : blob.digest()), "a record is false");
    return way.root;
  });
  return { key, value, roots };
}
