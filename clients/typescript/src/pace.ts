import { Seats } from "./seats.js";
import { sleep } from "./sleep.js";

/** What it takes Node.js to receive a piece of an answer, which no clock here sees. */
const PIECE_MS = 0.05;
const BYTES_PER_MS = 100_000;
const REST_PER_WORK = 4;
const REST_MS_MIN = 10;

/** Gives all the endless answers of one validator a fifth of the thread, however fast they come. */
export class Pace {
  readonly #seat = new Seats(1);
  #restMs = 0;

  /** Takes a piece when its turn comes, unless the signal comes first. */
  async take(piece: Uint8Array, signal: AbortSignal, read: () => void): Promise<void> {
    if (!(await this.#seat.take(signal))) throw signal.reason;
    const startMs = performance.now();
    try {
      read();
    } finally {
      const workMs = performance.now() - startMs + PIECE_MS + piece.length / BYTES_PER_MS;
      this.#restMs += REST_PER_WORK * workMs;
      if (this.#restMs >= REST_MS_MIN) {
        await sleep(this.#restMs);
        this.#restMs = 0;
      }
      this.#seat.leave();
    }
  }
}
