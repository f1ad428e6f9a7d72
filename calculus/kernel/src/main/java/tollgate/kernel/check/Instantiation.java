package tollgate.kernel.check;

/** What comes of giving a verified program its arguments and purses. */
public sealed interface Instantiation permits Instance, Refusal {
  /** The instance, for a caller to whom a refusal is a bug. */
  default Instance instanceOrThrow() {
    return switch (this) {
      case Instance instance -> instance;
      case Refusal refusal -> throw new IllegalStateException(refusal.toString());
    };
  }
}
