import { bls12_381 } from "@noble/curves/bls12-381.js";
import { equalBytes } from "@noble/curves/utils.js";
import { areAllSigned, isSigned, type Signed, type VoteKey } from "./bls.js";
import { Decoder, demand, Encoder, type Hash, hashOf, MalformedError, toHex } from "./codec.js";
import { type Network, quorumOf, statement, type Validator } from "./network.js";
import type { Peer } from "./peer.js";
import { inTurns } from "./turns.js";

const VOTER_BYTES_MAX = 512;
const FINALIZE_BALLOT = 1;
const CHECKPOINT_BALLOT = 3;
const REMEMBERED_MAX = 1024;
const UNSIGNED = "the committee did not sign the checkpoint";
/** From rules 4 on, a checkpoint's pairing hash begins with this. */
const RULES_MARK = toHex(new TextEncoder().encode("tollgate rules"));

const { G2 } = bls12_381;

/** The result of all cuts up to a height. Validators sign its hash. */
/** The version of the rules that a checkpoint ran under. */
export function rulesOf({ pairingHash }: Checkpoint): number {
  const version = pairingHash.slice(RULES_MARK.length, RULES_MARK.length + 4);
  return pairingHash.startsWith(RULES_MARK) ? parseInt(version, 16) : 3;
}

export interface Checkpoint {
  readonly hash: Hash;
  readonly height: number;
  readonly parent: Hash;
  readonly cutHash: Hash;
  readonly timeMs: number;
  readonly stateRoot: Hash;
  readonly receiptsRoot: Hash;
  readonly receiptCount: number;
  readonly pairingHash: Hash;
  readonly supply: Readonly<Record<"genesis" | "purses" | "held" | "spent", bigint>>;
}

export function decodeCheckpoint(from: Decoder): Checkpoint {
  const [fields, bytes] = from.withBytes(() => {
    from.version(1, "the checkpoint");
    return {
      height: from.nat(),
      parent: from.hash(),
      cutHash: from.hash(),
      timeMs: from.nat(),
      stateRoot: from.hash(),
      receiptsRoot: from.hash(),
      receiptCount: from.nat(),
      pairingHash: from.hash(),
      supply: {
        genesis: from.tokens(),
        purses: from.tokens(),
        held: from.tokens(),
        spent: from.tokens(),
      },
    };
  });
  return { hash: Encoder.tagged("C").raw(bytes).digest(), ...fields };
}

type Ballot = readonly [kind: number, viewOrHeight: number, digest: Hash];

export function readChain(from: Decoder) {
  const [first, ...descendants] = from.list(decodeCheckpoint);
  demand(first !== undefined, "the proof has no checkpoint");
  // The last one's height chooses the committee, so it must not be an old one's over a new one.
  const last = descendants.reduce((parent, child) => {
    demand(
      child.parent === parent.hash && child.height === parent.height + 1,
      "the proof's checkpoints are not a chain",
    );
    return child;
  }, first);
  return { first, descendants, last };
}

export function decodeVotes(from: Decoder) {
  const [fields, ballot] = from.withBytes((): Ballot => [from.u8(), from.nat(), from.hash()]);
  return { fields, ballot, voterBits: from.bytes(), signature: from.bytes() };
}

type Votes = ReturnType<typeof decodeVotes> & { readonly bytes: Uint8Array };

function readWholeVotes(from: Decoder): Votes {
  const [votes, bytes] = from.withBytes(decodeVotes);
  return { ...votes, bytes };
}

function votersIn(bits: Uint8Array): number[] {
  demand(bits.length <= VOTER_BYTES_MAX, "a voter is not in the committee");
  return [...bits].flatMap((byte, at) =>
    [0, 1, 2, 3, 4, 5, 6, 7].filter((bit) => (byte >> bit) & 1).map((bit) => 8 * at + bit),
  );
}

function decodeCutHead(from: Decoder) {
  from.version(1, "the cut");
  const view = from.nat();
  const parent = { view: from.nat(), hash: from.hash() };
  return { view, parent, height: from.nat(), timeMs: from.nat() };
}

function decodeSeat(from: Decoder): Validator {
  const [, voteKey] = [from.hash(), from.bytes(), from.bytes()];
  const [region, , api] = [from.text(), from.text(), from.text()];
  return { api, region, voteKey };
}

/** Votes that do not hold, perhaps because they are a later committee's. */
class UncertifiedError extends MalformedError {}

function demandOfVotes(holds: boolean, rule: string): asserts holds {
  if (!holds) throw new UncertifiedError(rule);
}

/** Checks each certificate against the committee of its height, and follows the handovers. */
export class Committee {
  readonly #earlier: Epoch[] = [];
  /** Those who stay keep their decompressed keys from epoch to epoch. */
  readonly #voteKeys = new Map<string, VoteKey>();
  /** The validators that are being asked to explain their votes. None of these rejects. */
  readonly #questions = new Map<Peer, Promise<unknown>>();
  #latest: Epoch;
  /** Sums take turns, since several validators show the same ballots. This never rejects. */
  #lastSum: Promise<unknown> = Promise.resolve();

  constructor(network: Network) {
    this.#latest = new Epoch(network, 0, this.#voteKeys);
    for (const proof of network.handovers ?? []) {
      Decoder.whole(proof, (from) => this.#readHandover(from));
    }
    if (network.apis) {
      const { network: last, afterHeight } = this.#latest;
      const validators = last.validators.map((it, i) => ({
        ...it,
        api: network.apis?.[i] ?? it.api,
      }));
      this.#latest = new Epoch({ ...last, validators }, afterHeight, this.#voteKeys);
    }
  }

  /** The latest that are known. */
  get validators(): readonly Validator[] {
    return this.#latest.network.validators;
  }

  /** Runs a check, and again if votes fail it and their sender shows a later committee. */
  async following<T>(peer: Peer, signal: AbortSignal, check: () => T | Promise<T>): Promise<T> {
    for (;;) {
      const known = this.#latest;
      try {
        return await check();
      } catch (thrown) {
        if (!(thrown instanceof UncertifiedError)) throw thrown;
        const earlier = this.#questions.get(peer);
        if (this.#latest === known && earlier !== undefined) await earlier;
        // That one may have been answered before these votes were cast.
        if (this.#latest === known) await this.#question(peer, signal);
        if (this.#latest === known) throw thrown;
      }
    }
  }

  #question(peer: Peer, signal: AbortSignal): Promise<void> {
    const question = this.#takePage(peer, signal);
    const close = () => this.#questions.delete(peer);
    this.#questions.set(peer, question.then(close, close));
    return question;
  }

  /** Takes all the handovers that a validator shows. Throws if it cannot be asked, or lies. */
  async catchUp(peer: Peer, signal: AbortSignal): Promise<void> {
    for (let known; known !== this.#latest;) {
      known = this.#latest;
      await this.#takePage(peer, signal);
    }
  }

  async #takePage(peer: Peer, signal: AbortSignal): Promise<void> {
    const known = this.#latest;
    const path = `/v1/handovers?afterEpoch=${known.network.epoch}`;
    const page = await peer.fetch({ path }, signal);
    if (this.#latest === known) {
      Decoder.whole(page, (from) => from.list(() => this.#readHandover(from)));
    }
  }

  /** Reads a checkpoint, its descendants and the votes for the last. Throws unless they hold. */
  readCertified(from: Decoder): Checkpoint {
    return this.readCertifiedChain(from)[0];
  }

  /** The same, with the descendants. */
  readCertifiedChain(from: Decoder): [Checkpoint, ...Checkpoint[]] {
    const { first, descendants, last } = readChain(from);
    const epoch = this.#at(last.height);
    epoch.readVotes(from, [CHECKPOINT_BALLOT, last.height, last.hash], epoch.quorum);
    return [first, ...descendants];
  }

  /**
   * The same in the short form: the votes of as many as two quorums share, then the cut, and a
   * quorum's finalization of it. The cut must be from `sinceMs` or later, so that old keys and an
   * old finalization prove nothing. The rules must be 4 or later, since validators that a switch
   * leaves on rules 3 go on signing.
   */
  readShortCertified(from: Decoder, sinceMs: number): Checkpoint {
    const { first, last } = readChain(from);
    const epoch = this.#at(last.height);
    demand(last.pairingHash.startsWith(RULES_MARK), "the short form needs rules 4");
    const overlap = 2 * epoch.quorum - epoch.network.validators.length;
    epoch.readVotes(from, [CHECKPOINT_BALLOT, last.height, last.hash], overlap);
    const cut = from.bytes();
    const { view, height, timeMs } = decodeCutHead(new Decoder(cut));
    demand(
      hashOf(cut) === last.cutHash && height === last.height && timeMs === last.timeMs,
      "the cut is not the checkpoint's",
    );
    demand(timeMs >= sinceMs, "the cut is from before the deployment's window");
    epoch.readVotes(from, [FINALIZE_BALLOT, view, last.cutHash], epoch.quorum);
    return first;
  }

  /** See {@link Epoch.bestVotes}. */
  bestVotes(claimed: Uint8Array, height = Infinity): Uint8Array {
    return this.#at(height).bestVotes(claimed);
  }

  /**
   * Verifies many checkpoints' votes at once, which is cheaper, so that reading them costs little.
   * If any is false, it leaves them to be found out as they are read.
   */
  verifyAhead(claimed: readonly Uint8Array[], signal: AbortSignal): Promise<void> {
    const byEpoch = new Map<Epoch, Votes[]>();
    for (const bytes of claimed) {
      const votes = Decoder.whole(bytes, readWholeVotes);
      const epoch = this.#at(votes.fields[1]);
      if (!byEpoch.get(epoch)?.push(votes)) byEpoch.set(epoch, [votes]);
    }
    const done = this.#lastSum.then(async () => {
      for (const [epoch, all] of byEpoch) await inTurns(epoch.verifyAhead(all), signal);
    });
    this.#lastSum = done.catch(() => undefined);
    return done;
  }

  #at(height: number): Epoch {
    if (height > this.#latest.afterHeight) return this.#latest;
    return (
      this.#earlier.findLast((each) => height > each.afterHeight) ??
      this.#earlier[0] ??
      this.#latest
    );
  }

  #readHandover(from: Decoder): Checkpoint {
    from.version(1, "the handover");
    const [{ epoch, validators }, lineup] = from.withBytes(() => ({
      epoch: from.nat(),
      validators: from.list(decodeSeat),
      survivors: from.list(() => from.hash()),
    }));
    const seal = Encoder.tagged("E").hash(from.hash()).hash(hashOf(lineup)).digest();
    const last = decodeCheckpoint(from);
    const outgoing = this.#latest;
    demand(
      epoch === outgoing.network.epoch + 1 &&
        last.height > outgoing.afterHeight &&
        last.cutHash === seal,
      "the checkpoint does not hand over to these validators",
    );
    outgoing.readVotes(from, [CHECKPOINT_BALLOT, last.height, last.hash], outgoing.quorum);
    this.#earlier.push(outgoing);
    this.#latest = new Epoch(
      { networkId: outgoing.network.networkId, epoch, validators },
      last.height,
      this.#voteKeys,
    );
    return last;
  }
}

/** The validators who certify the heights above one. Each certificate is checked only once. */
class Epoch {
  /** Votes that have failed. Until a handover is known, every answer brings some. */
  readonly #refuted = new Set<string>();
  /** The votes last verified for each ballot. */
  readonly #verified = new Map<string, { bytes: Uint8Array; count: number }>();

  constructor(
    readonly network: Network,
    readonly afterHeight: number,
    private readonly voteKeys: Map<string, VoteKey>,
  ) {}

  get quorum(): number {
    return quorumOf(this.network.validators);
  }

  /**
   * These votes, or those already verified for the same ballot if they are as
   * good. Each validator shows its own sum, and this way only the first costs a pairing.
   */
  bestVotes(claimed: Uint8Array): Uint8Array {
    const { ballot, voterBits } = Decoder.whole(claimed, decodeVotes);
    const known = this.#verified.get(toHex(ballot));
    const wanted = Math.min(this.quorum, votersIn(voterBits).length);
    return known !== undefined && known.count >= wanted ? known.bytes : claimed;
  }

  readVotes(from: Decoder, expected: Ballot, votersMin: number): void {
    const votes = readWholeVotes(from);
    const { fields, ballot, voterBits, bytes } = votes;
    demand(
      fields.every((field, i) => field === expected[i]),
      "the votes are for something else",
    );
    const known = this.#verified.get(toHex(ballot));
    if (known !== undefined && known.count >= votersMin && equalBytes(known.bytes, bytes)) return;
    demandOfVotes(this.#areMembers(voterBits), "a voter is not in the committee");
    demandOfVotes(votersIn(voterBits).length >= votersMin, "the voters are not a quorum");
    demandOfVotes(!this.#refuted.has(hashOf(bytes)), UNSIGNED);
    if (!isSigned(this.#signed(votes))) {
      if (this.#refuted.size === REMEMBERED_MAX) this.#refuted.clear();
      this.#refuted.add(hashOf(bytes));
      throw new UncertifiedError(UNSIGNED);
    }
    this.#remember(votes);
  }

  *verifyAhead(claimed: readonly Votes[]): Generator<undefined, void> {
    const byBallot = new Map<string, Votes>();
    for (const votes of claimed) {
      const ballot = toHex(votes.ballot);
      if ((this.#verified.get(ballot)?.count ?? 0) >= this.quorum) continue;
      if (!this.#areMembers(votes.voterBits) || votersIn(votes.voterBits).length < this.quorum)
        break;
      byBallot.set(ballot, votes);
    }
    if (byBallot.size < 2) return;
    const all = [];
    for (const votes of byBallot.values()) {
      all.push(this.#signed(votes));
      yield;
    }
    if (yield* areAllSigned(all)) for (const votes of byBallot.values()) this.#remember(votes);
  }

  #areMembers(voterBits: Uint8Array): boolean {
    const size = this.network.validators.length;
    return voterBits.length <= Math.ceil(size / 8) && votersIn(voterBits).every((it) => it < size);
  }

  #signed({ ballot, voterBits, signature }: Votes): Signed {
    const key = votersIn(voterBits).reduce((sum, it) => sum.add(this.#voteKey(it)), G2.Point.ZERO);
    return { key, message: statement(this.network, "vote", hashOf(ballot)), signature };
  }

  #remember({ ballot, voterBits, bytes }: Votes): void {
    const count = votersIn(voterBits).length;
    this.#verified.set(toHex(ballot), { bytes: Uint8Array.from(bytes), count });
    // Only the oldest goes, since the newest may have yet to be read.
    const [oldest = ""] = this.#verified.keys();
    if (this.#verified.size > REMEMBERED_MAX) this.#verified.delete(oldest);
  }

  /** Decompressing a key takes milliseconds, so it is done once, and only for those who vote. */
  #voteKey(voter: number) {
    const validator = this.network.validators[voter];
    demandOfVotes(validator !== undefined, "a voter is not in the committee");
    const name = toHex(validator.voteKey);
    const key = this.voteKeys.get(name) ?? G2.Point.fromBytes(validator.voteKey);
    this.voteKeys.set(name, key);
    return key;
  }
}
