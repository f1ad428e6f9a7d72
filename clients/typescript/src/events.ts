import { setTimeout as sleep } from "node:timers/promises";
import { checkHash, demand, Encoder, type Hash } from "./codec.js";
import type { Committee } from "./committee.js";
import type { Name } from "./deployment.js";
import { Itinerary, pauseMs } from "./failover.js";
import { Json } from "./json.js";
import type { Peer } from "./peer.js";
import { type Certified, verifyFullReceipt } from "./proofs.js";
import type { Receipt } from "./receipt.js";
import { Sweep } from "./sweep.js";
import { toAddress } from "./text.js";

const MESSAGE_CHARS_MAX = 16 * 1024 * 1024;

/** A purse's address in either form, a published name, or a deployment's own receipts. */
export type Subject = Hash | Name | { readonly deployment: Hash };

export interface News {
  readonly receipt: Certified<Receipt>;
  /** Pass it as `after` to go on from here, in any process and on any validator. */
  readonly cursor: string;
}

export function pathOf(subject: Subject): string {
  if (isDeployment(subject)) return `/v1/deployments/${checkHash(subject.deployment)}`;
  return typeof subject === "string"
    ? `/v1/purses/${toAddress(subject)}`
    : `/v1/names/${toAddress(subject.publisher)}/${encodeURIComponent(subject.label)}`;
}

/** A height, and an index among its receipts. A bare height is past them all. */
function parseCursor(cursor: string): [number, number] {
  const [, height, index = Infinity] = /^(\d{1,15})(?:\.(\d{1,10}))?$/.exec(cursor) ?? [];
  demand(height !== undefined, `"${cursor}" is not a cursor`);
  return [Number(height), Number(index)];
}

function isPast(cursor: string, earlier: string): boolean {
  const [[height, index], [earlierHeight, earlierIndex]] = [
    parseCursor(cursor),
    parseCursor(earlier),
  ];
  return height > earlierHeight || (height === earlierHeight && index > earlierIndex);
}

function isDeployment(subject: Subject): subject is { readonly deployment: Hash } {
  return typeof subject !== "string" && "deployment" in subject;
}

function topicOf(subject: Hash | Name): Hash {
  return typeof subject === "string"
    ? toAddress(subject)
    : new Encoder().hash(toAddress(subject.publisher)).text(subject.label).digest();
}

/** The validators' rule for what is in a subject's history. */
export function isAbout(subject: Subject, receipt: Receipt): boolean {
  if (isDeployment(subject)) return receipt.id === subject.deployment;
  const refusal = receipt.status === "refused" ? receipt.refusal : undefined;
  return [
    ...[...receipt.debits, ...receipt.credits].map(({ purse }) => purse),
    ...receipt.events.map(({ topic }) => topic),
    ...receipt.names.map(topicOf),
    ...(refusal?.code === "short-of-funds" ? [refusal.purse] : []),
  ].includes(topicOf(subject));
}

/** One subject's stream of receipts, which moves to another validator whenever one fails. */
export class Follower {
  readonly #path: string;
  #cursor: string;
  #setbacks = 0;

  /** @param silenceMs a validator that sends nothing for this long is left */
  constructor(
    private readonly subject: Subject,
    after: string,
    private readonly committee: Committee,
    private readonly silenceMs: number,
  ) {
    parseCursor(after);
    this.#path = pathOf(subject);
    this.#cursor = after;
  }

  /** Ends on the signal. Throws `pruned` once all that answer, and over a third, lack what follows the cursor. */
  async *follow(peers: readonly Peer[], signal: AbortSignal): AsyncGenerator<News> {
    const itinerary = new Itinerary(peers);
    let sweep = new Sweep(peers.length);
    for (let peer = itinerary.next(); peer !== undefined; peer = itinerary.next()) {
      const from = this.#cursor;
      try {
        yield* this.#read(peer, signal);
      } catch (thrown) {
        if (signal.aborted) return;
        const problem = peer.judge(thrown);
        if (this.#cursor !== from) sweep = new Sweep(peers.length);
        // An archive may be the last of hundreds, so the search for one does not slow down.
        if (sweep.hear(problem, peer)) this.#setbacks = 0;
        if (sweep.isOver) throw sweep.pruned ?? problem;
      }
      itinerary.release(peer);
      await sleep(pauseMs(this.#setbacks++));
    }
  }

  async *#read(peer: Peer, signal: AbortSignal): AsyncGenerator<News> {
    for await (const { id: cursor, data } of this.#messages(peer, signal)) {
      demand(cursor !== undefined, "an event has no cursor");
      if (data === undefined) {
        // A heartbeat moves the cursor on, lest a quiet subject's fall behind what is kept.
        if (isPast(cursor, this.#cursor)) this.#cursor = cursor;
        continue;
      }
      const proof = Json.parse(data).get("proof").base64();
      const receipt = await this.committee.following(peer, signal, () =>
        verifyFullReceipt(proof, this.committee),
      );
      demand(isAbout(this.subject, receipt), "the receipt is about something else");
      demand(
        parseCursor(cursor)[0] === receipt.height && isPast(cursor, this.#cursor),
        "the receipt is out of order",
      );
      this.#cursor = cursor;
      this.#setbacks = 0;
      yield { receipt, cursor };
    }
  }

  /** Server-sent events. `EventSource` hides the heartbeats, and only ever asks one server. */
  async *#messages(
    peer: Peer,
    signal: AbortSignal,
  ): AsyncGenerator<{ id?: string; data?: string }> {
    const connection = new AbortController();
    const close = () => connection.abort();
    let silence = setTimeout(close, this.silenceMs);
    signal.addEventListener("abort", close);
    try {
      signal.throwIfAborted();
      const request = {
        path: `${this.#path}/events?cursor=${this.#cursor}`,
        accept: "text/event-stream",
      };
      const decoder = new TextDecoder();
      let rest = "";
      for await (const chunk of await peer.open(request, connection.signal)) {
        clearTimeout(silence);
        const messages = (rest + decoder.decode(chunk, { stream: true })).split("\n\n");
        rest = messages.pop() ?? "";
        demand(rest.length <= MESSAGE_CHARS_MAX, "an event is too long");
        for (const message of messages) {
          yield { id: field(message, "id: "), data: field(message, "data: ") };
        }
        silence = setTimeout(close, this.silenceMs);
      }
    } finally {
      clearTimeout(silence);
      signal.removeEventListener("abort", close);
      close();
    }
  }
}

function field(message: string, prefix: string): string | undefined {
  return message
    .split("\n")
    .find((line) => line.startsWith(prefix))
    ?.slice(prefix.length);
}
