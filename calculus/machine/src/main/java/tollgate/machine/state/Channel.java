package tollgate.machine.state;

import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tollgate.machine.value.Name;
import tollgate.machine.value.Value;

/**
 * What waits on one port, oldest first.
 *
 * <p>Messages, and binds that ask for one value there, are also filed by a key of their first
 * field. So claiming one of ten thousand loads by its id passes over none of the others. Keys may
 * collide, which only costs failed matches, and those are capped.
 */
public final class Channel {
  /** The key of a bind that may match any first field, and of a first field that has no key. */
  public static final long NO_KEY = 0;

  private static final int KEYED_BYTES_MAX = 256;

  private final Port port;
  private final Line<Message> messages = new Line<>();
  private final Line<Continuation> unkeyedWaiting = new Line<>();

  /** Absent while no bind waits by key. */
  private @Nullable NavigableMap<Place, Continuation> keyedWaiting;

  /** Built when a bind first asks by key, which on most channels none does. */
  private @Nullable NavigableMap<Place, Message> messagesByKey;

  Channel(Port port) {
    this.port = port;
  }

  /** A number that equal values share, and that is the same on every JVM. */
  public static long keyOf(Value value) {
    if (value.bytes() > KEYED_BYTES_MAX) {
      return NO_KEY;
    }
    return switch (value) {
      case Value.Int number -> number.value() << 1 | 1;
      case Value.Text text -> (long) text.value().hashCode() << 1 | 1;
      case Value.Blob blob -> (long) Arrays.hashCode(blob.array()) << 1 | 1;
      case Name name -> (name.run() << Integer.SIZE ^ name.index()) << 1 | 1;
      default -> NO_KEY;
    };
  }

  /** The port as its first user made it. */
  public Port port() {
    return port;
  }

  /** The oldest message from a serial on that passes a test, of those that fit a bind's key. */
  public @Nullable Message firstMessage(long key, long fromSerial, Predicate<Message> test) {
    Iterator<Message> candidates =
        key == NO_KEY ? messages.from(fromSerial) : filedUnder(key, fromSerial, messagesByKey());
    for (Message next = next(candidates); next != null; next = next(candidates)) {
      if (test.test(next)) {
        return next;
      }
    }
    return null;
  }

  /** The oldest continuation from a serial on that passes a test, of those that fit a key. */
  public @Nullable Continuation firstWaiting(
      long key, long fromSerial, Predicate<Continuation> test) {
    if (!hasWaiting()) {
      return null;
    }
    Iterator<Continuation> unkeyed = unkeyedWaiting.from(fromSerial);
    Iterator<Continuation> keyed = filedUnder(key, fromSerial, keyedWaiting);
    Continuation any = next(unkeyed);
    Continuation same = next(keyed);
    while (true) {
      boolean sameIsOlder = any == null || (same != null && same.serial() < any.serial());
      Continuation oldest = sameIsOlder ? same : any;
      if (oldest == null || test.test(oldest)) {
        return oldest;
      }
      same = sameIsOlder ? next(keyed) : same;
      any = sameIsOlder ? any : next(unkeyed);
    }
  }

  public boolean holds(Message message) {
    return messages.holds(message);
  }

  void add(Message message) {
    messages.add(message);
    if (messagesByKey != null) {
      messagesByKey.put(new Place(message.key(), message.serial()), message);
    }
  }

  void remove(Message message) {
    messages.remove(message);
    if (messagesByKey != null) {
      messagesByKey.remove(new Place(message.key(), message.serial()));
    }
  }

  void add(Continuation continuation, int bind) {
    long key = continuation.key(bind);
    if (key == NO_KEY) {
      unkeyedWaiting.add(continuation);
    } else {
      keyedWaiting = keyedWaiting == null ? new TreeMap<>() : keyedWaiting;
      keyedWaiting.put(new Place(key, continuation.serial()), continuation);
    }
  }

  void remove(Continuation continuation, int bind) {
    long key = continuation.key(bind);
    if (key == NO_KEY) {
      unkeyedWaiting.remove(continuation);
    } else if (keyedWaiting != null) {
      keyedWaiting.remove(new Place(key, continuation.serial()));
      keyedWaiting = keyedWaiting.isEmpty() ? null : keyedWaiting;
    }
  }

  public boolean hasMessages() {
    return !messages.isEmpty();
  }

  public boolean hasWaiting() {
    return !unkeyedWaiting.isEmpty() || keyedWaiting != null;
  }

  boolean isEmpty() {
    return !hasMessages() && !hasWaiting();
  }

  private NavigableMap<Place, Message> messagesByKey() {
    if (messagesByKey == null) {
      messagesByKey = new TreeMap<>();
      for (Iterator<Message> all = messages.from(0); all.hasNext(); ) {
        Message message = all.next();
        messagesByKey.put(new Place(message.key(), message.serial()), message);
      }
    }
    return messagesByKey;
  }

  private static <T> Iterator<T> filedUnder(
      long key, long fromSerial, @Nullable NavigableMap<Place, T> filed) {
    if (filed == null || filed.isEmpty()) {
      return Collections.emptyIterator();
    }
    Place end = new Place(key, Long.MAX_VALUE);
    return filed.subMap(new Place(key, fromSerial), end).values().iterator();
  }

  private static <T> @Nullable T next(Iterator<T> items) {
    return items.hasNext() ? items.next() : null;
  }
}
