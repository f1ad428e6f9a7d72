package tollgate.machine.state;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.kernel.ChannelType;
import tollgate.machine.state.Records.Family;
import tollgate.machine.value.Author;
import tollgate.machine.value.Code;
import tollgate.machine.value.Rope;
import tollgate.machine.value.Shared;
import tollgate.machine.value.Stack;

/**
 * The records that pages refer to: programs, deployments, the shapes of open names and the nodes of
 * long stacks. Each is kept while some record refers to it. How many do is a record of its own, but
 * only if they are more than one.
 */
final class SharedRecords {
  /** A record whose holders have changed since the last commit. */
  private static final class Count {
    /** Unknown until it matters. */
    long before = -1;

    long change;
    boolean isReleased;
  }

  private final Records records;
  private final Programs programs;
  private final Tally tally;
  private final Intents intents;
  private final List<Long> releasedAuthors = new ArrayList<>();
  private final Encoder scratch = new Encoder();

  /** What this cut has read or made, other than programs. */
  private Map<Hash, Shared> loaded = new HashMap<>();

  /** The records whose load has been counted, each with the programs that it refers to. */
  private Map<Hash, List<Hash>> touched = new HashMap<>();

  private Map<Hash, Count> counts = new LinkedHashMap<>();

  /** Whether each record that this cut has asked about is stored. */
  private Map<Hash, Boolean> presence = new HashMap<>();

  SharedRecords(Records records, Programs programs, Tally tally) {
    this.records = records;
    this.programs = programs;
    this.tally = tally;
    this.intents = new Intents(records, tally);
  }

  Intents intents() {
    return intents;
  }

  /** Between cuts, when every deployment that a term refers to is stored. */
  Hash idOfAuthor(long serial) {
    Frame frame = Frame.of(records.require(Family.AUTHOR.key(serial)));
    return new RecordReader(frame, programs::stored).authorId();
  }

  /** What a record refers to. A stack's node is read when it is first used. */
  Shared get(Hash key) {
    if (Family.STACK.hasNumbered(key)) {
      Frame frame = Frame.of(records.require(key));
      return new RecordReader(frame, this::get).shared(frame.type());
    }
    return load(key);
  }

  /**
   * Counts the load of what a page refers to, once in a cut. A stack's terms count their own. It
   * checks no program, since most of a page's terms are never decoded.
   *
   * @param ticksMax past so much, programs are left to count when they are used
   */
  void touch(List<Hash> references, long ticksMax) {
    long start = tally.ticks;
    references.forEach(this::touch);
    for (Hash key : references) {
      for (Hash program : touched.getOrDefault(key, List.of())) {
        if (!touchProgram(program, ticksMax - (tally.ticks - start))) {
          return;
        }
      }
    }
  }

  /**
   * Counts the load of a program unless that is over so much, and returns whether it is counted.
   */
  boolean touchProgram(Hash key, long ticksMax) {
    if (touched.containsKey(key)) {
      return true;
    }
    long ticks = ticksMax > 0 ? Cost.ofLoadingProgram(programs.bytesOf(key)) : Long.MAX_VALUE;
    if (ticks <= ticksMax) {
      tally.ticks += ticks;
      touched.put(key, List.of());
    }
    return ticks <= ticksMax;
  }

  private void touch(Hash key) {
    if (!Family.STACK.hasNumbered(key) && !touched.containsKey(key)) {
      byte[] record = records.require(key);
      tally.ticks += Cost.ofReading(record.length);
      touched.put(key, Frame.of(record).references());
    }
  }

  /** Returns a shape's key, under which {@link #shapeAt} finds it even before it is stored. */
  Hash keep(Port.OpenShape shape) {
    loaded.putIfAbsent(keyOf(shape), shape);
    return keyOf(shape);
  }

  Port.OpenShape shapeAt(Hash key) {
    if (!loaded.containsKey(key)) {
      touch(key);
    }
    return (Port.OpenShape) load(key);
  }

  Hash keyOf(Shared shared) {

    Hash key = shared.recordHash();
    if (key == null) {
      key =
          switch (shared) {
            case Author author -> Family.AUTHOR.key(author.serial());
            case Code code -> Programs.keyOf(code.programHash());
            case Port.OpenShape open -> {
              Encoder bytes = Family.SHAPE.encoder();
              ChannelType.of(open.shape()).write(bytes);
              yield bytes.digest();
            }
            default -> newNodeKey();
          };
      shared.rememberRecordHash(key);
    }
    return key;
  }

  /**
   * Stores what a writer has referred to, as far as that is new. The caller then holds it.
   *
   * @param onTokens told of the tokens in each record that this stores
   */
  void storeReferents(RecordWriter writer, Consumer<List<Stack.Tokens>> onTokens) {
    for (int i = 0; i < writer.references().size(); i++) {
      if (!isPresent(writer.references().get(i))) {
        store(writer.references().get(i), writer.referents().get(i), onTokens);
      }
    }
  }

  void hold(Hash key) {
    countOf(key).change++;
  }

  void release(Hash key) {
    countOf(key).change--;
  }

  /** Removes what nothing refers to any more, and stores the other counts. */
  void commit() {
    ArrayDeque<Hash> lowered = new ArrayDeque<>(counts.keySet());
    for (Hash key = lowered.poll(); key != null; key = lowered.poll()) {
      Count count = countOf(key);
      if (count.change < 0 && !count.isReleased && holdersBefore(key, count) + count.change == 0) {
        count.isReleased = true;
        Frame frame = Frame.of(records.require(key));
        frame.references().forEach(this::release);
        lowered.addAll(frame.references());
        remove(key, frame);
      }
    }
    counts.forEach(this::storeCount);
    counts = new LinkedHashMap<>();
  }

  /** For one that this cut made. */
  boolean isStored(Author author) {
    return presence.getOrDefault(keyOf(author), false);
  }

  /** The serials of the deployments that have ceased to be stored since this was last asked. */
  List<Long> takeReleasedAuthors() {
    List<Long> serials = List.copyOf(releasedAuthors);
    releasedAuthors.clear();
    return serials;
  }

  /** Ends a cut. */
  void release() {
    loaded = new HashMap<>();
    touched = new HashMap<>();
    counts = new LinkedHashMap<>();
    presence = new HashMap<>();
    programs.release();
  }

  private Hash newNodeKey() {
    Hash key = Family.STACK.key(tally.nextRecord++);
    presence.put(key, false);
    return key;
  }

  private void store(Hash key, Shared value, Consumer<List<Stack.Tokens>> onTokens) {
    presence.put(key, true);
    countOf(key).before = 0;
    RecordWriter writer = new RecordWriter(this, scratch);
    byte[] record = writer.write(value);
    records.put(key, record, true);
    onTokens.accept(writer.tokens());
    storeReferents(writer, onTokens);
    writer.references().forEach(this::hold);
    if (!(value instanceof Rope) && !(value instanceof Code)) {
      loaded.put(key, value);
    }
  }

  private boolean isPresent(Hash key) {
    return presence.computeIfAbsent(
        key,
        _ ->
            touched.containsKey(key)
                || Family.STACK.hasNumbered(key)
                || (!isOfThisCut(key) && records.get(key) != null));
  }

  private boolean isOfThisCut(Hash key) {
    return Family.AUTHOR.hasNumbered(key) && key.w3() >= tally.firstSerial;
  }

  private void remove(Hash key, Frame frame) {
    records.remove(key);
    presence.put(key, false);
    touched.remove(key);
    loaded.remove(key);
    if (Family.AUTHOR.hasNumbered(key)) {
      releasedAuthors.add(key.w3());
      intents.drop(new RecordReader(frame, programs::stored).authorId());
    }
  }

  private void storeCount(Hash key, Count count) {
    long before = count.change == 0 ? 0 : holdersBefore(key, count);
    long after = before + count.change;
    if (after > 1) {
      byte[] record = RecordType.HOLDERS.begin().nat(after).toArray();
      records.put(Family.HOLDERS.key(key), record, before <= 1);
    } else if (before > 1) {
      records.remove(Family.HOLDERS.key(key));
    }
  }

  private long holdersBefore(Hash key, Count count) {
    if (count.before < 0) {
      byte[] record = records.get(Family.HOLDERS.key(key));
      count.before = record == null ? 1 : Frame.of(record).body().nat();
    }
    return count.before;
  }

  private Count countOf(Hash key) {
    return counts.computeIfAbsent(key, _ -> new Count());
  }

  private Shared load(Hash key) {
    Shared found = loaded.get(key);
    if (found == null) {
      Frame frame = Frame.of(records.require(key));
      found = new RecordReader(frame, programs::stored).shared(frame.type());
      loaded.put(key, found);
    }
    return found;
  }
}
