import type { History } from "./history.js";
import type { Peer } from "./peer.js";
import { type Leg, parseCursor, type Place } from "./place.js";
import { sleep } from "./sleep.js";

/** Only the start of a line is read, so an event of any size takes no memory. */
const LINE_CHARS_MAX = 64;
const PAUSE_MS = 1_000;
/** What is read is ASCII, so a character that two chunks share does not matter. */
const TEXT = new TextDecoder();

/** One validator's server-sent events about one subject. */
export interface Stream {
  readonly peer: Peer;
  readonly body: AsyncIterable<Uint8Array>;
  readonly connection: AbortController;
}

/**
 * Tells a follower that does not poll when a page is worth asking for. It is one validator's word,
 * so nothing is taken from it, and it is replaced when the pages show that it was wrong.
 */
export class Bell {
  #isListening = false;
  #stream: Stream | undefined;
  #ring = new AbortController();
  /** The newest receipt that the stream has shown, and how far it says that it has searched. */
  #shown: Place;
  #searched: Place;
  #isPageDue = false;

  /** @param open a stream of what follows the cursor that it is given once it is ready for one */
  constructor(
    private leg: Leg,
    private readonly open: (cursor: () => string) => Promise<Stream>,
    private readonly silenceMs: number,
    private readonly stop: AbortSignal,
  ) {
    this.#shown = this.#searched = leg.from;
    stop.addEventListener("abort", () => {
      this.#stream?.connection.abort();
      this.#ring.abort();
    });
  }

  /** It aborts when there seems to be news, or the follower has stopped. */
  get ring(): AbortSignal {
    return this.#ring.signal;
  }

  listen(): void {
    if (!this.#isListening) void this.#keepListening();
    this.#isListening = true;
  }

  /** The follower has read a page, which it asked for after a ring or before. */
  onPage({ items, more }: History, next: Leg, hadRung: boolean): void {
    const isHidden = (place: Place) =>
      next.isPast(place, this.#shown) && !next.isPast(place, this.#searched);
    const wasIdle = hadRung && !this.#isPageDue && items.length === 0 && !more;
    if (wasIdle || items.some(({ cursor }) => isHidden(parseCursor(cursor)))) {
      this.#stream?.peer.avoid();
      this.#stream?.connection.abort();
      this.#shown = this.#searched = next.from;
    }
    this.leg = next;
    this.#isPageDue = more;
    if (!this.stop.aborted) this.#ring = new AbortController();
    this.#ringIfDue();
  }

  #ringIfDue(): void {
    if (this.#isPageDue || this.leg.isPast(this.#shown, this.leg.from)) this.#ring.abort();
  }

  async #keepListening(): Promise<void> {
    while (!this.stop.aborted) {
      try {
        await this.#read(await this.open(() => this.leg.cursor));
      } catch {
        // Only pages can say whether it was pruned, or too few validators are current.
        this.#isPageDue = true;
        this.#ringIfDue();
      }
      await sleep(PAUSE_MS, this.stop);
    }
  }

  async #read(stream: Stream): Promise<void> {
    const { peer, body, connection } = (this.#stream = stream);
    const hangUpLater = () => setTimeout(() => connection.abort(), this.silenceMs);
    let silence = hangUpLater();
    let [rest, hasData] = ["", false];
    try {
      this.stop.throwIfAborted();
      for await (const chunk of body) {
        await peer.streams.take(chunk, connection.signal, () => {
          const lines = (rest + TEXT.decode(chunk)).split("\n");
          rest = lines.pop()?.slice(0, LINE_CHARS_MAX) ?? "";
          clearTimeout(silence);
          silence = hangUpLater();
          for (const line of lines) {
            if (line.startsWith("id: "))
              this.#hear(parseCursor(line.slice("id: ".length)), hasData);
            hasData = line.startsWith("data:");
          }
        });
      }
      peer.avoid();
    } catch (thrown) {
      if (!this.stop.aborted) peer.judge(thrown);
    } finally {
      clearTimeout(silence);
      connection.abort();
      this.#stream = undefined;
    }
  }

  #hear(place: Place, isReceipt: boolean): void {
    this.#searched = place;
    if (isReceipt) this.#shown = place;
    this.#ringIfDue();
  }
}
