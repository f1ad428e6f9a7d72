package tollgate.machine;

import java.util.HashSet;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import tollgate.machine.edition.Gate;
import tollgate.machine.flow.Site;
import tollgate.machine.state.Channel;
import tollgate.machine.state.Continuation;
import tollgate.machine.state.Message;
import tollgate.machine.state.Port;
import tollgate.machine.state.Run;
import tollgate.machine.state.Task;
import tollgate.machine.value.Fault;

/**
 * Sees that an entry is still missing when the {@code else} that acts on that runs. A deadline has
 * passed before its {@code else} begins, and it passes even while another call has the entry in
 * hand, if that call is long or in another's queue.
 */
final class Absence {
  static final Gate IS_CHECKED = Gate.since(5);

  /** How long a receive then waits for an entry that is on its way, before it asks again. */
  static final long RETRY_MS = 1_000;

  private static final long LOAD_TICKS_MAX = 1 << 18;

  private final Continuation receive;
  private final CutContext cut;

  private Absence(Continuation receive, CutContext cut) {
    this.receive = receive;
    this.cut = cut;
  }

  /** Whether it is the {@code else} of a receive that {@linkplain Site#testsAbsence asks that}. */
  static boolean isActedOn(Task.Work work) {
    return work instanceof Task.Firing firing
        && firing.messages().isEmpty()
        && firing.continuation().site().testsAbsence();
  }

  /**
   * Whether the {@code else} of a receive that has found nothing is part of the same call. If the
   * receive were parked until the next cut, other calls would find the entries in its hand missing.
   */
  static boolean isAnsweredAtOnce(Continuation receive, CutContext cut) {
    return cut.has(IS_CHECKED)
        && receive.site().answersAtOnce()
        && receive.deadlineMs() <= cut.timeMs()
        && receive.ports().stream().allMatch(it -> it.open() == null && it.published() == null);
  }

  /** Whether it sends on a name and receives there, as code does that sends an empty entry. */
  static boolean isAskedBy(Activation activation) {
    Set<Port.Id> sentTo = new HashSet<>();
    for (Effect effect : activation.effects()) {
      if (effect instanceof Effect.Send send && isOfAnEarlierRun(send.port(), activation.run())) {
        sentTo.add(send.port().id());
      }
    }
    return activation.effects().stream()
        .anyMatch(
            effect ->
                effect instanceof Effect.Park park
                    && park.ports().stream().anyMatch(port -> sentTo.contains(port.id())));
  }

  private static boolean isOfAnEarlierRun(Port port, Run run) {
    return port.anchor() != null && port.anchor().run() != run.serial();
  }

  /** Whether it is such an {@code else}, and the entry may have come or be on its way. */
  static boolean isInDoubt(Task.Firing firing, Run run, CutContext cut) {
    if (!cut.has(IS_CHECKED) || !isActedOn(firing)) {
      return false;
    }
    if (cut.state().directory().retired(firing.continuation().author()) != null) {
      return true; // Its entries are being cleared, and so it will be.
    }
    Absence absence = new Absence(firing.continuation(), cut);
    cut.state().agenda().fileTasks();
    long endTicks = cut.meter().ticks() + Arrival.SEARCH_TICKS_MAX;
    // It was parked until its deadline's run began, or else its search has just ended.
    long since = Math.max(run.serial(), firing.continuation().serial());
    try {
      return cut.attempt(endTicks, LOAD_TICKS_MAX, () -> absence.hasEndedSince(since));
    } catch (Fault tooMuchHasCome) {
      return firing.continuation().site().asksForNow();
    }
  }

  /**
   * Whether it is an {@code else} that is not {@linkplain #isInDoubt in doubt} for any message, but
   * has passed a call that could lead to one. That call may have passed the entry on to a private
   * contract, or have the state that its holder waits for.
   */
  static boolean hasPassedACall(Task.Firing firing, CutContext cut) {
    return cut.has(IS_CHECKED)
        && firing.messages().isEmpty()
        && firing.continuation().site().testsEntry()
        && cut.state().agenda().midway().hasAnyFor(firing.continuation());
  }

  private boolean hasEndedSince(long serial) {
    int binds = receive.ports().size();
    return IntStream.range(0, binds).anyMatch(bind -> hasMatch(bind, serial))
        && IntStream.range(0, binds).allMatch(bind -> hasMatch(bind, 0));
  }

  private boolean hasMatch(int bind, long fromSerial) {
    Port port = receive.ports().get(bind);
    Predicate<Message> counts =
        it -> isInTime(bind, it) && Arrival.canTake(receive, bind, it, cut.meter());
    Channel channel = cut.state().space().channel(port);
    return cut.state().agenda().carries(port, counts)
        || channel.firstMessage(receive.key(bind), fromSerial, counts) != null;
  }

  /** A real deadline stays passed, but for the entries that other such deadlines add. */
  private boolean isInTime(int bind, Message message) {
    cut.meter().charge(1);
    Message.Sender sender = message.sender();
    return receive.site().asksForNow()
        || (sender.author() == receive.author().serial()
            && receive.site().isFilledByElseAt(bind, sender.at()));
  }
}
