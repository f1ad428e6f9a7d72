package tollgate.machine;

import java.util.HashSet;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import tollgate.machine.edition.Gate;
import tollgate.machine.flow.Site;
import tollgate.machine.state.Cargo;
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

  enum Finding {
    NO_DOUBT,
    /** The receive waits again, with no new search. */
    MAY_COME,
    MAY_HAVE_COME
  }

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

  /** What has become of the entry that a firing would act on the absence of, if it is such. */
  static Finding check(Task.Firing firing, Run run, CutContext cut) {
    if (!cut.has(IS_CHECKED) || !isActedOn(firing)) {
      return Finding.NO_DOUBT;
    }
    Continuation receive = firing.continuation();
    if (cut.state().directory().retired(receive.author()) != null) {
      return Finding.MAY_HAVE_COME; // Its entries are being cleared, and so it will be.
    }
    Absence absence = new Absence(receive, cut);
    cut.state().agenda().fileTasks();
    long endTicks = cut.meter().ticks() + Arrival.SEARCH_TICKS_MAX;
    Finding finding;
    try {
      // It was parked until its deadline's run began.
      finding = cut.attempt(endTicks, LOAD_TICKS_MAX, () -> absence.findSince(run.serial()));
    } catch (Fault tooMuchHasCome) {
      return receive.site().asksForNow() ? Finding.MAY_HAVE_COME : Finding.NO_DOUBT;
    }
    // A passed call may have handed the entry on, or have the state that its holder waits for.
    return finding == Finding.NO_DOUBT
            && receive.site().asksForNow()
            && cut.state().agenda().midway().hasAnyFor(receive)
        ? Finding.MAY_COME
        : finding;
  }

  private Finding findSince(long serial) {
    int binds = receive.ports().size();
    if (IntStream.range(0, binds).noneMatch(bind -> mayMatch(bind, serial))
        || !IntStream.range(0, binds).allMatch(bind -> mayMatch(bind, 0))) {
      return Finding.NO_DOUBT;
    }
    return IntStream.range(0, binds).anyMatch(bind -> hasCome(bind, serial))
        ? Finding.MAY_HAVE_COME
        : Finding.MAY_COME;
  }

  private boolean mayMatch(int bind, long fromSerial) {
    Port port = receive.ports().get(bind);
    // What a call owes may be any entry, so it must not keep a real deadline open.
    Predicate<Cargo> mayBring =
        it -> (receive.site().asksForNow() && it.owes(port)) || it.has(port, countsFor(bind));
    return cut.state().agenda().carries(port, mayBring)
        || channelOf(bind).firstMessage(receive.key(bind), fromSerial, countsFor(bind)) != null;
  }

  /** A message that a join had parked is still on its way, but only to older receives. */
  private boolean hasCome(int bind, long fromSerial) {
    Port port = receive.ports().get(bind);
    Channel channel = channelOf(bind);
    return channel.firstMessage(receive.key(bind), fromSerial, countsFor(bind)) != null
        || cut.state().agenda().carries(port, it -> it.has(port, channel::holds));
  }

  private Channel channelOf(int bind) {
    return cut.state().space().channel(receive.ports().get(bind));
  }

  private Predicate<Message> countsFor(int bind) {
    return it -> isInTime(bind, it) && Arrival.canTake(receive, bind, it, cut.meter());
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
