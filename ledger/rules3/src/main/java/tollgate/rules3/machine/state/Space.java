package tollgate.rules3.machine.state;

import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The index of what waits: messages and continuations by port, timers and deadlines by time. */
public final class Space {
  private final Map<Port.Id, Channel> channels = new HashMap<>();
  private final Groups<Long, Channel> channelsByOwner = new Groups<>();
  private final Groups<Long, Term.Timer> timersByOwner = new Groups<>();
  private final Timetable timetable = new Timetable();

  /** Left open for now, since a program that takes its state is about to put it back. */
  private @Nullable Channel emptied;

  Space() {}

  public @Nullable Channel channel(Port.Id id) {
    Channel channel = channels.get(id);
    return channel == null || channel.isEmpty() ? null : channel;
  }

  /** All that waits on a deployment's names or is timed to arrive there, oldest first. */
  public Collection<Term> ownedBy(long author) {
    TreeMap<Long, Term> terms = new TreeMap<>();
    timersByOwner.of(author).forEach(timer -> terms.put(timer.serial(), timer));
    for (Channel channel : channelsByOwner.of(author)) {
      channel.forEach(term -> terms.put(term.serial(), term));
    }
    return terms.values();
  }

  public Timetable timetable() {
    return timetable;
  }

  void add(Message message) {
    open(message.port()).add(message);
  }

  void remove(Message message) {
    Channel channel = open(message.port());
    channel.remove(message);
    closeIfEmpty(channel);
  }

  void add(Continuation continuation) {
    for (int bind = 0; bind < continuation.ports().size(); bind++) {
      open(continuation.ports().get(bind)).add(continuation, bind);
    }
    if (continuation.hasDeadline()) {
      timetable.add(continuation);
    }
  }

  void remove(Continuation continuation) {
    for (int bind = 0; bind < continuation.ports().size(); bind++) {
      Channel channel = open(continuation.ports().get(bind));
      channel.remove(continuation, bind);
      closeIfEmpty(channel);
    }
    if (continuation.hasDeadline()) {
      timetable.remove(continuation);
    }
  }

  void add(Term.Timer timer) {
    timetable.add(timer);
    timersByOwner.add(timer.message().port().owner(), timer);
  }

  void remove(Term.Timer timer) {
    timetable.remove(timer);
    timersByOwner.remove(timer.message().port().owner(), timer);
  }

  private Channel open(Port port) {
    Channel channel = channels.get(port.id());
    if (channel == null) {
      channel = new Channel(port);
      channels.put(port.id(), channel);
      channelsByOwner.add(port.owner(), channel);
    }
    return channel;
  }

  private void closeIfEmpty(Channel channel) {
    if (channel.isEmpty() && !channel.equals(emptied)) {
      closeEmptied();
      emptied = channel;
    }
    // An open name's shape must end with its last term.
    if (channel.port().open() != null) {
      closeEmptied();
    }
  }

  void closeEmptied() {
    if (emptied != null && emptied.isEmpty()) {
      channels.remove(emptied.port().id());
      channelsByOwner.remove(emptied.port().owner(), emptied);
    }
    emptied = null;
  }
}
