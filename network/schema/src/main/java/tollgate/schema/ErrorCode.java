package tollgate.schema;

/** Every error that the API answers. Names and order are stable: constants are only appended. */
public enum ErrorCode {
  /** A parameter or the body is wrong, or a query of a service failed. */
  BAD_REQUEST(400),
  /** No route has this path. */
  NO_SUCH_PATH(404),
  /** The route takes another HTTP method. */
  WRONG_METHOD(405),
  /** The request is past the limit on its size. */
  TOO_LARGE(413),
  /** These bytes can never be accepted, anywhere. */
  INVALID(400),
  /** This validator will not take the deployment now. That says nothing of its fate. */
  NOT_ADMITTED(429),
  /** The deployment came by its program's hash, and this validator lacks the program. */
  NEEDS_PROGRAM(409),
  /**
   * Its window has closed, and this validator has all the window's receipts and none for it. Or,
   * with the reason {@code height-gone}, a read named a height that is not held.
   */
  EXPIRED(410),
  /** This validator does not know of it, which does not mean that it never was. */
  UNKNOWN(404),
  /** It is older than what this validator keeps. */
  PRUNED(410),
  /** This validator is starting, catching up, or cut off. */
  NOT_READY(503),
  /** This validator has not reached the height that was asked for. */
  BEHIND(404),
  /** This validator has too many reads waiting. */
  BUSY(429),
  /** A bug, which the validator's log shows. */
  INTERNAL(500),
  /** Only a client says this: no usable answer came. */
  UNREACHABLE(502),
  /** Only a client says this: the answer did not hold against the committee. */
  FALSE_ANSWER(502);

  private final int httpStatus;

  ErrorCode(int httpStatus) {
    this.httpStatus = httpStatus;
  }

  public int httpStatus() {
    return httpStatus;
  }

  public boolean isCallersFault() {
    return ordinal() <= INVALID.ordinal();
  }
}
