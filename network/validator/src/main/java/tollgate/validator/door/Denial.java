package tollgate.validator.door;

import tollgate.validator.answer.Unavailable;
import tollgate.validator.answer.Unavailable.Reason;
import tollgate.validator.metrics.Count;

/** Why a deployment that may be good gets no room here now. */
enum Denial {
  BACKLOG(Count.DENIED_BACKLOG, busy("the network has a backlog; try again shortly")),
  LAGGING(Count.DENIED_LAGGING, busy("this validator is slower than the others now; try another")),
  QUEUE_FULL(Count.DENIED_QUEUE_FULL, Unavailable.BUSY),
  PAYER_SHARE(Count.DENIED_PAYER_SHARE, throttled("this payer has had its share of the network")),
  DOUBTED(
      Count.DENIED_DOUBTED,
      throttled(
          "too much from this connection or payer has come to nothing; try another validator")),
  UNTRIED(
      Count.DENIED_UNTRIED,
      throttled(
          "a flood is on, and this new program has had its share here; try another validator")),
  DEAR(
      Count.DENIED_DEAR,
      throttled(
          "large deployments and new programs have had their share here; try another validator"));

  final Count count;

  @SuppressWarnings("ImmutableEnumChecker") // It is a record of an enum and a string.
  final Unavailable answer;

  Denial(Count count, Unavailable answer) {
    this.count = count;
    this.answer = answer;
  }

  private static Unavailable busy(String message) {
    return new Unavailable(Reason.BUSY, message);
  }

  private static Unavailable throttled(String message) {
    return new Unavailable(Reason.THROTTLED, message);
  }
}
