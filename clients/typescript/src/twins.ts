// A deployment may have run already under another id, since other keys signed for its account.
import type { Client, Fate } from "./client.js";
import type { Hash } from "./codec.js";
import { bareIdOf, type Deployment } from "./deployment.js";
import { ApiError } from "./problem.js";
import { Purse } from "./purse.js";
import { isFinal, noRoomReason, type Receipt } from "./receipt.js";

const PAYERS_MAX = 256;
const [FIRST_PAGE, LATER_PAGE] = [8, 200];
/** Validators keep at least so much of every history. */
const KEPT_MS = 60 * 60_000;
/** A book is begun afresh as windows move on, so that it does not grow for ever. */
const BOOK_MS = 10 * 60_000;

export type Reader = Pick<Client, "history" | "owners" | "particulars" | "receipt"> & {
  timeAt(height: number): Promise<number>;
};

/** Finds such a twin in the payer's history, back to the start of the window. It reads each receipt once. */
export class Twins {
  readonly #books = new Map<Hash, Book>();

  constructor(
    private readonly client: Reader,
    private readonly patienceMs: number,
  ) {}

  /**
   * Searches before it delivers one that may have been built before, and again before it says of any
   * that it has done nothing. The ledger forgets twins as their window closes.
   */
  async around(deployment: Deployment, deliver: () => Promise<Fate>): Promise<Fate> {
    const earlier = deployment.isRepeatable ? await this.fateOf(deployment) : undefined;
    const fate = earlier ?? (await deliver());
    return (invitesAnother(fate) ? await this.fateOf(deployment) : undefined) ?? fate;
  }

  /** Absent if it has no twin. */
  async fateOf(deployment: Deployment): Promise<Fate | undefined> {
    try {
      if (!(await this.#hasOtherKeys(deployment))) return undefined;
      const book = this.#bookOf(deployment);
      await book.current();
      for (const id of book.twinsOf(deployment)) {
        const receipt = await this.client.receipt(id);
        if (!isFinal(receipt)) throw failure("unknown", `it is under way as ${id}`);
        // One that was queued may yet be refused, and has then done nothing.
        if (receipt.status !== "refused") return { kind: "final", receipt };
      }
      return undefined;
    } catch (thrown) {
      return { kind: "unknown", problem: ApiError.of(thrown, "a validator") };
    }
  }

  /** An account's first key signs as any plain key does, so only the ledger can tell. */
  async #hasOtherKeys({ intent }: Deployment): Promise<boolean> {
    if (intent.approvers !== undefined) return true;
    for (const signer of intent.signers)
      if ((await this.client.owners(Purse.of({ publicKey: signer }).address)).owners) return true;
    return false;
  }

  #bookOf({ intent: { purses, fromMs } }: Deployment): Book {
    const payer = purses[0]?.address ?? "";
    let book = this.#books.get(payer);
    if (!book || fromMs < book.fromMs || fromMs > book.fromMs + BOOK_MS)
      book = new Book(this.client, this.patienceMs, payer, fromMs);
    this.#books.delete(payer);
    const [oldest] = this.#books.set(payer, book).keys();
    if (this.#books.size > PAYERS_MAX && oldest) this.#books.delete(oldest);
    return book;
  }
}

interface Place {
  readonly cursor: string;
  /** The height of the newest receipt that its search has read. */
  readonly top: number;
}

/** What one purse's history holds, from a time on. */
class Book {
  readonly #byBareId = new Map<Hash, Set<Hash>>();
  /** The receipts whose intents no validator has given. Each search asks for them again. */
  readonly #unread = new Map<Hash, Receipt>();
  #readHeight = 0;
  /** Where a search ran out of time. The next goes on from there. */
  #unfinished: Place | undefined;
  #last = Promise.resolve();
  #hasLastBegun = true;

  constructor(
    private readonly client: Reader,
    private readonly patienceMs: number,
    private readonly payer: Hash,
    readonly fromMs: number,
  ) {}

  /** Ends after a search that begins no sooner than now. All who ask meanwhile share it. */
  current(): Promise<void> {
    if (this.#hasLastBegun)
      this.#last = this.#last.catch(() => undefined).then(() => this.#search());
    this.#hasLastBegun = false;
    return this.#last;
  }

  twinsOf({ id, intent }: Deployment): Hash[] {
    const ids = [...(this.#byBareId.get(bareIdOf(intent)) ?? [])];
    if (ids.length === 0 && [...this.#unread.values()].some((it) => it.program === intent.program))
      throw failure("pruned", "no validator can tell whether other keys have signed it");
    return ids.filter((it) => it !== id);
  }

  async #search(): Promise<void> {
    this.#hasLastBegun = true;
    const untilMs = performance.now() + this.patienceMs;
    await this.#enter([...this.#unread.values()]);
    const rest = this.#unfinished;
    this.#unfinished = undefined;
    if (rest) await this.#read(rest, untilMs);
    await this.#read({ cursor: "", top: this.#readHeight }, untilMs);
  }

  async #read({ cursor, top }: Place, untilMs: number): Promise<void> {
    for (;;) {
      const limit = cursor === "" ? FIRST_PAGE : LATER_PAGE;
      const page = await this.client.history(this.payer, { cursor, limit });
      const news = page.items
        .map(({ receipt }) => receipt)
        .filter(({ height, timeMs }) => height > this.#readHeight && timeMs >= this.fromMs);
      await this.#enter(news);
      top = Math.max(top, news[0]?.height ?? 0);
      if (news.length < page.items.length) break;
      if (!page.more && !(await this.#isKeptFrom(page.retainedFromHeight)))
        throw failure("pruned", "its payer's history is not kept back to its window's start");
      if (!page.more) break;
      cursor = page.cursor;
      if (performance.now() > untilMs) {
        this.#unfinished = { cursor, top };
        throw failure("unknown", "its payer's history is still being searched. Submit it again");
      }
    }
    this.#readHeight = top;
  }

  /** A history that has ended is whole if what is kept begins before the window does. */
  async #isKeptFrom(oldest: number): Promise<boolean> {
    if (!(oldest > 1) || Date.now() - this.fromMs <= KEPT_MS) return true;
    return (await this.client.timeAt(oldest).catch(() => Infinity)) < this.fromMs;
  }

  async #enter(news: readonly Receipt[]): Promise<void> {
    const accepted = news
      .filter(({ status }) => status !== "refused" && status !== "follow-up")
      // A twin draws its fuel from this purse, unless it is still queued.
      .filter(
        (it) => it.status === "running" || it.debits.some(({ purse }) => purse === this.payer),
      );
    if (accepted.length === 0) return;
    const found = await this.client.particulars(accepted);
    for (const receipt of accepted) {
      const { id } = receipt;
      const intent = found.get(id)?.intent;
      if (intent === undefined) {
        this.#unread.set(id, receipt);
      } else {
        this.#unread.delete(id);
        const bareId = bareIdOf(intent);
        this.#byBareId.set(bareId, (this.#byBareId.get(bareId) ?? new Set<Hash>()).add(id));
      }
    }
  }
}

function invitesAnother(fate: Fate): boolean {
  if (fate.kind !== "final") return fate.kind === "expired";
  if (fate.receipt.status !== "refused") return false;
  const { refusal } = fate.receipt;
  return !(refusal.code === "no-room" && ["twin", "see-twin"].includes(noRoomReason(refusal)));
}

function failure(code: "unknown" | "pruned", why: string): ApiError {
  return new ApiError(code, `other keys may have paid it: ${why}`);
}
