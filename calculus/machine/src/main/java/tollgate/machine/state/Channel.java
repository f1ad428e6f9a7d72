package tollgate.machine.state;

import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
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
  private final TreeMap<Long, Message> messages = new TreeMap<>();
  private final TreeMap<Place, Continuation> waiting = new TreeMap<>();

  /** Built when a bind first asks by key, which on most channels none does. */
  private @Nullable TreeMap<Place, Message> messagesByKey;

  Channel(Port port) {
    this.port = port;
  }

  /** A number that equal values share, and that is the same on every JVM. */
  static long keyOf(Value value) {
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

  /** The oldest message from a serial on that a bind with this key could match. */
  public @Nullable Message nextMessage(long key, long fromSerial) {
    if (key == NO_KEY) {
      Map.Entry<Long, Message> next = messages.ceilingEntry(fromSerial);
      return next == null ? null : next.getValue();
    }
    if (messagesByKey == null) {
      messagesByKey = new TreeMap<>();
      for (Message message : messages.values()) {
        messagesByKey.put(new Place(message.key(), message.serial()), message);
      }
    }
    return next(messagesByKey, key, fromSerial);
  }

  /** The oldest continuation from a serial on that could match a message with this key. */
  public @Nullable Continuation nextWaiting(long key, long fromSerial) {
    Continuation any = next(waiting, NO_KEY, fromSerial);
    Continuation keyed = key == NO_KEY ? null : next(waiting, key, fromSerial);
    return any == null || (keyed != null && keyed.serial() < any.serial()) ? keyed : any;
  }

  public boolean holds(Message message) {
    return messages.containsKey(message.serial());
  }

  void add(Message message) {
    messages.put(message.serial(), message);
    if (messagesByKey != null) {
      messagesByKey.put(new Place(message.key(), message.serial()), message);
    }
  }

  void remove(Message message) {
    messages.remove(message.serial());
    if (messagesByKey != null) {
      messagesByKey.remove(new Place(message.key(), message.serial()));
    }
  }

  void add(Continuation continuation, int bind) {
    waiting.put(new Place(continuation.key(bind), continuation.serial()), continuation);
  }

  void remove(Continuation continuation, int bind) {
    waiting.remove(new Place(continuation.key(bind), continuation.serial()));
  }

  boolean isEmpty() {
    return messages.isEmpty() && waiting.isEmpty();
  }

  void forEach(Consumer<Term> action) {
    messages.values().forEach(action);
    waiting.values().forEach(action);
  }

  private static <T> @Nullable T next(TreeMap<Place, T> filed, long key, long fromSerial) {
    Map.Entry<Place, T> next = filed.ceilingEntry(new Place(key, fromSerial));
    return next == null || next.getKey().key() != key ? null : next.getValue();
  }
}
