import {
  type Certificate,
  type Claim,
  decodeCertificate,
  type ProofAssembler,
} from "./assembler.js";
import { Decoder, demand, Encoder, joined } from "./codec.js";
import { afterReading } from "./failover.js";
import { type Peer, type Room, SMALL_BYTES_MAX } from "./peer.js";
import type { Timer } from "./platform-type.js";
import { ApiError, ERROR_CODES } from "./problem.js";
import { type ReceiptForm, skimReceiptAndPath } from "./proofs.js";

const BATCH_VERSION = 1;
const DEPLOYMENTS_MAX = 256;
const BYTES_MAX = 128 * 1024;
const FRAME_BYTES_MAX = 32 * 1024 * 1024;
const LENGTH_BYTES = 4;
/**
 * Each kind travels in requests of its own. A retry has been refused room again and again, and a
 * busy door takes new ones first. A watch waits by id.
 */
const PATHS = {
  submission: "/v1/batches?waitMs=10000",
  retry: "/v1/batches?waitMs=10000&retry=true",
  watch: "/v1/receipts?waitMs=2000",
};
export type Kind = keyof typeof PATHS;
/** Requests to one validator are this far apart, and what comes between shares the next one. */
const GAP_MS = 10;
/** Twice what a validator is asked to wait. */
const TIMEOUT_MS = 20_000;
/** The end of a response follows its last answer. To hang up sooner would waste the connection. */
const LINGER_MS = 500;
const KINDS = ["admitted", "rejected", "full", "asBefore", "short"] as const;

/** One copy of a deployment, on its way to one validator. */
interface Parcel {
  readonly bytes: Uint8Array;
  readonly signal: AbortSignal;
  readonly onAdmitted: (() => void) | undefined;
  resolve(proof: Promise<() => Uint8Array>): void;
  reject(thrown: unknown): void;
}

/** Gathers the parcels of one kind for one validator into batches, and hands out what streams back. */
export class Batcher {
  #waiting: Parcel[] = [];
  #waitingBytes = 0;
  #timer: Timer | undefined;
  #nextSendMs = 0;

  constructor(
    private readonly peer: Peer,
    private readonly kind: Kind,
    private readonly assembler: ProofAssembler,
    private readonly formNow: () => ReceiptForm,
  ) {}

  /** What the validator gives as the final receipt's proof. The caller verifies it. */
  submit(
    bytes: Uint8Array,
    signal: AbortSignal,
    onAdmitted?: () => void,
  ): Promise<() => Uint8Array> {
    return new Promise((resolve, reject) => {
      this.#waiting.push({ bytes, signal, onAdmitted, resolve, reject });
      this.#waitingBytes += bytes.length;
      if (this.#waiting.length === DEPLOYMENTS_MAX || this.#waitingBytes >= BYTES_MAX) {
        this.#sendWaiting();
      } else {
        const delayMs = Math.max(0, this.#nextSendMs - performance.now());
        this.#timer ??= setTimeout(() => this.#sendWaiting(), delayMs);
      }
    });
  }

  #sendWaiting(): void {
    clearTimeout(this.#timer);
    const parcels = this.#waiting;
    [this.#waiting, this.#waitingBytes, this.#timer] = [[], 0, undefined];
    this.#nextSendMs = performance.now() + GAP_MS;
    const rejectTheRest = (thrown: unknown) => parcels.forEach((each) => each.reject(thrown));
    this.#ship(parcels).then(() => rejectTheRest(ApiError.pending()), rejectTheRest);
  }

  async #ship(parcels: readonly Parcel[]): Promise<void> {
    const open = new Set(parcels.filter(({ signal }) => !signal.aborted));
    if (open.size === 0) return;
    const request = new AbortController();
    for (const parcel of open) {
      const drop = () => open.delete(parcel) && open.size === 0 && request.abort();
      parcel.signal.addEventListener("abort", drop);
    }
    const out = new Encoder().u8(BATCH_VERSION);
    const body = out
      .list(parcels, ({ bytes }) => (this.kind === "watch" ? out.raw(bytes) : out.bytes(bytes)))
      .toBytes();
    const path = `${PATHS[this.kind]}&form=${this.formNow()}`;
    let framesLeft = 2 * parcels.length + 1;
    // Each deployment is admitted once, and ends once.
    let answersLeft = 2 * parcels.length;
    const take = (frame: Uint8Array) => {
      demand(framesLeft-- > 0, "there are more answers than deployments");
      this.peer.onHeard();
      for (const { index, answer } of answersIn(frame)) {
        demand(answersLeft-- > 0, "there are more answers than deployments");
        const parcel = parcels[index];
        demand(parcel !== undefined, "there is an answer for no deployment");
        if (answer === "admitted") {
          if (open.has(parcel)) parcel.onAdmitted?.();
        } else if (open.delete(parcel)) {
          if (answer instanceof ApiError) parcel.reject(answer);
          else parcel.resolve(this.assembler.proofOf(answer, this.peer));
        }
      }
    };
    const hangUp = () => request.abort();
    const timers = [afterReading(TIMEOUT_MS, hangUp)];
    try {
      const response = await this.peer.open({ path, body }, request.signal);
      for await (const frame of framesOf(response, this.peer, request.signal)) {
        take(frame);
        if (open.size === 0) timers.push(afterReading(LINGER_MS, hangUp));
      }
    } catch (thrown) {
      hangUp();
      throw thrown;
    } finally {
      for (const timer of timers) clearTimeout(timer);
    }
  }
}

/** A large frame takes its turn with the validator's other large answers. */
async function* framesOf(
  body: AsyncIterable<Uint8Array>,
  peer: Peer,
  signal: AbortSignal,
): AsyncGenerator<Uint8Array> {
  const chunks = body[Symbol.asyncIterator]();
  // The pieces are joined only once they make a frame, since a large one comes in hundreds.
  let [pieces, bytes, end]: [Uint8Array[], number, number] = [[], 0, LENGTH_BYTES];
  const gather = async (room: Room) => {
    while (bytes < end) {
      if (bytes > SMALL_BYTES_MAX) await room();
      const chunk = await chunks.next();
      if (chunk.done === true) return false;
      pieces.push(chunk.value);
      bytes += chunk.value.length;
    }
    return true;
  };
  while (await peer.withRoom(signal, gather)) {
    let rest = joined(pieces);
    for (; rest.length >= (end = endOfFrame(rest)); rest = rest.subarray(end)) {
      yield rest.subarray(LENGTH_BYTES, end);
    }
    [pieces, bytes] = [[rest], rest.length];
  }
}

function endOfFrame(bytes: Uint8Array): number {
  if (bytes.length < LENGTH_BYTES) return LENGTH_BYTES;
  const end = LENGTH_BYTES + new DataView(bytes.buffer, bytes.byteOffset).getUint32(0);
  demand(end <= FRAME_BYTES_MAX, "the answer is too long");
  return end;
}

export function* answersIn(
  frame: Uint8Array,
): Generator<{ index: number; answer: "admitted" | ApiError | Claim }> {
  const from = new Decoder(frame);
  from.version(BATCH_VERSION, "the answer");
  let certificate: Certificate | undefined;
  while (!from.isAtEnd) {
    const [index, kind] = [from.nat(), from.tag(KINDS)];
    if (kind === "admitted") {
      yield { index, answer: kind };
    } else if (kind === "rejected") {
      const [code, reason, message] = [from.tag(ERROR_CODES), from.text(), from.text()];
      yield { index, answer: new ApiError(code, message, reason) };
    } else {
      if (kind !== "asBefore") certificate = decodeCertificate(from, kind);
      demand(certificate !== undefined, "a receipt has no checkpoint");
      yield { index, answer: { receiptAndPath: skimReceiptAndPath(from), certificate } };
    }
  }
}
