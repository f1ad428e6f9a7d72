const SHARED_MS = 1_000;

interface Flight<T> {
  readonly startMs: number;
  readonly request: AbortController;
  readonly answer: Promise<T>;
  askers: number;
  hasLanded: boolean;
}

/** A question that is put once for all who ask within a second. It is dropped when all have left. */
export class Shared<T> {
  #flight: Flight<T> | undefined;

  constructor(private readonly ask: (signal: AbortSignal) => Promise<T>) {}

  get(signal: AbortSignal = new AbortController().signal): Promise<T> {
    return new Promise((resolve, reject) => {
      signal.throwIfAborted();
      const flight = this.#current();
      const leave = () => {
        if (--flight.askers === 0 && !flight.hasLanded) flight.request.abort();
        reject(new Error("no answer came in time"));
      };
      flight.askers++;
      signal.addEventListener("abort", leave);
      flight.answer
        .finally(() => {
          flight.hasLanded = true;
          signal.removeEventListener("abort", leave);
        })
        .then(resolve, reject);
    });
  }

  #current(): Flight<T> {
    const [last, startMs] = [this.#flight, performance.now()];
    if (last && startMs - last.startMs < SHARED_MS && !last.request.signal.aborted) return last;
    const request = new AbortController();
    const answer = this.ask(request.signal);
    return (this.#flight = { startMs, request, answer, askers: 0, hasLanded: false });
  }
}
