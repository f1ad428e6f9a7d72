package tollgate.kernel.check;

/**
 * States a rule. It is apart from {@link Refused}, as the JVM inlines no method of an exception.
 */
public final class Refuse {
  private Refuse() {}

  /** States a limit on a count of something, such as {@code "bytes of a key"}. */
  public static void atMost(long count, long limit, String what) {
    if (count > limit) {
      throw Refused.over(count, limit, what);
    }
  }

  public static void unless(boolean holds, Refusal.Cause cause, String message) {
    if (!holds) {
      throw new Refused(cause, message);
    }
  }
}
