import { setImmediate } from "node:timers/promises";
import { type Decoder, demand, Encoder } from "./codec.js";
import { type Checkpoint, type Committee, decodeCheckpoint, decodeVotes } from "./committee.js";
import { type ReceiptForm, SHORT_VERSION, VERSION } from "./proofs.js";

const CHAIN_MAX = 16;

/** What receipts that were certified together share. It is not yet verified. */
export interface Certificate {
  readonly chain: readonly (readonly [Checkpoint, Uint8Array])[];
  readonly votes: Uint8Array;
  readonly finality?: { readonly cut: Uint8Array; readonly votes: Uint8Array };
}

export interface Claim {
  readonly receiptAndPath: Uint8Array;
  readonly certificate: Certificate;
}

export function decodeCertificate(from: Decoder, form: ReceiptForm): Certificate {
  const readVotes = () => from.withBytes(decodeVotes)[1];
  const chain = from.list(() => from.withBytes(decodeCheckpoint));
  demand(chain.length > 0, "the proof has no checkpoint");
  const votes = readVotes();
  if (form === "full") return { chain, votes };
  return { chain, votes, finality: { cut: from.bytes(), votes: readVotes() } };
}

/**
 * Makes one validator's claims into proofs that take few pairings to verify, since each costs some
 * 30 ms. A certificate also covers its checkpoint's ancestors, so those that arrive together are
 * chained to the newest. The busier the process, the more arrive together. Nothing is trusted here.
 */
export class ProofAssembler {
  /** What has arrived in this turn of the event loop, by its first checkpoint's parent. */
  #turn: { byParent: Map<string, Certificate>; end: Promise<void> } | undefined;

  constructor(private readonly committee: Committee) {}

  async proofOf({ receiptAndPath, certificate }: Claim): Promise<Uint8Array> {
    const { byParent, end } = (this.#turn ??= {
      byParent: new Map<string, Certificate>(),
      end: setImmediate().then(() => (this.#turn = undefined)),
    });
    byParent.set(certificate.chain[0]?.[0].parent ?? "", certificate);
    await end;
    const { chain, votes, finality } = extended(certificate, byParent);
    const out = new Encoder().u8(finality ? SHORT_VERSION : VERSION).raw(receiptAndPath);
    out.list(chain, ([, bytes]) => out.raw(bytes)).raw(this.committee.bestVotes(votes));
    if (finality) out.bytes(finality.cut).raw(this.committee.bestVotes(finality.votes));
    return out.toBytes();
  }
}

/** A full certificate stays full, since its receipt may be one that cannot be short. */
function extended(own: Certificate, byParent: ReadonlyMap<string, Certificate>): Certificate {
  const next = byParent.get(own.chain.at(-1)?.[0].hash ?? "");
  if (next === undefined || own.chain.length >= CHAIN_MAX || (next.finality && !own.finality)) {
    return own;
  }
  return extended({ ...next, chain: [...own.chain, ...next.chain] }, byParent);
}
