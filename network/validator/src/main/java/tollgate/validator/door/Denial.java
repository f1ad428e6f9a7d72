package tollgate.validator.door;

import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tollgate.validator.answer.Unavailable;
import tollgate.validator.answer.Unavailable.Reason;
import tollgate.validator.metrics.Count;

/** Why a deployment that may be good gets no room here now. */
enum Denial {
  BACKLOG(Count.DENIED_BACKLOG, Reason.BUSY, "the network has a backlog; try again shortly"),
  RETRY(
      Count.DENIED_BACKLOG,
      Reason.BUSY,
      "the network is busy, and new deployments go first; try again shortly"),
  UNHEARD(
      Count.DENIED_LAGGING,
      Reason.BUSY,
      "this validator's blocks are staying out of the cuts; try another"),
  /** Not for want of room: a client stays away for a while, and is no retry at the next door. */
  LAGGING(
      Count.DENIED_LAGGING,
      Reason.BEHIND,
      "this validator is slower than the others now; try another"),
  CROWDED(
      Count.DENIED_CROWDED,
      Reason.BUSY,
      "the name that it calls is not published yet, and too many calls wait for theirs"),
  PAYER_QUEUED(
      Count.DENIED_BACKLOG,
      Reason.BUSY,
      "many deployments of its payer are final and wait for their turn; try again shortly"),
  WORK(
      Count.DENIED_WORK,
      Reason.BUSY,
      "it declares much work, and a second or more of that waits ahead of it; try again shortly"),
  LINE(
      Count.DENIED_WORK,
      Reason.BUSY,
      "too many calls are final and wait for the contract that it calls; try again later"),
  DISK(
      Count.DENIED_DISK,
      Reason.BUSY,
      "receipts come faster than this validator's disk can keep them; try another"),
  IDS(
      Count.DENIED_QUEUE_FULL,
      Reason.BUSY,
      "this validator has no memory for more ids until earlier windows close; try again later"),
  LONG_WINDOW(
      Count.DENIED_QUEUE_FULL,
      Reason.THROTTLED,
      "the ledger is too full to remember an id for over ten minutes; try again later, or sign with a shorter window"),
  QUEUE_FULL(Count.DENIED_QUEUE_FULL, Reason.BUSY, Unavailable.BUSY.message()),
  FAILING(
      Count.DENIED_FAILING,
      Reason.THROTTLED,
      "room is short, and goes first to connections whose deployments have been valid; try another validator"),
  NO_SPARE_ROOM(
      Count.DENIED_SHARE,
      Reason.THROTTLED,
      "room is short, and goes first to payers that have lately had less; try again shortly");

  private static final Map<String, Denial> BY_MESSAGE =
      Stream.of(values()).collect(Collectors.toMap(it -> it.answer.message(), it -> it));

  final Count count;

  @SuppressWarnings("ImmutableEnumChecker") // It is a record of an enum and a string.
  final Unavailable answer;

  Denial(Count count, Reason reason, String message) {
    this.count = count;
    this.answer = new Unavailable(reason, message);
  }

  static @Nullable Denial of(Unavailable answer) {
    return BY_MESSAGE.get(answer.message());
  }
}
