import { Decoder, demand, Encoder, toHex } from "./codec.js";
import { type Checkpoint, type Committee, decodeCheckpoint, decodeVotes } from "./committee.js";
import { platform } from "./platform.js";
import { type ReceiptForm, SHORT_VERSION, VERSION } from "./proofs.js";

const CHAIN_MAX = 16;
const BUSY_PER_SECOND = 1_500;
const BUSY_TURN_MS = 150;

/** A checkpoint and its bytes. */
export type Link = readonly [Checkpoint, Uint8Array];

/** What receipts that were certified together share. It is not yet verified. */
export interface Certificate {
  readonly chain: readonly Link[];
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
 * chained to the newest. Nothing is trusted here.
 */
export class Chains {
  /** By the parent of each one's first checkpoint. */
  readonly #byParent = new Map<string, Certificate>();

  constructor(private readonly committee: Committee) {}

  add({ certificate }: Pick<Claim, "certificate">): void {
    this.#byParent.set(certificate.chain[0]?.[0].parent ?? "", certificate);
  }

  /**
   * Fetches the checkpoints between claims that lie near each other but have different voters, so
   * that one pairing serves them all. On a large committee nearly every cut has its own voters.
   *
   * @param fetch gives a checkpoint and its bytes, unverified. If it fails, the gaps that are left stay
   */
  async bridge(claims: readonly Claim[], fetch: (height: number) => Promise<Link>): Promise<void> {
    const all = claims
      .map(({ certificate }) => certificate)
      .sort((a, b) => firstOf(a) - firstOf(b));
    const gaps = all.flatMap((above, i) => {
      const below = all[i - 1];
      if (below === undefined || votersOf(below) === votersOf(above)) return [];
      const from = firstOf(below) + below.chain.length;
      const heights = Array.from(
        { length: Math.min(firstOf(above) - from, CHAIN_MAX) },
        (_, at) => from + at,
      );
      const isNear =
        Math.floor(firstOf(below) / CHAIN_MAX) === Math.floor(firstOf(above) / CHAIN_MAX);
      return isNear && heights.length > 0 ? [{ above, heights }] : [];
    });
    while (gaps.length > 0) {
      let count = 0;
      const end = gaps.findIndex(({ heights }) => (count += heights.length) > CHAIN_MAX);
      const round = gaps.splice(0, end < 0 ? gaps.length : end).map(async ({ above, heights }) => {
        const chain = [...(await Promise.all(heights.map(fetch))), ...above.chain];
        this.add({ certificate: { ...above, chain } });
      });
      if ((await Promise.allSettled(round)).some(({ status }) => status === "rejected")) return;
    }
  }

  /** See {@link Committee.verifyAhead}. */
  verifyAhead(claims: readonly Claim[], signal: AbortSignal): Promise<void> {
    const votes = claims.map(({ certificate }) => extended(certificate, this.#byParent).votes);
    return this.committee.verifyAhead(votes, signal);
  }

  /** Call it just before verifying, so that it can use the votes that have been verified by then. */
  proofOf({ receiptAndPath, certificate }: Claim): Uint8Array {
    const { chain, votes, finality } = extended(certificate, this.#byParent);
    const height = chain.at(-1)?.[0].height ?? 0;
    const out = new Encoder().u8(finality ? SHORT_VERSION : VERSION).raw(receiptAndPath);
    out.list(chain, ([, bytes]) => out.raw(bytes)).raw(this.committee.bestVotes(votes, height));
    if (finality) out.bytes(finality.cut).raw(this.committee.bestVotes(finality.votes, height));
    return out.toBytes();
  }
}

/**
 * Chains what arrives in one turn of the event loop. The busier the process, the more that is.
 * At high rates a turn lasts several cuts, since a pairing for each would take most of a core.
 */
export class ProofAssembler {
  #turn: { chains: Map<object, Chains>; claims: number; end: Promise<void> } | undefined;
  #endedMs = 0;
  #perSecond = 0;

  constructor(private readonly committee: Committee) {}

  /** Each validator's claims are chained apart, so that a liar spoils only its own. */
  async proofOf(claim: Claim, peer: object): Promise<() => Uint8Array> {
    const turn = (this.#turn ??= {
      chains: new Map<object, Chains>(),
      claims: 0,
      end: this.#endTurn(),
    });
    const chains = turn.chains.get(peer) ?? new Chains(this.committee);
    turn.chains.set(peer, chains);
    turn.claims++;
    chains.add(claim);
    await turn.end;
    return () => chains.proofOf(claim);
  }

  async #endTurn(): Promise<void> {
    const restMs =
      this.#perSecond < BUSY_PER_SECOND ? 0 : this.#endedMs + BUSY_TURN_MS - performance.now();
    await new Promise<void>((resolve) =>
      restMs > 0 ? setTimeout(resolve, restMs) : platform.soon(resolve),
    );
    const sinceMs = performance.now() - this.#endedMs;
    this.#endedMs += sinceMs;
    this.#perSecond = this.#perSecond * Math.exp(-sinceMs / 1000) + (this.#turn?.claims ?? 0);
    this.#turn = undefined;
  }
}

function firstOf({ chain }: Certificate): number {
  return chain[0]?.[0].height ?? 0;
}

function votersOf({ votes }: Certificate): string {
  return toHex(Decoder.whole(votes, decodeVotes).voterBits);
}

/**
 * A full certificate stays full, since its receipt may be one that cannot be short. Chains end at
 * fixed heights, so that those of a long stretch share their ends.
 */
function extended(own: Certificate, byParent: ReadonlyMap<string, Certificate>): Certificate {
  const last = own.chain.at(-1)?.[0];
  if (last === undefined || (last.height + 1) % CHAIN_MAX === 0) return own;
  const next = byParent.get(last.hash);
  if (next === undefined || own.chain.length + next.chain.length > CHAIN_MAX) return own;
  if (next.finality && !own.finality) return own;
  return extended({ ...next, chain: [...own.chain, ...next.chain] }, byParent);
}
