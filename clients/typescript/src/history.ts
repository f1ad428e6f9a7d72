import { Decoder, demand } from "./codec.js";
import type { Committee } from "./committee.js";
import { isAbout, type News, type Subject } from "./events.js";
import { readReceipt } from "./proofs.js";

const VERSION = 1;

/** Receipts about a purse or a name, newest first. That none is left out is one validator's word. */
export interface History {
  readonly items: readonly News[];
  /** Pass it back for older ones. */
  readonly cursor: string;
  /** Whether the search stopped before the end of what the validator keeps. */
  readonly more: boolean;
  readonly retainedFromHeight: number;
}

/** Throws unless the committee issued each receipt, and each is about the subject. */
export function verifyHistory(page: Uint8Array, subject: Subject, committee: Committee): History {
  return Decoder.whole(page, (from) => {
    from.version(VERSION, "the history");
    const items = from.list(() => {
      const cursor = from.text();
      const [receipt, proof] = from.withBytes(() => readReceipt(from, committee));
      demand(isAbout(subject, receipt), "the receipt is about something else");
      return { cursor, receipt: { ...receipt, proof } };
    });
    return { items, cursor: from.text(), more: from.bool(), retainedFromHeight: from.nat() };
  });
}
