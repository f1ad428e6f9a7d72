import { Batcher } from "./batch.js";
import { Decoder, demand, type Hash } from "./codec.js";
import { Committee } from "./committee.js";
import type { Deployment, Import, Name, Window } from "./deployment.js";
import { Follower, type News, pathOf, type Subject } from "./events.js";
import { carry, type Job, type Timing } from "./failover.js";
import { type History, verifyHistory } from "./history.js";
import type { Network } from "./network.js";
import { parseJson, Peer } from "./peer.js";
import { ApiError } from "./problem.js";
import {
  type Balance,
  type Certified,
  type ReceiptForm,
  verifyBalance,
  verifyFullReceipt,
  verifyReceipt,
} from "./proofs.js";
import { decodeReceipt, type FinalReceipt, isFinal, type Receipt } from "./receipt.js";
import { follows, hasEarlier, type Run, runOf } from "./run.js";
import { type ContractState, queryText, readState, type StateQuery } from "./state.js";
import { Sweep } from "./sweep.js";
import { toAddress } from "./text.js";
import { Waits } from "./waits.js";

const BALANCE_AGE_MS_MAX = 30_000;
/** "Not here" proves nothing however many say it, so a few are as good as all. */
const DENIALS_MAX = 3;
const PAGE_ITEMS_MAX = 200;
/**
 * A short receipt's two pairings take longer than a cut. With more submissions open than this they
 * would queue, so the full form is then the quicker.
 */
const OPEN_FOR_SHORT_MAX = 4;

export interface Options extends Timing {
  /** A stream that is silent for this long moves on. A validator speaks every 15 s. */
  readonly streamSilenceMs: number;
  /** The indexes of the validators to try first, such as those in this region. */
  readonly prefer: readonly number[];
  /**
   * The proof that ends a submission. `short` does not wait for the farthest votes, and is asked
   * for while few submissions are open. `full` guards more against a bug that splits validators,
   * and can be verified by release 0.3.0: see journal/short-receipts.md. Reads take only `full`.
   */
  readonly form: ReceiptForm;
}

const DEFAULTS: Options = {
  hedgeMs: 1_200,
  patienceMs: 30_000,
  streamSilenceMs: 20_000,
  prefer: [],
  form: "short",
};

type Read<T> = (peer: Peer, signal: AbortSignal) => Promise<T>;

/** What is known of a deployment when the client stops trying. */
export type Fate =
  /** It was executed or refused, and the proof has been verified. */
  | { readonly kind: "final"; readonly receipt: Certified<FinalReceipt> }
  /** These bytes can never be accepted, anywhere. */
  | { readonly kind: "invalid"; readonly problem: ApiError }
  /** It was never judged and never will be, so it is safe to sign another in its place. */
  | { readonly kind: "expired" }
  /**
   * It may have run, or may yet. Submit the same one again: a new one could pay twice. If the problem
   * is `pruned`, it will not run now, and only an archive can tell whether it did.
   */
  | { readonly kind: "unknown"; readonly problem: ApiError };

/** Talks to a network. It believes proofs, and no single validator. */
export class Client {
  readonly #options: Options;
  readonly #committee: Committee;
  readonly #peers: readonly Peer[];
  readonly #batchers = new Map<Peer, Batcher>();
  readonly #waits = new Waits();
  /** So many validators include an honest one. */
  readonly #witnessesMin: number;
  #openSubmissions = 0;

  constructor(
    readonly network: Network,
    options: Partial<Options> = {},
  ) {
    this.#options = { ...DEFAULTS, ...options };
    this.#committee = new Committee(network);
    this.#witnessesMin = Math.ceil(this.#committee.validators.length / 3);
    const { prefer } = this.#options;
    // The others come in a random order, so that clients spread over them.
    const rank = (index: number) =>
      prefer.includes(index) ? prefer.indexOf(index) : prefer.length + Math.random();
    this.#peers = this.#committee.validators
      .map((validator, index) => ({ peer: new Peer(validator), rank: rank(index) }))
      .sort((a, b) => a.rank - b.rank)
      .map(({ peer }) => peer);
  }

  /** Sends the same bytes to validators until their fate is known. It never throws. */
  submit(deployment: Deployment): Promise<Fate> {
    const window = this.#options.form === "short" ? deployment.intent : undefined;
    const bytes = deployment.toBytes();
    const witnesses = { invalid: new Set<Peer>(), expired: new Set<Peer>() };
    const sweep = new Sweep(this.#peers.length);
    const job: Job<Fate> = {
      waits: this.#waits,
      ask: async (peer, signal, onAdmitted) => {
        const proof = await this.#batcherOf(peer).submit(bytes, signal, onAdmitted);
        const receipt = this.#receiptOf(deployment.id, proof, window);
        demand(isFinal(receipt), "the receipt is not the final one");
        return { kind: "final", receipt };
      },
      onProblem: (problem, peer) => {
        const { code } = problem;
        const isNews = sweep.hear(problem, peer);
        if (sweep.isOver) return { result: job.onTimeout(problem) };
        if (isNews) return "widen";
        if ((code !== "invalid" && code !== "expired") || witnesses[code].has(peer)) return "retry";
        const isProved = witnesses[code].add(peer).size >= this.#witnessesMin;
        if (code === "expired") return isProved ? { result: { kind: code } } : "widen";
        const isInvalid = isProved || !deployment.isAuthorized(this.network);
        return isInvalid ? { result: { kind: code, problem } } : "widen";
      },
      onTimeout: (problem) => ({ kind: "unknown", problem: sweep.pruned ?? problem }),
    };
    this.#openSubmissions++;
    return this.#carry(job).finally(() => this.#openSubmissions--);
  }

  /** What would happen now, by one validator's word. It changes nothing, and needs no signatures. */
  async dryRun(deployment: Deployment): Promise<Receipt> {
    const request = { path: "/v1/dry-runs", body: deployment.toBytes() };
    return this.#read(async (peer, signal) =>
      Decoder.whole(await peer.fetch(request, signal), decodeReceipt),
    );
  }

  /** A page of up to 200 receipts, newest first. There is `more` while any validator has it. */
  async history(subject: Subject, { cursor = "", limit = 20 } = {}): Promise<History> {
    const page = await this.#read(this.#page(subject, cursor, limit));
    if (page.more || page.retainedFromHeight <= 1) return page;
    try {
      const { items, more, retainedFromHeight } = await this.#read(
        this.#page(subject, page.cursor, 1),
      );
      return { ...page, more: more || items.length > 0, retainedFromHeight };
    } catch (thrown) {
      return { ...page, more: thrown instanceof ApiError && thrown.reason === "gap" };
    }
  }

  /**
   * A deployment's receipt, which may not be final. An old one is found if any validator archives
   * it. The error `unknown` proves nothing.
   */
  async receipt(id: Hash): Promise<Certified<Receipt>> {
    const path = pathOf({ deployment: id });
    let followUp: Certified<Receipt> | undefined;
    try {
      return await this.#read(async (peer, signal) => {
        const receipt = this.#receiptOf(id, await peer.fetch({ path }, signal));
        if (receipt.status !== "follow-up") return receipt;
        followUp = receipt;
        throw new ApiError("pruned", "only a follow-up of it is kept");
      });
    } catch (thrown) {
      if (followUp === undefined) throw thrown;
      return followUp;
    }
  }

  /**
   * A receipt with all the earlier ones of its run, which have the rest of its movements and
   * events. That none is left out is verified too. A run of one cut takes no request.
   */
  async run(last: Certified<Receipt>): Promise<Run> {
    const receipts = [last];
    for (let oldest = last; hasEarlier(oldest); oldest = receipts.at(-1) ?? last) {
      const ask = this.#page({ deployment: last.id }, `${oldest.height}.0`, PAGE_ITEMS_MAX);
      const earlier = await this.#read(async (peer, signal) => {
        const page = (await ask(peer, signal)).items.map(({ receipt }) => receipt);
        const broken = page.findIndex((receipt, i) => !follows(page[i - 1] ?? oldest, receipt));
        if (page.length > 0 && broken !== 0) return broken < 0 ? page : page.slice(0, broken);
        throw new ApiError("pruned", `the run's receipt before height ${oldest.height} is missing`);
      });
      receipts.push(...earlier);
    }
    return runOf(receipts.reverse());
  }

  /** A recent balance. Pass a receipt's height as `minHeight` to see its effects. */
  async balance(address: Hash, minHeight = 0): Promise<Certified<Balance>> {
    const path = `${pathOf(address)}?minHeight=${minHeight}`;
    return this.#read(async (peer, signal) => {
      const balance = verifyBalance(await peer.fetch({ path }, signal), this.#committee);
      demand(
        balance.address === toAddress(address) && balance.height >= minHeight,
        "the balance is not the one that was asked for",
      );
      if (Date.now() - balance.timeMs > BALANCE_AGE_MS_MAX) {
        throw new ApiError(
          "not-ready",
          "the balance is old, or this machine's clock is ahead",
          "stale",
        );
      }
      return balance;
    });
  }

  /** A name, pinned to the deployment that publishes it now, by one validator's word. */
  async published(name: Name, minHeight = 0): Promise<Import> {
    const request = { path: `${pathOf(name)}?minHeight=${minHeight}`, accept: "application/json" };
    return this.#read(async (peer, signal) => {
      const pin = parseJson(await peer.fetch(request, signal))
        .get("deployment")
        .hash();
      return { publisher: toAddress(name.publisher), label: name.label, pin };
    });
  }

  /** A page of the state of the contract that publishes a name, by one validator's word. */
  async state(name: Name, query: StateQuery = {}): Promise<ContractState> {
    const request = {
      path: `${pathOf(name)}/state?${queryText(query)}`,
      accept: "application/json",
    };
    return this.#read(async (peer, signal) =>
      readState(parseJson(await peer.fetch(request, signal))),
    );
  }

  /**
   * The receipts about a purse or a name as they come. Each is verified, but that none is left out
   * is the validator's word.
   *
   * @param after a cursor, or a height to start above
   */
  events(
    subject: Subject,
    after: string | number,
    signal: AbortSignal = new AbortController().signal,
  ): AsyncGenerator<News> {
    const follower = new Follower(
      subject,
      String(after),
      this.#committee,
      this.#options.streamSilenceMs,
    );
    return follower.follow(this.#peers, signal);
  }

  #batcherOf(peer: Peer): Batcher {
    const formNow = () =>
      this.#openSubmissions > OPEN_FOR_SHORT_MAX ? "full" : this.#options.form;
    const batcher = this.#batchers.get(peer) ?? new Batcher(peer, this.#committee, formNow);
    this.#batchers.set(peer, batcher);
    return batcher;
  }

  #page(subject: Subject, cursor: string, limit: number): Read<History> {
    const from = cursor === "" ? "" : `&cursor=${encodeURIComponent(cursor)}`;
    const path = `${pathOf(subject)}/history?limit=${limit}${from}`;
    return async (peer, signal) =>
      verifyHistory(await peer.fetch({ path }, signal), subject, this.#committee);
  }

  #receiptOf(id: Hash, proof: Uint8Array, window?: Window): Certified<Receipt> {
    const receipt = window
      ? verifyReceipt(proof, this.#committee, window)
      : verifyFullReceipt(proof, this.#committee);
    demand(receipt.id === id, "the receipt is another deployment's");
    return receipt;
  }

  #carry<T>(job: Job<T>): Promise<T> {
    const ask: Job<T>["ask"] = (peer, signal, onAdmitted) =>
      this.#committee.following(peer, signal, () => job.ask(peer, signal, onAdmitted));
    return carry({ ...job, ask }, this.#peers, this.#options);
  }

  async #read<T>(ask: Read<T>): Promise<T> {
    const deniers = new Set<Peer>();
    const sweep = new Sweep(this.#peers.length);
    let denial: ApiError | undefined;
    const job: Job<T | ApiError> = {
      ask,
      onProblem: (problem, peer) => {
        const isNews = sweep.hear(problem, peer);
        if (!problem.isValidatorsFault && !problem.needsArchive && problem.code !== "busy") {
          deniers.add(peer);
          denial = problem;
        }
        if (sweep.isOver || deniers.size >= Math.min(DENIALS_MAX, this.#witnessesMin)) {
          return { result: job.onTimeout(problem) };
        }
        return isNews ? "widen" : "retry";
      },
      onTimeout: (problem) => denial ?? sweep.pruned ?? problem,
    };
    const result = await this.#carry(job);
    if (result instanceof ApiError) throw result;
    return result;
  }
}
