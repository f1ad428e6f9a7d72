package tollgate.machine.state;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The index of what waits: messages and continuations by port, timers and deadlines by time. */
public final class Space {
  private final Map<Port.Id, Channel> channels = new HashMap<>();
  private final Groups<Long, Channel> channelsByOwner = new Groups<>();
  private final Groups<Long, Term.Timer> timersByOwner = new Groups<>();
  private final TreeMap<Place, Term> byTime = new TreeMap<>();

  Space() {}

  public @Nullable Channel channel(Port.Id id) {
    return channels.get(id);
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

  /** The earliest timers, and continuations with deadlines, whose time has come. */
  public List<Term> due(long timeMs, int countMax) {
    List<Term> due = new ArrayList<>();
    for (Map.Entry<Place, Term> next : byTime.entrySet()) {
      if (next.getKey().key() > timeMs || due.size() == countMax) {
        break;
      }
      due.add(next.getValue());
    }
    return due;
  }

  /** Whether a term that {@link #due} gave is still waiting. */
  public boolean isWaiting(Term timed) {
    return byTime.containsKey(placeInTime(timed));
  }

  public OptionalLong nextDueMs() {
    return byTime.isEmpty() ? OptionalLong.empty() : OptionalLong.of(byTime.firstKey().key());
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
      byTime.put(placeInTime(continuation), continuation);
    }
  }

  void remove(Continuation continuation) {
    for (int bind = 0; bind < continuation.ports().size(); bind++) {
      Channel channel = open(continuation.ports().get(bind));
      channel.remove(continuation, bind);
      closeIfEmpty(channel);
    }
    if (continuation.hasDeadline()) {
      byTime.remove(placeInTime(continuation));
    }
  }

  void add(Term.Timer timer) {
    byTime.put(placeInTime(timer), timer);
    timersByOwner.add(timer.message().port().owner(), timer);
  }

  void remove(Term.Timer timer) {
    byTime.remove(placeInTime(timer));
    timersByOwner.remove(timer.message().port().owner(), timer);
  }

  private static Place placeInTime(Term term) {
    long timeMs =
        term instanceof Term.Timer timer ? timer.dueMs() : ((Continuation) term).deadlineMs();
    return new Place(timeMs, term.serial());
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
    if (channel.isEmpty()) {
      channels.remove(channel.port().id());
      channelsByOwner.remove(channel.port().owner(), channel);
    }
  }
}
