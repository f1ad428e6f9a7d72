package tollgate.machine;

import java.util.stream.IntStream;
import tollgate.machine.edition.Gate;
import tollgate.machine.state.Continuation;
import tollgate.machine.state.Message;
import tollgate.machine.state.Term;
import tollgate.machine.value.Fault;
import tollgate.machine.value.Name;

/**
 * Names a dropped term in the receipt of the deployment that left it, if someone loses by that: a
 * payment that is never made, or a call that never takes effect. The rest is a program's own
 * litter.
 */
final class Losses {
  /** Rules 4 named only what held tokens, and nothing that a retirement dropped. */
  private static final Gate NAMES_EVERY_LOSS = Gate.since(5);

  enum Cause {
    /** Its run ended, and no one else had seen its name. */
    LEFT_OVER,
    OUT_OF_REACH,
    LOST_STATE,
    RETIRED
  }

  private Losses() {}

  static void report(Term term, Cause cause, CutContext cut) {
    boolean isOfCollector = cause == Cause.OUT_OF_REACH || cause == Cause.LOST_STATE;
    boolean namesAll = cut.has(NAMES_EVERY_LOSS);
    if (term instanceof Message message && isPayment(message) && (isOfCollector || namesAll)) {
      Fault why = why(cause, "nothing can receive on this name any more");
      cut.books().bounced(message, why, message.sender().program(), message.sender().at());
    }
    if (term instanceof Continuation parked
        && ((isOfCollector && parked.values().tokens() > 0)
            || (namesAll
                && !parked.receive().persistent()
                && (cause == Cause.LOST_STATE || isCallThatWaitsForState(parked))))) {
      cut.books().dropped(parked, why(cause, "nothing can send what this waits for any more"));
    }
  }

  private static boolean isPayment(Message message) {
    return message.values().tokens() > 0 && message.port().owner() != message.sender().author();
  }

  private static boolean isCallThatWaitsForState(Continuation parked) {
    return !parked.hasDeadline()
        && !parked.cause().equals(parked.author().id())
        && IntStream.range(0, parked.ports().size()).anyMatch(bind -> isOnState(parked, bind));
  }

  /** A name that is only ever a channel, and that the program made as it began. */
  private static boolean isOnState(Continuation parked, int bind) {
    Name name = parked.ports().get(bind).anchor();
    return parked.site().lockOf(bind) != null
        && name != null
        && name.run() == parked.author().serial();
  }

  private static Fault why(Cause cause, String ifUnreachable) {
    String detail =
        cause == Cause.RETIRED ? "the program retired while this waited" : ifUnreachable;
    return new Fault(Fault.Reason.NO_CONTRACT, detail);
  }
}
