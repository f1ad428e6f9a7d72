package tollgate.machine.state;

import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The index of what waits: messages and continuations by port, timers and deadlines by time. */
public final class Space {
  private final Map<Port.Id, Channel> channels = new HashMap<>();

  /** What each retirement would drop, by serial. */
  private final SerialMap<NavigableMap<Long, Term>> byOwner = new SerialMap<>();

  /** By author, the receives that may retire it. */
  private final Groups<Long, Continuation> exits = new Groups<>();

  private final Timetable timetable = new Timetable();

  /** Left open for now, since a program that takes its state is about to put it back. */
  private @Nullable Channel emptied;

  Space() {}

  public @Nullable Channel channel(Port.Id id) {
    Channel channel = channels.get(id);
    return channel == null || channel.isEmpty() ? null : channel;
  }

  /** The oldest of a deployment's receives, and of all that waits or is timed on its names. */
  public @Nullable Term firstOwnedBy(long author) {
    NavigableMap<Long, Term> owned = byOwner.get(author);
    return owned == null ? null : owned.firstEntry().getValue();
  }

  /** The oldest of those from a serial on. */
  public @Nullable Term firstOwnedBy(long author, long fromSerial) {
    NavigableMap<Long, Term> owned = byOwner.get(author);
    Map.Entry<Long, Term> first = owned == null ? null : owned.ceilingEntry(fromSerial);
    return first == null ? null : first.getValue();
  }

  /** Whether a deployment has a receive waiting that may retire it. */
  public boolean hasExit(long author) {
    return !exits.of(author).isEmpty();
  }

  public Timetable timetable() {
    return timetable;
  }

  void add(Message message) {
    open(message.port()).add(message);
    own(message);
  }

  void remove(Message message) {
    Channel channel = open(message.port());
    channel.remove(message);
    disown(message);
    closeIfEmpty(channel);
  }

  void add(Continuation continuation) {
    own(continuation);
    own(continuation.author().serial(), continuation);
    if (continuation.site().mayRetire()) {
      exits.add(continuation.author().serial(), continuation);
    }
    for (int bind = 0; bind < continuation.ports().size(); bind++) {
      open(continuation.ports().get(bind)).add(continuation, bind);
    }
    if (continuation.hasDeadline()) {
      timetable.add(continuation);
    }
  }

  void remove(Continuation continuation) {
    disown(continuation);
    disown(continuation.author().serial(), continuation);
    exits.remove(continuation.author().serial(), continuation);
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
    own(timer);
  }

  void remove(Term.Timer timer) {
    timetable.remove(timer);
    disown(timer);
  }

  private void own(Term term) {
    for (Port port : term.ports()) {
      if (port.owner() != Port.NO_OWNER) {
        own(port.owner(), term);
      }
    }
  }

  private void own(long owner, Term term) {
    byOwner.getOrAdd(owner, TreeMap::new).put(term.serial(), term);
  }

  private void disown(Term term) {
    for (Port port : term.ports()) {
      disown(port.owner(), term);
    }
  }

  private void disown(long owner, Term term) {
    NavigableMap<Long, Term> owned = byOwner.get(owner);
    if (owned != null && owned.remove(term.serial()) != null && owned.isEmpty()) {
      byOwner.remove(owner);
    }
  }

  private Channel open(Port port) {
    Channel channel = channels.get(port.id());
    if (channel == null) {
      channel = new Channel(port);
      channels.put(port.id(), channel);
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
    }
    emptied = null;
  }
}
