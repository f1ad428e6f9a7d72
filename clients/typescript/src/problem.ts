import { MalformedError } from "./codec.js";

/** The API's stable codes. The last two are the client's own verdicts on a validator. */
export const ERROR_CODES = [
  "bad-request",
  "no-such-path",
  "wrong-method",
  "too-large",
  "invalid",
  "not-admitted",
  "needs-program",
  "expired",
  "unknown",
  "pruned",
  "not-ready",
  "behind",
  "busy",
  "internal",
  "unreachable",
  "false-answer",
] as const;

export type ErrorCode = (typeof ERROR_CODES)[number];

/** Why there is no answer. It is one validator's word, and proves nothing. */
export class ApiError extends Error {
  override readonly name = "ApiError";

  /** @param reason a finer code, such as `bad-signature` */
  constructor(
    readonly code: ErrorCode,
    message: string,
    readonly reason?: string,
  ) {
    super(message);
  }

  /** What to make of anything that was thrown while a validator was being asked. */
  static of(thrown: unknown, api: string): ApiError {
    if (thrown instanceof ApiError) return thrown;
    const code = thrown instanceof MalformedError ? "false-answer" : "unreachable";
    return new ApiError(code, `${api}: ${messageOf(thrown)}`);
  }

  static pending(): ApiError {
    return new ApiError("unknown", "it was admitted, but has no receipt yet", "pending");
  }

  /** Whether a validator that keeps more history could answer. */
  get needsArchive(): boolean {
    return this.code === "pruned" || (this.code === "unknown" && this.reason === "maybe-pruned");
  }

  /** Whether this says something about the validator, and nothing about the question. */
  get isValidatorsFault(): boolean {
    return ["unreachable", "not-ready", "internal", "false-answer"].includes(this.code);
  }
}

/** Node.js says only "fetch failed", and keeps what is wrong, such as a certificate, in the cause. */
function messageOf(thrown: unknown): string {
  if (!(thrown instanceof Error)) return "failed";
  const cause = thrown.cause instanceof Error ? thrown.cause.message : "";
  return cause ? `${thrown.message}: ${cause}` : thrown.message;
}
