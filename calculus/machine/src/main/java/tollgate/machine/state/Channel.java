package tollgate.machine.state;

import java.util.Arrays;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.kernel.Shape;
import tollgate.machine.edition.Edition;
import tollgate.machine.edition.Gate;
import tollgate.machine.state.TableKey.Part;
import tollgate.machine.value.Keyed;
import tollgate.machine.value.Name;
import tollgate.machine.value.Value;

/**
 * What waits on one port, oldest first. It is a view of a range of a table, and holds nothing.
 *
 * <p>Messages, and binds that ask for one value there, are also filed by a key of their first
 * field. So claiming one of a million loads by its id passes over none of the others. A key is a
 * hash that no caller can make collide with another's. What rules 4 filed stays under their key.
 */
public final class Channel {
  /** The first field of a message, or the one value that a bind can match there. */
  public record Key(@Nullable Value first) {}

  /** The key of a bind that may match any first field, and of a message with no fields. */
  public static final Key NO_KEY = new Key(null);

  private static final Gate HASHES_KEYS = Gate.since(5);

  /** The number of a first field that has no key. */
  private static final long UNKEYED = 0;

  /** That of a bind which asks for one such field. No message with a key can match it. */
  private static final long ASKS_UNKEYED = 4;

  private static final int KEYED_BYTES_MAX = 256;
  private static final int ARITY_BITS = 5;

  /** Every message is filed under no key, and again under its own if it has one. */
  private static final int MESSAGES = 0;

  private static final int WAITING = 1;

  private final Edition edition;
  private final Terms terms;
  private final Table table;
  private final long run;
  private final long line;

  /** A fresh name's channels are in its owner's table. Any other name has a table of its own. */
  Channel(Edition edition, Terms terms, Table table, long run, long index, int arity) {
    this.edition = edition;
    this.terms = terms;
    this.table = table;
    this.run = run;
    this.line = (index << ARITY_BITS | arity) << 1;
  }

  /** The numbers that equal values may be filed under, the oldest rules' first. */
  private long[] numbersOf(Key key) {
    Value value = key.first();
    long old = value == null ? UNKEYED : quickNumber(value);
    return value == null || old == UNKEYED || !edition.has(HASHES_KEYS)
        ? new long[] {old}
        : new long[] {old, number(value)};
  }

  /** The same for a bind. */
  private long[] waitingNumbersOf(Key key) {
    long[] numbers = numbersOf(key);
    return numbers[0] == UNKEYED && key.first() != null && edition.has(HASHES_KEYS)
        ? new long[] {UNKEYED, ASKS_UNKEYED}
        : numbers;
  }

  /** Equal values have the same, and anyone can find others that do. */
  static long quickNumber(Value value) {
    return value.bytes() > KEYED_BYTES_MAX ? UNKEYED : numberInRules4(value);
  }

  /** It is odd. */
  private static long numberInRules4(Value value) {
    return switch (value) {
      case Value.Int number -> number.value() << 1 | 1;
      case Value.Text text -> (long) text.value().hashCode() << 1 | 1;
      case Value.Blob blob -> (long) Arrays.hashCode(blob.array()) << 1 | 1;
      case Name name -> (name.run() << Integer.SIZE ^ name.index()) << 1 | 1;
      default -> UNKEYED;
    };
  }

  /** It is even. An Int that fits keeps its order, so that a row of ids shares its pages. */
  private static long number(Value value) {
    if (value instanceof Value.Int(long number) && number << 2 >> 2 == number) {
      return number << 2 | 2;
    }
    if (value instanceof Keyed known) {
      if (known.keyNumber() == 0) {
        known.rememberKeyNumber(hashedNumber(value));
      }
      return known.keyNumber();
    }
    return hashedNumber(value);
  }

  private static long hashedNumber(Value value) {
    Encoder out = new Encoder(48).tag(value.kind());
    switch (value) {
      case Value.Int number -> out.fixed64(number.value());
      case Value.Text text -> out.text(text.value());
      case Value.Blob blob -> out.bytes(blob.array());
      case Name name -> out.nat(name.run()).nat(name.index());
      default -> throw new IllegalArgumentException("no key: " + value.kind());
    }
    return out.digest().w0() << 2;
  }

  /** The port as one of those who wait here made it. */
  public Port port(Port.Id id) {
    return anyTerm().portOf(id);
  }

  /** That port's shape. It counts the same loads, but decodes next to nothing. */
  public Shape shape(Port.Id id) {
    return anyTerm().shapeOn(id);
  }

  /** The serial of the oldest message from one on that fits a key. It loads no message. */
  public OptionalLong firstSerial(Key key, long fromSerial) {
    return Arrays.stream(numbersOf(key))
        .mapToObj(number -> first(MESSAGES, number, fromSerial))
        .filter(Objects::nonNull)
        .mapToLong(first -> first.key().d())
        .min();
  }

  public Message.@Nullable Sender oldestSender() {
    Table.Entry oldest = first(MESSAGES, UNKEYED, 0);
    return oldest == null ? null : storedOf(oldest).sender();
  }

  /** The oldest message from a serial on that passes a test, of those that fit a bind's key. */
  public @Nullable Message firstMessage(Key key, long fromSerial, Predicate<Message> test) {
    return oldest(Message.class, MESSAGES, numbersOf(key), fromSerial, test);
  }

  /** The oldest continuation from a serial on that passes a test, of those that fit a key. */
  public @Nullable Continuation firstWaiting(
      Key key, long fromSerial, Predicate<Continuation> test) {
    long[] own = waitingNumbersOf(key);
    long[] numbers = new long[own[0] == UNKEYED ? own.length : 1 + own.length];
    System.arraycopy(own, 0, numbers, numbers.length - own.length, own.length);
    return oldest(Continuation.class, WAITING, numbers, fromSerial, test);
  }

  /** Goes through the terms under several numbers together, in the order of their serials. */
  private <T extends Term> @Nullable T oldest(
      Class<T> kind, int side, long[] numbers, long fromSerial, Predicate<T> test) {
    Table.@Nullable Entry[] next = new Table.Entry[numbers.length];
    for (int i = 0; i < next.length; i++) {
      next[i] = first(side, numbers[i], fromSerial);
    }
    while (true) {
      Table.Entry oldest = null;
      int from = 0;
      for (int i = 0; i < next.length; i++) {
        Table.Entry entry = next[i];
        if (entry != null && (oldest == null || entry.key().d() < oldest.key().d())) {
          oldest = entry;
          from = i;
        }
      }
      if (oldest == null) {
        return null;
      }
      T term = kind.cast(termOf(oldest));
      if (test.test(term)) {
        return term;
      }
      next[from] = after(oldest);
    }
  }

  /** Whether any continuation here passes a test, whatever its key. */
  public boolean anyWaiting(Predicate<Continuation> test) {
    Table.Entry entry = anyOn(WAITING);
    while (entry != null && !test.test((Continuation) termOf(entry))) {
      entry = table.first(entry.key().next(), 2);
    }
    return entry != null;
  }

  public boolean holds(Message message) {
    return table.get(keyAt(MESSAGES, UNKEYED, message.serial())) != null;
  }

  public boolean hasMessages() {
    return anyOn(MESSAGES) != null;
  }

  /** The first term that is filed from here on under the same name, if that is a receive. */
  @Nullable Continuation firstIfWaiting() {
    Table.Entry first = table.first(keyAt(MESSAGES, Long.MIN_VALUE, 0), 1);
    boolean isOfName = first != null && (first.key().b() ^ line) >> (ARITY_BITS + 1) == 0;
    return first != null && isOfName && (first.key().b() & 1) == WAITING
        ? (Continuation) termOf(first)
        : null;
  }

  public boolean isEmpty() {
    return !hasMessages() && anyOn(WAITING) == null;
  }

  /** The key of an open name's shape, unless only older rules have filed terms here. */
  @Nullable Hash shapeKey() {
    Table.Entry entry = shapeEntry();
    return entry == null
        ? null
        : new Hash(entry.key().b(), entry.key().c(), entry.key().d(), entry.number());
  }

  /** Keeps that key for as long as anything waits here. Call it after filing a term. */
  void fileShape(Supplier<Hash> shapeKey, boolean isAdded) {
    Table.Entry entry = shapeEntry();
    if (isAdded && entry == null) {
      Hash key = shapeKey.get();
      table.put(Part.KEPT.at(line, key.w0(), key.w1(), key.w2()), key.w3());
    } else if (!isAdded && entry != null && isEmpty()) {
      table.remove(entry.key());
    }
  }

  private Table.@Nullable Entry shapeEntry() {
    return table.first(Part.KEPT.at(line, Long.MIN_VALUE), 1);
  }

  void file(Message message, boolean isAdded) {
    table.file(keyAt(MESSAGES, UNKEYED, message.serial()), Terms.homeOf(message), isAdded);
    long[] numbers = numbersOf(message.key());
    if (numbers[0] != UNKEYED) {
      file(message, MESSAGES, numbers, isAdded);
    }
  }

  void file(Continuation parked, int bind, boolean isAdded) {
    file(parked, WAITING, waitingNumbersOf(parked.key(bind)), isAdded);
  }

  /** A term is added under the newest number, and may have been added under any. */
  private void file(Term term, int side, long[] numbers, boolean isAdded) {
    for (int i = isAdded ? numbers.length - 1 : 0; i < numbers.length; i++) {
      table.file(keyAt(side, numbers[i], term.serial()), Terms.homeOf(term), isAdded);
    }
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
    return storedOf(entry).term();
  }

  private Stored anyTerm() {
    Table.Entry any = hasMessages() ? anyOn(MESSAGES) : anyOn(WAITING);
    return storedOf(Objects.requireNonNull(any, "nothing waits here"));
  }

  private Stored storedOf(Table.Entry entry) {
    return terms.stored(entry.number(), entry.key().d());
  }
}
