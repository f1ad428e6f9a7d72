import { Absence } from "./absence.js";
import { ProofAssembler } from "./assembler.js";
import {
  type Asset,
  type AssetAccount,
  type AssetBalances,
  ASSETS_MAX,
  readAsset,
  verifyAssets,
} from "./assets.js";
import { type Control, verifyOwners } from "./account.js";
import { Batcher, type Kind } from "./batch.js";
import type { Bindings } from "./bindings.js";
import { checkHash, Decoder, demand, Encoder, type Hash, hashOf } from "./codec.js";
import { Committee, rulesOf } from "./committee.js";
import type { Data } from "./data.js";
import { isLack } from "./denials.js";
import type { Deployment, Import, Name, Window } from "./deployment.js";
import { type News, pathOf, type Subject } from "./events.js";
import { carry, delayOf, type Job } from "./failover.js";
import { cutReader, feed } from "./feed.js";
import { Followers, type Following } from "./followers.js";
import { Histories } from "./histories.js";
import { type History, PAGE_ITEMS_MAX, Pages } from "./history.js";
import {
  admits,
  gone,
  type Held,
  isGone,
  type PageHeight,
  parametersOf,
  splitCursor,
  type When,
  whenOf,
} from "./heights.js";
import { inquire, type Read } from "./inquiry.js";
import { TOKEN } from "./items.js";
import { Json } from "./json.js";
import { Method, readOffer } from "./method.js";
import type { Network } from "./network.js";
import { type Particulars, ParticularsSearch } from "./particulars.js";
import { parseJson, type Peer } from "./peer.js";
import { Leg } from "./place.js";
import { platform } from "./platform.js";
import { demandRecent, Present } from "./present.js";
import { ApiError } from "./problem.js";
import {
  type Balance,
  type Certified,
  type ReceiptForm,
  verifyBalance,
  verifyReceipt,
} from "./proofs.js";
import type { Cut } from "./proved-cuts.js";
import { decodeReceipt, type FinalReceipt, isFinal, type Receipt } from "./receipt.js";
import { readStanding, Reviews } from "./reviews.js";
import { Roster } from "./roster.js";
import { digestOf, RULES_OF_ALL, verifyRows } from "./row-proof.js";
import { follows, hasEarlier, type Run, runOf } from "./run.js";
import {
  forCells,
  forRows,
  forView,
  type Question,
  readAnswer,
  type Row,
  type RowsQuery,
  type ServiceAnswer,
} from "./service.js";
import { demandCurrentOrPast } from "./staleness.js";
import { type ContractState, queryText, readState, type StateQuery } from "./state.js";
import { Agreement, type Moment, type Tally } from "./tally.js";
import { gistOfTerms, readTerms, type Terms } from "./terms.js";
import { Testimony } from "./testimony.js";
import { toAddress } from "./text.js";
import { bind, type Service } from "./typed-service.js";
import { Twins } from "./twins.js";
import { Waits } from "./waits.js";

const ROWS_USUAL = 50;
const ROWS_MAX = 1000;
const HOLDS_MAX = 3;
/** A follower's address may lead to any of several. */
const HOLDS_PER_BALANCER = 8;
const HOLD_WAIT_MS = 10_000;
/**
 * A short receipt's two pairings take longer than a cut. With more submissions open than this they
 * would queue, so the full form is then the quicker.
 */
const OPEN_FOR_SHORT_MAX = 4;
/** A validator of release 0.5.0 has no route for waiting by id. */
const WATCH_REST_MS = 30_000;
/** More lines or events than the work of a dry run can make. */
const DRY_RUN_ITEMS_MAX = 1 << 19;

export interface Options extends Following {
  /** The indexes of the validators to try first, such as those in this region. */
  readonly prefer: readonly number[];
  /** The URLs of followers. They are asked first for all that has a proof, and bear out nothing. */
  readonly followers: readonly string[];
  /**
   * Whether to ask no one else. A follower's word then stands for what has no proof, such as a view
   * or that a stream is whole, but never for the fate of a deployment.
   */
  readonly onlyFollowers: boolean;
  /**
   * The proof that ends a submission. `short` does not wait for the farthest votes, but only a
   * third of the validators vouch for its result: see journal/short-receipts.md. It is asked for
   * while few submissions are open. Reads take only `full`.
   */
  readonly form: ReceiptForm;
}

function withDefaults({
  hedgeMs = 1_200,
  patienceMs = 30_000,
  streamSilenceMs = 20_000,
  prefer = [],
  followers = [],
  onlyFollowers = false,
  form = "full",
  onBehind = ({ message }, cursor) =>
    platform.warn(`a stream is not current past cursor ${cursor}: ${message}`),
}: Partial<Options>): Options {
  demand(!onlyFollowers || followers.length > 0, "onlyFollowers needs some followers");
  return {
    hedgeMs: delayOf("hedgeMs", hedgeMs),
    patienceMs: delayOf("patienceMs", patienceMs),
    streamSilenceMs: delayOf("streamSilenceMs", streamSilenceMs),
    prefer,
    followers,
    onlyFollowers,
    form,
    onBehind,
  };
}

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
  readonly #roster: Roster;
  readonly #present: Present;
  readonly #absence: Absence;
  readonly #histories: Histories;
  readonly #followers: Followers;
  readonly #batchers = new Map<Peer, Partial<Record<Kind, Batcher>>>();
  readonly #assembler: ProofAssembler;
  readonly #waits = new Waits();
  readonly #twins: Twins;
  readonly #reviews: Reviews;
  #openSubmissions = 0;

  constructor(
    readonly network: Network,
    options: Partial<Options> = {},
  ) {
    this.#options = withDefaults(options);
    this.#committee = new Committee(network);
    const { prefer, followers, onlyFollowers } = this.#options;
    this.#roster = new Roster(this.#committee, prefer, followers, onlyFollowers);
    this.#assembler = new ProofAssembler(this.#committee);
    this.#present = new Present(this.#roster, this.#options);
    this.#absence = new Absence(
      cutReader(this.#roster, this.#options, new AbortController().signal),
    );
    this.#histories = new Histories(this.#roster, this.#present, this.#options);
    this.#twins = new Twins(
      {
        history: this.history.bind(this),
        owners: this.owners.bind(this),
        particulars: this.particulars.bind(this),
        receipt: this.receipt.bind(this),
        timeAt: (height) => this.#timeAt(height),
      },
      this.#options.patienceMs,
    );
    this.#reviews = new Reviews(
      this,
      (name, minHeight) => this.#agreedOf(name, minHeight, readStanding),
      this.#options.patienceMs,
    );
    this.#followers = new Followers(this.#histories, this.#roster, this.#options);
  }

  /**
   * Lets calls go to the contracts that the command has reviewed. Bindings, and the built file of a
   * deployment that is submitted, count by themselves.
   *
   * @param text of a file from `tollgate build`, or what `tollgate name --json` prints
   */
  relyOn(text: string): void {
    const json = Json.parse(text);
    const reviewed = json.get("reviewed");
    this.#reviews.add(reviewed, reviewed.find("against") && hashOf(json.get("program").base64()));
  }

  /**
   * Sends the same bytes to validators until their fate is known. It never throws. No money is sent
   * that can reach a contract with no review: see {@link relyOn}. Unless it has a receipt already, its
   * fate is then unknown, and the problem's reason is `unchecked-code`.
   */
  submit(deployment: Deployment): Promise<Fate> {
    this.#reviews.add(deployment.trust.reviewed, deployment.intent.program);
    const send = () =>
      deployment.trust.allowFaults === true || this.#reviews.passes(deployment)
        ? this.#deliver(deployment)
        : this.#reviews.fateOf(deployment).then((fate) => fate ?? this.#deliver(deployment));
    return deployment.mayHaveTwin ? this.#twins.around(deployment, send) : send();
  }

  #timeAt(height: number): Promise<number> {
    return this.#proved(async (peer, signal) => {
      const proof = await peer.fetch({ path: `/v1/checkpoints/${height}` }, signal);
      const checkpoint = Decoder.whole(proof, (from) => this.#committee.readCertified(from));
      demand(checkpoint.height === height, "the checkpoint is not the one that was asked for");
      return checkpoint;
    }).then(({ timeMs }) => timeMs);
  }

  #deliver(deployment: Deployment): Promise<Fate> {
    const window = this.#options.form === "short" ? deployment.intent : undefined;
    const bytes = deployment.toBytes();
    const testimony = new Testimony(
      deployment,
      this.network,
      this.#roster,
      this.#present,
      this.#absence,
      this.#options,
    );
    let [refusalsOfRoom, isRetry] = [0, false];
    let fate: Fate | undefined;
    const send = async (peer: Peer, kind: Kind, signal: AbortSignal, onAdmitted?: () => void) => {
      const parcel = kind === "watch" ? new Encoder().hash(deployment.id).toBytes() : bytes;
      const proof = await this.#batcherOf(peer, kind).submit(parcel, signal, onAdmitted);
      return this.#roster.following(peer, signal, (): Fate => {
        // A second proof in one turn could cost a pairing of its own.
        if (fate !== undefined) return fate;
        const receipt = this.#receiptOf(deployment.id, proof(), window);
        demand(isFinal(receipt), "the receipt is not the final one");
        return (fate = { kind: "final", receipt });
      });
    };
    const job: Job<Fate> = {
      waits: this.#waits,
      ask: (peer, signal, onAdmitted) =>
        send(peer, isRetry ? "retry" : "submission", signal, onAdmitted).catch(
          async (thrown: unknown) => {
            const denial = thrown instanceof ApiError && (await testimony.weigh(thrown, peer));
            if (!denial) throw thrown;
            return denial;
          },
        ),
      watch: async (peer, signal) => {
        demand(performance.now() >= peer.watchFromMs, "its last watch failed");
        return send(peer, "watch", signal).catch((thrown: unknown) => {
          const hasEnded =
            signal.aborted || (thrown instanceof ApiError && thrown.reason === "pending");
          if (!hasEnded) peer.watchFromMs = performance.now() + WATCH_REST_MS;
          throw thrown;
        });
      },
      onProblem: (problem, peer) => {
        isRetry = ["busy", "throttled"].includes(problem.reason ?? "") && ++refusalsOfRoom >= 2;
        this.#roster.hear(problem, peer);
        const isNews = testimony.hear(problem, peer);
        if (testimony.isSweepOver) return { result: job.onTimeout(problem) };
        return isNews ? "widen" : "retry";
      },
      onTimeout: (problem) => ({ kind: "unknown", problem: testimony.problemAfter(problem) }),
    };
    this.#openSubmissions++;
    return carry(job, this.#roster.peers, this.#options).finally(() => this.#openSubmissions--);
  }

  /**
   * What would happen now, as enough validators foretell alike. It changes nothing. The signatures are left
   * off, since whoever saw them could submit it.
   */
  async dryRun(deployment: Deployment): Promise<Receipt> {
    const request = { path: "/v1/dry-runs", body: deployment.withoutSignatures().toBytes() };
    return this.#borneOut(async (peer, signal) =>
      Decoder.whole(await peer.fetch(request, signal), (from) =>
        decodeReceipt(from, DRY_RUN_ITEMS_MAX),
      ),
    );
  }

  /**
   * A page of up to 200 receipts, newest first. It is put together from several current validators'
   * pages, so it is whole if one of them is honest. There is `more` while any validator has it.
   */
  async history(subject: Subject, { cursor = "", limit = 20 } = {}): Promise<History> {
    return this.#histories.before(subject, cursor, limit);
  }

  /**
   * A deployment's receipt, which may not be final. An old one is found if any validator archives
   * it. The error `unknown` proves nothing.
   */
  async receipt(id: Hash): Promise<Certified<Receipt>> {
    const path = pathOf({ deployment: id });
    let lesser: Certified<Receipt> | undefined;
    try {
      return await this.#proved(async (peer, signal) => {
        // That there is no final receipt counts only if the validator is current.
        const proof = await peer.fetch({ path }, signal).catch(async (thrown: unknown) => {
          if (!(thrown instanceof ApiError)) throw thrown;
          // These words invite another payment.
          demand(
            thrown.code !== "expired" && thrown.code !== "invalid",
            "it judged a deployment by its id alone",
          );
          if (thrown.code === "unknown" && thrown.reason !== "pending")
            await demandCurrentOrPast(Infinity, peer, signal);
          throw thrown;
        });
        const receipt = this.#receiptOf(id, proof);
        if (isFinal(receipt)) return receipt;
        const isRunning = receipt.status === "running";
        if (isRunning) await demandCurrentOrPast(Infinity, peer, signal);
        // An old receipt stays true, so that the run goes on is only this validator's word.
        if (receipt.height > (lesser?.height ?? 0)) lesser = receipt;
        if (isRunning) throw ApiError.pending();
        throw new ApiError("pruned", "only a follow-up of it is kept");
      });
    } catch (thrown) {
      if (lesser === undefined || !(thrown instanceof ApiError && isLack(thrown))) throw thrown;
      return lesser;
    }
  }

  /**
   * A receipt with all the earlier ones of its run, which have the rest of its movements and
   * events. That none is left out is verified too. A run of one cut takes no request.
   */
  async run(last: Certified<Receipt>): Promise<Run> {
    const receipts = [last];
    for (let oldest = last; hasEarlier(oldest); oldest = receipts.at(-1) ?? last) {
      const leg = new Leg(`${oldest.height}.0`, false);
      const earlier = await this.#proved(async (peer, signal, offTheClock) => {
        const pages = new Pages(
          { deployment: last.id },
          this.#committee,
          peer,
          signal,
          offTheClock,
        );
        const { items } = await pages.unplaced(leg, PAGE_ITEMS_MAX);
        const page = items.map(({ receipt }) => receipt);
        const broken = page.findIndex((receipt, i) => !follows(page[i - 1] ?? oldest, receipt));
        if (page.length > 0 && broken !== 0) return broken < 0 ? page : page.slice(0, broken);
        throw new ApiError("pruned", `the run's receipt before height ${oldest.height} is missing`);
      });
      receipts.push(...earlier);
    }
    return runOf(receipts.reverse());
  }

  /**
   * Who signed the deployments of some receipts, and what they called, by id. Each is proved by its
   * receipt. One is absent if a service sent it, if no validator keeps the cut that brought it,
   * or if this release cannot read it.
   */
  async particulars(receipts: readonly Receipt[]): Promise<ReadonlyMap<Hash, Particulars>> {
    const search = new ParticularsSearch(receipts);
    await this.#proved(async (peer, signal) => {
      await search.askForTheRest(peer, signal);
      return search;
    }).catch((thrown: unknown) => {
      if (!(thrown instanceof ApiError && isLack(thrown))) throw thrown;
    });
    return new Map(search.found);
  }

  /** A recent balance. Pass a receipt's height as `minHeight` to see its effects. */
  async balance(address: Hash, minHeight = 0): Promise<Certified<Balance>> {
    const path = `${pathOf(address)}?minHeight=${minHeight}`;
    return this.#proved(async (peer, signal) => {
      const balance = verifyBalance(await peer.fetch({ path }, signal), this.#committee);
      demand(
        balance.address === toAddress(address) && balance.height >= minHeight,
        "the balance is not the one that was asked for",
      );
      demandRecent("balance", balance.timeMs);
      return balance;
    });
  }

  /** The same in an asset. The account may be empty. */
  async assetBalance(
    address: Hash,
    asset: Hash,
    minHeight = 0,
  ): Promise<Certified<AssetAccount & Pick<Balance, "height" | "timeMs">>> {
    const ask = this.#accounts(address, `asset=${checkHash(asset)}`, minHeight);
    return this.#proved(async (...request) => {
      const {
        accounts: [account],
        height,
        timeMs,
        proof,
      } = await ask(...request);
      demand(account?.asset === asset, "the account is in another asset");
      return { ...account, height, timeMs, proof };
    });
  }

  /** Who signs for the account whose main purse has that address. */
  async owners(address: Hash, minHeight = 0): Promise<Certified<Control>> {
    const path = `${pathOf(address)}/owners?minHeight=${minHeight}`;
    return this.#proved(async (peer, signal) => {
      const control = verifyOwners(await peer.fetch({ path }, signal), this.#committee);
      demand(
        control.address === toAddress(address) && control.height >= minHeight,
        "the owners are not those that were asked for",
      );
      demandRecent("list of owners", control.timeMs);
      return control;
    });
  }

  /**
   * A page of a purse's accounts, each proved. Enough validators list the same assets. While
   * there are `more`, pass the last one's as `after`, and give all pages a held `height`.
   */
  async assets(
    address: Hash,
    { after = TOKEN, ...at }: PageHeight & { readonly after?: Hash } = {},
  ): Promise<Certified<AssetBalances>> {
    const ask = this.#accounts(address, `after=${checkHash(after)}`, whenOf(at, after === TOKEN));
    const gistOf = ({ accounts, more }: Certified<AssetBalances>) =>
      [more, ...accounts.map(({ asset }) => asset)].join();
    await this.#present.recent();
    return this.#read(ask, new Agreement(this.#roster.sample(), gistOf));
  }

  /** An asset's name, issuer and supply, as enough validators give them. */
  async asset(id: Hash, when: When = 0): Promise<Asset> {
    const path = `/v1/assets/${checkHash(id)}?${parametersOf(when)}`;
    return this.#borneOut(async (peer, signal) => {
      const asset = readAsset(
        parseJson(await peer.fetch({ path, accept: "application/json" }, signal)),
      );
      demand(
        asset.id === id && admits(when, asset.height),
        "it is not the asset that was asked for",
      );
      return asset;
    });
  }

  /**
   * Every receipt of the network above a height, cut by cut. Each cut is checked against a certified
   * checkpoint, so a liar can neither alter a receipt nor leave one out. To resume, store a cut's
   * height together with what was made of it. It outlasts any fault, and throws only if what comes
   * next is `pruned`.
   */
  feed(
    afterHeight: number,
    signal: AbortSignal = new AbortController().signal,
  ): AsyncGenerator<Cut> {
    const read = cutReader(this.#roster, this.#options, signal);
    return feed(afterHeight, read, this.#options.onBehind, signal);
  }

  /** A name, pinned to the deployment that over a third of the committee say publishes it now. */
  async published(name: Name, minHeight = 0): Promise<Import> {
    const pin = await this.#agreedOf(name, minHeight, (json) => json.get("deployment").hash());
    return pinned(name, pin);
  }

  /** A service's method, as over a third of the committee give it. Keep it while that service lives. */
  async method(service: Name, method: string, minHeight = 0): Promise<Method> {
    const offer = await this.#agreedOf(service, minHeight, readOffer);
    return new Method(pinned(service, offer.pin), offer, method);
  }

  /**
   * A service with the types that `tollgate bindings` wrote. It throws unless over a third of the
   * committee give each of their methods, views, cells and tables as they have it.
   */
  async service<B extends Bindings>(bindings: B, name: Name, minHeight = 0): Promise<Service<B>> {
    const offer = await this.#agreedOf(name, minHeight, readOffer);
    const reviewed = bindings.reviewed && Json.parse(JSON.stringify(bindings.reviewed));
    this.#reviews.add(reviewed);
    return bind(this, bindings, pinned(name, offer.pin), offer, reviewed);
  }

  /**
   * A running contract's terms, by its id or a name that it publishes. They hash to its id, and over
   * a third of the committee say that it runs.
   */
  async terms(contract: Hash | Name, minHeight = 0): Promise<Terms> {
    const isId = typeof contract === "string";
    const path = isId ? `${pathOf({ deployment: contract })}/terms` : pathOf(contract);
    const request = { path: `${path}?minHeight=${minHeight}`, accept: "application/json" };
    await this.#present.recent();
    const found = await this.#read(
      async (peer, signal) => {
        const json = parseJson(await peer.fetch(request, signal));
        const terms = readTerms(json, isId ? contract : json.get("deployment").hash());
        demand(!isId || terms.intent !== undefined, "the terms lack what was signed");
        return terms;
      },
      new Agreement(this.#roster.overAThird, gistOfTerms),
    );
    return isId ? found : ofPin(contract, found);
  }

  /**
   * Has the validators hold a height, no older than the present, so that any number of reads can
   * come from it. They let it go a minute after its last use, or sooner if they must. The error's
   * reason is then `height-gone`, and the reader starts again.
   */
  async hold(minHeight = 0): Promise<Held> {
    const request = {
      path: `/v1/holds?minHeight=${minHeight}`,
      accept: "application/json",
      body: new TextEncoder().encode("{}"),
    };
    const ask = async (peer: Peer, signal: AbortSignal): Promise<Held> => {
      const answer = await peer.fetch(request, signal).catch((thrown: unknown) => {
        const isOld = thrown instanceof ApiError && thrown.code === "no-such-path";
        throw isOld ? gone("validators hold no heights before release 0.8.0") : thrown;
      });
      const height = parseJson(answer).get("height").nat();
      demand(height >= minHeight, "the height is older than was asked for");
      return { height };
    };
    await this.#present.recent();
    // All are told, so that any can stand in for one that fails later.
    const signal = AbortSignal.timeout(HOLD_WAIT_MS);
    const witnesses = this.#roster.peers.filter((peer) => this.#roster.isWitness(peer));
    const told = new Map(witnesses.map((peer) => [peer, ask(peer, signal)]));
    const copies = this.#roster.onlyFollowers ? HOLDS_PER_BALANCER - 1 : 0;
    const others = Array.from({ length: copies }, () => witnesses.map((it) => ask(it, signal)));
    void Promise.allSettled([...told.values(), ...others.flat()]);
    const heard: Read<Held> = (peer, again) => {
      const first = told.get(peer);
      told.delete(peer);
      return first ?? ask(peer, again);
    };
    return this.#read(heard, new Agreement(this.#roster.sample(), (it) => String(it.height)));
  }

  /** Runs some reads at a held height. If that goes, it starts them again, a few times. */
  async atOneHeight<T>(reads: (held: Held) => Promise<T>, minHeight = 0): Promise<T> {
    for (let tries = 1; ; tries++) {
      try {
        return await reads(await this.hold(minHeight));
      } catch (thrown) {
        if (!isGone(thrown) || tries === HOLDS_MAX) throw thrown;
      }
    }
  }

  /**
   * A page of the state of the contract that publishes a name, as enough validators give it. If
   * more pages follow, its height is held, and the cursor leads to the rest of it.
   */
  async state(name: Name, query: StateQuery = {}): Promise<ContractState> {
    const from = query.cursor === undefined ? undefined : splitCursor(query.cursor);
    const when = whenOf({ ...query, height: from?.height ?? query.height }, true);
    const page = await this.#statePage(name, { ...query, cursor: from?.place }, when);
    if (page.cursor === undefined || from !== undefined || query.height !== undefined) return page;
    try {
      return await this.atOneHeight((held) => this.#statePage(name, query, held), page.height);
    } catch (thrown) {
      if (isGone(thrown)) return page;
      throw thrown;
    }
  }

  /**
   * Runs a service's view, free and unsigned, until enough validators agree. If it aborts,
   * the error has that as its reason, and the service's text.
   */
  async view(
    service: Name,
    view: string,
    values: readonly Data[] = [],
    when: When = 0,
  ): Promise<ServiceAnswer<Data>> {
    return this.#query(service, forView(view, values), when);
  }

  /** All of a service's cells, at one height. */
  async cells(
    service: Name,
    when: When = 0,
  ): Promise<ServiceAnswer<Readonly<Record<string, Data>>>> {
    return this.#query(service, forCells, when);
  }

  /** A page of a service's table, in the order of its keys. It is proved, with its end. */
  async rows(service: Name, table: string, query: RowsQuery = {}): Promise<ServiceAnswer<Row[]>> {
    const { under = [], limit = ROWS_USUAL } = query;
    const after = query.after ?? undefined;
    const [when, question] = [whenOf(query, after === undefined), forRows(table, query)];
    const name = { publisher: toAddress(service.publisher), label: service.label };
    const asked = digestOf({ service: name, table, under, after, limit });
    const request = {
      path: `${pathOf(service)}/rows?${parametersOf(when)}`,
      body: new TextEncoder().encode(JSON.stringify(question.body)),
    };
    const found = await this.#proved(async (peer, signal): Promise<ServiceAnswer<Row[]>> => {
      const page = verifyRows(await peer.fetch(request, signal), this.#committee);
      const { height, deployment, value, more, proof } = page;
      demand(digestOf(page) === asked && admits(when, height), "other rows were asked for");
      if (typeof when === "number") demandRecent("page of rows", page.timeMs);
      return { height, deployment, value, more, proofs: [proof] };
    }).catch(async (thrown: unknown) => {
      // Only a checkpoint shows that validators may be old, so no liar can do without a proof.
      // Release 0.7.0 takes the path for that of a longer label.
      const isOld = thrown instanceof ApiError && thrown.code === "wrong-method";
      if (!isOld || rulesOf(await this.#present.confirm()) >= RULES_OF_ALL) throw thrown;
      return this.#query(service, question, when);
    });
    return ofPin(service, found);
  }

  /** All the rows of a table, or those whose keys begin with some fields, as of one height. */
  async allRows(
    service: Name,
    table: string,
    query: Omit<RowsQuery, "after" | "limit"> = {},
  ): Promise<ServiceAnswer<Row[]>> {
    const first = await this.rows(service, table, { ...query, limit: ROWS_MAX });
    if (first.more && typeof query.height !== "number") {
      const { under } = query;
      return this.atOneHeight(
        (held) => this.allRows(service, table, { under, ...held }),
        first.height,
      );
    }
    const [rows, pages] = [[...first.value], [first]];
    for (let page = first; page.more; rows.push(...page.value), pages.push(page)) {
      page = await this.rows(service, table, {
        ...query,
        limit: ROWS_MAX,
        after: rows.at(-1)?.[0],
      });
    }
    const { height, deployment } = first;
    const isProved = pages.every((it) => it.proofs !== undefined);
    const proofs = isProved && { proofs: pages.flatMap((it) => it.proofs ?? []) };
    return { height, deployment, value: rows, more: false, ...proofs };
  }

  /**
   * The receipts about a purse or a name as they come. They are put together as
   * {@link history} is.
   *
   * @param after a cursor, or a height to start above
   */
  events(
    subject: Subject,
    after: string | number,
    signal: AbortSignal = new AbortController().signal,
  ): AsyncGenerator<News> {
    return this.#followers.follow(subject, new Leg(String(after), true), signal);
  }

  async #statePage(name: Name, query: StateQuery, when: When): Promise<ContractState> {
    const request = {
      path: `${pathOf(name)}/state?${queryText(query, when)}`,
      accept: "application/json",
    };
    const found = await this.#borneOut(async (peer, signal) => {
      const state = readState(parseJson(await peer.fetch(request, signal)));
      demand(admits(when, state.height), "the state is older than was asked for");
      return state;
    });
    const cursor = found.cursor === undefined ? undefined : `${found.height}.${found.cursor}`;
    return ofPin(name, { ...found, cursor });
  }

  #accounts(address: Hash, query: string, when: When): Read<Certified<AssetBalances>> {
    const path = `${pathOf(address)}/assets?${parametersOf(when)}&${query}`;
    return async (peer, signal) => {
      const page = verifyAssets(await peer.fetch({ path }, signal), this.#committee);
      demand(
        admits(when, page.height) &&
          page.accounts.every((it) => it.address === toAddress(address)) &&
          (!page.more || page.accounts.length === ASSETS_MAX),
        "the accounts are not those that were asked for",
      );
      if (typeof when === "number") demandRecent("balance", page.timeMs);
      return page;
    };
  }

  async #agreedOf<T>(name: Name, minHeight: number, read: (json: Json) => T): Promise<T> {
    const request = { path: `${pathOf(name)}?minHeight=${minHeight}`, accept: "application/json" };
    await this.#present.recent();
    return this.#read(
      async (peer, signal) => read(parseJson(await peer.fetch(request, signal))),
      new Agreement<T>(this.#roster.overAThird, (answer) => JSON.stringify(answer, tagged)),
    );
  }

  async #query<T>(service: Name, question: Question<T>, when: When): Promise<ServiceAnswer<T>> {
    const request = {
      path: `${pathOf(service)}/query?${parametersOf(when)}`,
      accept: "application/json",
      body: new TextEncoder().encode(JSON.stringify(question.body)),
    };
    const found = await this.#borneOut(async (peer, signal) => {
      const answer = readAnswer(parseJson(await peer.fetch(request, signal)), question);
      demand(admits(when, answer.height), "the answer is older than was asked for");
      return answer;
    });
    return ofPin(service, found);
  }

  #batcherOf(peer: Peer, kind: Kind): Batcher {
    const formNow = () =>
      this.#openSubmissions > OPEN_FOR_SHORT_MAX ? "full" : this.#options.form;
    const batchers = this.#batchers.get(peer) ?? {};
    this.#batchers.set(peer, batchers);
    return (batchers[kind] ??= new Batcher(peer, kind, this.#assembler, formNow));
  }

  #receiptOf(id: Hash, proof: Uint8Array, window?: Window): Certified<Receipt> {
    const receipt = verifyReceipt(proof, this.#committee, window);
    demand(receipt.id === id, "the receipt is another deployment's");
    return receipt;
  }

  /** Validators may be at different heights, so they must agree on all else. */
  async #borneOut<T extends Moment>(ask: Read<T>): Promise<T> {
    await this.#present.recent();
    const gistOf = (answer: T) => JSON.stringify({ ...answer, height: 0, timeMs: 0 }, tagged);
    return this.#read(ask, new Agreement(this.#roster.sample(), gistOf, (answer) => answer));
  }

  #proved<T>(ask: Read<T>): Promise<T> {
    return inquire({ ask, isProved: true }, this.#roster, this.#options);
  }

  #read<T>(ask: Read<T>, tally: Tally<T>): Promise<T> {
    return inquire({ ask, tally }, this.#roster, this.#options);
  }
}

function pinned(name: Name, pin: Hash): Import {
  ofPin(name, { deployment: pin });
  return { publisher: toAddress(name.publisher), label: name.label, pin };
}

/** A name that comes with a pin means that deployment, and no later holder of its label. */
function ofPin<T extends { readonly deployment: Hash }>(name: Name | Import, answer: T): T {
  demand(
    !("pin" in name) || checkHash(name.pin) === answer.deployment,
    `${name.label} now names another service`,
  );
  return answer;
}

/** JSON has no `bigint`, and one must not pass for a text. */
function tagged(_: string, value: unknown): unknown {
  return typeof value === "bigint" ? { bigint: String(value) } : value;
}
