package tollgate.machine.state;

import java.util.Arrays;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tollgate.machine.state.TableKey.Part;
import tollgate.machine.value.Name;
import tollgate.machine.value.Value;

/**
 * What waits on one port, oldest first. It is a view of a range of a table, and holds nothing.
 *
 * <p>Messages, and binds that ask for one value there, are also filed by a key of their first
 * field. So claiming one of a million loads by its id passes over none of the others. Keys may
 * collide, which only costs failed matches, and those are capped.
 */
public final class Channel {
  /** The key of a bind that may match any first field, and of a first field that has no key. */
  public static final long NO_KEY = 0;

  private static final int KEYED_BYTES_MAX = 256;
  private static final int ARITY_BITS = 5;

  /** Every message is filed under no key, and again under its own if it has one. */
  private static final int MESSAGES = 0;

  private static final int WAITING = 1;

  private final Terms terms;
  private final Table table;
  private final long run;
  private final long line;

  /** A fresh name's channels are in its owner's table. Any other name has a table of its own. */
  Channel(Terms terms, Table table, long run, long index, int arity) {
    this.terms = terms;
    this.table = table;
    this.run = run;
    this.line = (index << ARITY_BITS | arity) << 1;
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

  /** The port as one of those who wait here made it. */
  public Port port(Port.Id id) {
    Table.Entry any = hasMessages() ? anyOn(MESSAGES) : anyOn(WAITING);
    return termOf(Objects.requireNonNull(any, "nothing waits here")).ports().stream()
        .filter(port -> port.id().equals(id))
        .findFirst()
        .orElseThrow();
  }

  /** The oldest message from a serial on that passes a test, of those that fit a bind's key. */
  public @Nullable Message firstMessage(long key, long fromSerial, Predicate<Message> test) {
    for (Table.Entry next = first(MESSAGES, key, fromSerial); next != null; next = after(next)) {
      Message message = (Message) termOf(next);
      if (test.test(message)) {
        return message;
      }
    }
    return null;
  }

  /** The oldest continuation from a serial on that passes a test, of those that fit a key. */
  public @Nullable Continuation firstWaiting(
      long key, long fromSerial, Predicate<Continuation> test) {
    Table.Entry any = first(WAITING, NO_KEY, fromSerial);
    Table.Entry same = key == NO_KEY ? null : first(WAITING, key, fromSerial);
    while (true) {
      boolean sameIsOlder = any == null || (same != null && same.key().d() < any.key().d());
      Table.Entry oldest = sameIsOlder ? same : any;
      if (oldest == null) {
        return null;
      }
      Continuation continuation = (Continuation) termOf(oldest);
      if (test.test(continuation)) {
        return continuation;
      }
      same = sameIsOlder ? after(oldest) : same;
      any = sameIsOlder ? any : after(oldest);
    }
  }

  public boolean holds(Message message) {
    return table.get(keyAt(MESSAGES, NO_KEY, message.serial())) != null;
  }

  public boolean hasMessages() {
    return anyOn(MESSAGES) != null;
  }

  public boolean isEmpty() {
    return !hasMessages() && anyOn(WAITING) == null;
  }

  void file(Message message, boolean isAdded) {
    long home = Terms.homeOf(message);
    table.file(keyAt(MESSAGES, NO_KEY, message.serial()), home, isAdded);
    long key = message.key();
    if (key != NO_KEY) {
      table.file(keyAt(MESSAGES, key, message.serial()), home, isAdded);
    }
  }

  void file(Continuation parked, int bind, boolean isAdded) {
    table.file(keyAt(WAITING, parked.key(bind), parked.serial()), Terms.homeOf(parked), isAdded);
  }

  private Table.@Nullable Entry anyOn(int side) {
    return table.first(keyAt(side, Long.MIN_VALUE, 0), 2);
  }

  private Table.@Nullable Entry first(int side, long key, long fromSerial) {
    return table.first(keyAt(side, key, fromSerial), 3);
  }

  private Table.@Nullable Entry after(Table.Entry entry) {
    return table.first(entry.key().next(), 3);
  }

  private TableKey keyAt(int side, long key, long serial) {
    return Part.CHANNEL.at(run, line | side, key, serial);
  }

  private Term termOf(Table.Entry entry) {
    return terms.find(entry.number(), entry.key().d());
  }
}
