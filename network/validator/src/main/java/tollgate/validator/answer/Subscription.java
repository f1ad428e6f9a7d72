package tollgate.validator.answer;

/** A wish to be called back. Cancelling twice, or after the last call, does nothing. */
public interface Subscription {
  void cancel();
}
