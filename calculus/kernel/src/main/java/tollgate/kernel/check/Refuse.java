package tollgate.kernel.check;

/**
 * States a rule. It is apart from {@link Refused}, as the JVM inlines no method of an exception.
 */
final class Refuse {
  private Refuse() {}

  static void unless(boolean holds, Refusal.Cause cause, String message) {
    if (!holds) {
      throw new Refused(cause, message);
    }
  }
}
