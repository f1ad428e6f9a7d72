package tollgate.client;

import tollgate.schema.ErrorCode;
import tollgate.schema.Problem;

/** The heights from which a read takes its answer: any from {@code min} on, or just that one. */
record Heights(long min, boolean isExact) {
  static Heights from(long minHeight) {
    return new Heights(minHeight, false);
  }

  static Heights only(long height) {
    return new Heights(height, true);
  }

  static ApiException gone(String why) {
    return new ApiException(new Problem(ErrorCode.EXPIRED, Problem.HEIGHT_GONE, why));
  }

  static boolean isGone(Throwable thrown) {
    return ApiException.problemOf(thrown).reason().equals(Problem.HEIGHT_GONE);
  }

  String parameters() {
    return "minHeight=" + min + (isExact ? "&height=" + min : "");
  }

  /** Release 0.7.0 ignores {@code height}, so a later answer is no lie, and no use either. */
  boolean admit(long height) {
    if (isExact && height > min) {
      throw gone("this validator does not hold height " + min);
    }
    return height >= min;
  }
}
