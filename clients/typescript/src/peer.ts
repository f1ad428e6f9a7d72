import { authorization, baseUrl } from "./base-url.js";
import { demand, joined, MalformedError, toHex } from "./codec.js";
import { Json } from "./json.js";
import type { Validator } from "./network.js";
import { Pace } from "./pace.js";
import { platform } from "./platform.js";
import { ApiError, ERROR_CODES } from "./problem.js";
import { Seats } from "./seats.js";
import { Shared } from "./shared.js";

const BINARY = "application/octet-stream";
const ANSWER_BYTES_MAX = 32 * 1024 * 1024;
export const SMALL_BYTES_MAX = 256 * 1024;
const VALUES_MAX = 1 << 20;
const [BACKSLASH, QUOTE, COMMA, BRACKET, BRACE] = new TextEncoder().encode('\\",[{');
const LARGE_ANSWERS_MAX = 2;
const SUSPECT_MS = 5_000;
const LATELY_MS = 30_000;
const LIAR_MS = 60_000;

export interface Request {
  readonly path: string;
  readonly accept?: string;
  readonly body?: Uint8Array;
}

/** Waits until an answer may grow large. Each validator has only a few such in memory at a time. */
export type Room = () => Promise<void>;

/** For an error or a status, which is parsed before anything in it is checked. */
const noRoom: Room = () => Promise.reject(new MalformedError("the answer is too long"));

/** One that is filling or catching up gives its status with a 503. */
class Unready extends ApiError {
  constructor(readonly status: Json) {
    super("not-ready", "the validator is not ready");
  }
}

/** One validator: its HTTP API, and whether it has lately let the client down. */
export class Peer {
  /** In the newest committee known. One that has moved may still be reached at its old address. */
  standing: "member" | "moved" | "left" | "follower" = "member";
  /** Thousands of reads may want to know whether it is current. */
  readonly lateStatus = new Shared((signal) => this.status(signal));
  readonly streams = new Pace();
  readonly cutReads = new Seats(1);
  /** A request failed for want of an answer, and none has come since. */
  isUnreachable = false;
  /** Until then it is not asked to wait by id. */
  watchFromMs = 0;
  readonly #largeAnswers = new Seats(LARGE_ANSWERS_MAX);
  #avoidedUntilMs = 0;
  #silentUntilMs = 0;
  #heardMs = -Infinity;
  #answeredMs = -Infinity;

  /** Its URL, with no password. */
  readonly base: string;
  /** Its key, which is the same at all its addresses. */
  readonly identity: string;

  constructor(readonly validator: Validator) {
    this.base = baseUrl(validator.api);
    this.identity = toHex(validator.voteKey);
  }

  get hasSeat(): boolean {
    return this.standing === "member" || this.standing === "moved";
  }

  get isAvoided(): boolean {
    return performance.now() < Math.max(this.#avoidedUntilMs, this.#silentUntilMs);
  }

  /** If so, a read of it that times out has met a crowd, and not a validator that is down. */
  get hasAnsweredLately(): boolean {
    return performance.now() - this.#answeredMs < LATELY_MS;
  }

  onHeard(): void {
    this.#heardMs = performance.now();
    this.#silentUntilMs = 0;
  }

  wasHeardWithin(ms: number): boolean {
    return performance.now() - this.#heardMs < ms;
  }

  avoidUntilHeard(): void {
    this.#silentUntilMs = performance.now() + SUSPECT_MS;
  }

  avoid(forMs = SUSPECT_MS): void {
    this.#avoidedUntilMs = Math.max(this.#avoidedUntilMs, performance.now() + forMs);
  }

  /** Names what went wrong, and avoids the validator if it is to blame. */
  judge(thrown: unknown): ApiError {
    const problem = ApiError.of(thrown, this.base);
    this.isUnreachable = problem.code === "unreachable";
    if (problem.isValidatorsFault)
      this.avoid(problem.code === "false-answer" ? LIAR_MS : SUSPECT_MS);
    return problem;
  }

  /** A validator that is not ready answers this too. */
  async status(signal: AbortSignal): Promise<Json> {
    try {
      return parseJson(
        await this.fetch({ path: "/v1/status", accept: "application/json" }, signal, noRoom),
      );
    } catch (thrown) {
      if (!(thrown instanceof Unready)) throw thrown;
      this.#answeredMs = performance.now();
      return thrown.status;
    }
  }

  /** @param room one's own, if the answer is not done with as soon as it has come */
  async fetch(request: Request, signal: AbortSignal, room?: Room): Promise<Uint8Array> {
    const body = await this.open(request, signal);
    return room ? collect(body, room) : this.withRoom(signal, (own) => collect(body, own));
  }

  /** Runs a task that fetches one answer, and holds the room of a large one until it ends. */
  async withRoom<T>(signal: AbortSignal, task: (room: Room) => Promise<T>): Promise<T> {
    const seat = { isTaken: false };
    try {
      return await task(async () => {
        if (seat.isTaken) return;
        if (!(await this.#largeAnswers.take(signal))) throw signal.reason;
        seat.isTaken = true;
      });
    } finally {
      if (seat.isTaken) this.#largeAnswers.leave();
    }
  }

  /** The body of a successful answer as it comes. Any other answer throws {@link ApiError}. */
  async open(
    { path, accept = BINARY, body }: Request,
    signal: AbortSignal,
  ): Promise<AsyncIterable<Uint8Array>> {
    const response = await fetch(this.base + path, {
      // A browser asks leave for each URL before it sends a content type.
      headers: {
        accept,
        ...(body && { "content-type": BINARY }),
        ...authorization(this.validator.api),
      },
      // A browser's cache would hold a request back while another for that URL is open.
      ...{ cache: "no-store" as const },
      // The network file says where validators are, and a validator does not.
      // With "error", Node.js 20 and 22 lose the signal once the body has begun.
      redirect: "manual",
      signal,
      ...(body && { method: "POST", body: Uint8Array.from(body) }),
    });
    this.isUnreachable = false;
    // A browser hides a redirect's status and its body.
    if (response.body === null && response.status !== 200) {
      const status = response.type === "opaqueredirect" ? "3xx, a redirect" : response.status;
      throw new ApiError("unreachable", `HTTP status ${status}`);
    }
    demand(response.body !== null, "the answer has no body");
    const chunks = platform.chunksOf(response.body);
    if (response.status !== 200) throw problemIn(response.status, await collect(chunks, noRoom));
    this.#answeredMs = performance.now();
    return chunks;
  }
}

/** Parsing cannot be interrupted, and costs by the value. So they are counted first. */
export function parseJson(bytes: Uint8Array): Json {
  let [values, isInText] = [0, false];
  for (let i = 0; i < bytes.length; i++) {
    const byte = bytes[i];
    if (byte === BACKSLASH) i++;
    else if (byte === QUOTE) isInText = !isInText;
    else if (!isInText && (byte === COMMA || byte === BRACKET || byte === BRACE))
      demand(++values <= VALUES_MAX, "the answer has too many values");
  }
  return Json.parse(new TextDecoder().decode(bytes));
}

async function collect(body: AsyncIterable<Uint8Array>, room: Room): Promise<Uint8Array> {
  const chunks = [];
  let bytes = 0;
  for await (const chunk of body) {
    bytes += chunk.length;
    demand(bytes <= ANSWER_BYTES_MAX, "the answer is too long");
    if (bytes > SMALL_BYTES_MAX) await room();
    chunks.push(chunk);
  }
  return joined(chunks);
}

function problemIn(status: number, body: Uint8Array): ApiError {
  if (status === 202) return ApiError.pending();
  try {
    const json = parseJson(body);
    if (status === 503 && json.find("phase") !== undefined) return new Unready(json);
    const error = json.get("error");
    const code = ERROR_CODES.find((known) => known === error.get("code").text()) ?? "internal";
    return new ApiError(code, error.get("message").text(), error.find("reason")?.text());
  } catch {
    // A proxy's error page is no lie of the validator's.
    return new ApiError("unreachable", `HTTP status ${status}`);
  }
}
