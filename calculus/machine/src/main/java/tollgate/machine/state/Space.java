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
  /** What waits on the names of one deployment. */
  private record Estate(Map<Port.Id, Channel> channels, Map<Long, Term.Timer> timers) {
    Estate() {
      this(new HashMap<>(4), new HashMap<>(2));
    }
  }

  private final Map<Long, Estate> estates = new HashMap<>();
  private final TreeMap<Place, Term> byTime = new TreeMap<>();

  Space() {}

  public @Nullable Channel channel(Port port) {
    Estate estate = estates.get(port.owner());
    return estate == null ? null : estate.channels().get(port.id());
  }

  /** All that waits on a deployment's names or is timed to arrive there, oldest first. */
  public Collection<Term> ownedBy(long author) {
    TreeMap<Long, Term> terms = new TreeMap<>();
    Estate estate = estates.get(author);
    if (estate != null) {
      terms.putAll(estate.timers());
      for (Channel channel : estate.channels().values()) {
        channel.forEach(term -> terms.put(term.serial(), term));
      }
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
    estateOf(timer.message().port()).timers().put(timer.serial(), timer);
  }

  void remove(Term.Timer timer) {
    byTime.remove(placeInTime(timer));
    Port port = timer.message().port();
    Estate estate = estateOf(port);
    estate.timers().remove(timer.serial());
    forgetIfEmpty(port, estate);
  }

  private static Place placeInTime(Term term) {
    long timeMs =
        term instanceof Term.Timer timer ? timer.dueMs() : ((Continuation) term).deadlineMs();
    return new Place(timeMs, term.serial());
  }

  private Estate estateOf(Port port) {
    return estates.computeIfAbsent(port.owner(), _ -> new Estate());
  }

  private Channel open(Port port) {
    return estateOf(port).channels().computeIfAbsent(port.id(), _ -> new Channel(port));
  }

  private void closeIfEmpty(Channel channel) {
    if (channel.isEmpty()) {
      Estate estate = estateOf(channel.port());
      estate.channels().remove(channel.port().id());
      forgetIfEmpty(channel.port(), estate);
    }
  }

  private void forgetIfEmpty(Port port, Estate estate) {
    if (estate.channels().isEmpty() && estate.timers().isEmpty()) {
      estates.remove(port.owner());
    }
  }
}
