package tollgate.machine.state;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.kernel.ChannelType;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.machine.state.Records.Family;
import tollgate.machine.value.Author;
import tollgate.machine.value.Code;
import tollgate.machine.value.Rope;
import tollgate.machine.value.Shared;

/**
 * The records that pages refer to: programs, deployments, the shapes of open names and the nodes of
 * long stacks. Each is kept while some record refers to it. How many do is a record of its own, but
 * only if they are more than one.
 */
final class SharedRecords {
  private static final int HEAP_BYTES = 256;
  private static final long HEAP_BYTES_PER_BYTE = 4;

  private record Loaded(Shared value, List<Hash> references, int bytes) implements Cache.Item {
    @Override
    public long heapBytes() {
      return HEAP_BYTES
          + (value instanceof Code code ? 2 * code.footprint() : HEAP_BYTES_PER_BYTE * bytes);
    }
  }

  /** A record whose holders have changed since the last commit. */
  private static final class Count {
    /** Unknown until it matters. */
    long before = -1;

    long change;
    boolean isReleased;
  }

  private final Records records;
  private final Cache cache;
  private final Tally tally;
  private final List<Long> releasedAuthors = new ArrayList<>();
  private Map<Hash, Loaded> touched = new LinkedHashMap<>();
  private Map<Hash, Count> counts = new LinkedHashMap<>();

  /** Whether each record that this cut has asked about is stored. */
  private Map<Hash, Boolean> presence = new HashMap<>();

  SharedRecords(Records records, Cache cache, Tally tally) {
    this.records = records;
    this.cache = cache;
    this.tally = tally;
  }

  /** The one copy of a program that everything in memory shares, stored or not. */
  Code codeOf(VerifiedProgram program) {
    Hash key = Family.CODE.key(program.hash());
    if (cache.get(key) instanceof Loaded loaded) {
      return (Code) loaded.value();
    }
    Code code = new Code(program);
    cache.put(key, new Loaded(code, List.of(), 0));
    return code;
  }

  /** What a record refers to. A stack's node is read when it is first used. */
  Shared get(Hash key) {
    if (Family.STACK.hasNumbered(key)) {
      Frame frame = Frame.of(records.require(key));
      return new RecordReader(frame, this::get).shared(frame.type());
    }
    return load(key).value();
  }

  /** Counts the load of what a page refers to, once in a cut. A stack's terms count their own. */
  void touch(Hash key) {
    if (!Family.STACK.hasNumbered(key) && !touched.containsKey(key)) {
      Loaded loaded = load(key);
      touched.put(key, loaded);
      tally.ticks +=
          loaded.value() instanceof Code code
              ? Cost.ofLoading(code)
              : Cost.ofReading(loaded.bytes());
      loaded.references().forEach(this::touch);
    }
  }

  Hash keyOf(Shared shared) {
    if (shared instanceof Author author) {
      return Family.AUTHOR.key(author.serial());
    }
    Hash key = shared.recordHash();
    if (key == null) {
      key =
          switch (shared) {
            case Code code -> Family.CODE.key(code.program().hash());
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
   * Moves a record's holds from what it referred to, to what a writer has just met.
   *
   * @param onHashes told of the hashes in each record that this stores
   * @return the new references
   */
  List<Hash> replace(List<Hash> before, RecordWriter writer, Consumer<Collection<Hash>> onHashes) {
    List<Hash> after = List.copyOf(writer.references().keySet());
    if (!after.equals(before)) {
      before.forEach(this::release);
      writer.references().forEach((key, value) -> hold(key, value, onHashes));
    }
    return after;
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
        List<Hash> references = Frame.of(records.require(key)).references();
        references.forEach(this::release);
        lowered.addAll(references);
        remove(key);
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

  /** Ends a cut. What its pages refer to must outlast them in the cache, or it would be copied. */
  void release() {
    touched.forEach(cache::put);
    touched = new LinkedHashMap<>();
    counts = new LinkedHashMap<>();
    presence = new HashMap<>();
  }

  private Hash newNodeKey() {
    Hash key = Family.STACK.key(tally.nextRecord++);
    presence.put(key, false);
    return key;
  }

  private void hold(Hash key, Shared value, Consumer<Collection<Hash>> onHashes) {
    Count count = countOf(key);
    count.change++;
    if (isPresent(key)) {
      return;
    }
    presence.put(key, true);
    count.before = 0;
    RecordWriter writer = new RecordWriter(this);
    byte[] record = writer.write(value);
    records.put(key, record, true);
    List<Hash> references = replace(List.of(), writer, onHashes);
    if (value instanceof Rope) {
      onHashes.accept(writer.hashes());
    } else {
      cache.put(key, new Loaded(value, references, record.length));
    }
  }

  private boolean isPresent(Hash key) {
    return presence.computeIfAbsent(
        key,
        _ -> touched.containsKey(key) || Family.STACK.hasNumbered(key) || records.get(key) != null);
  }

  private void remove(Hash key) {
    records.remove(key);
    presence.put(key, false);
    touched.remove(key);
    cache.take(key);
    if (Family.AUTHOR.hasNumbered(key)) {
      releasedAuthors.add(key.w3());
    }
  }

  private void storeCount(Hash key, Count count) {
    long before = count.change == 0 ? 0 : holdersBefore(key, count);
    long after = before + count.change;
    if (after > 1) {
      byte[] record = RecordType.HOLDERS.frame(List.of(), new Encoder().nat(after).toArray());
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

  private Loaded load(Hash key) {
    if (cache.get(key) instanceof Loaded loaded) {
      return loaded;
    }
    byte[] record = records.require(key);
    Frame frame = Frame.of(record);
    Shared value = new RecordReader(frame, this::get).shared(frame.type());
    Loaded loaded = new Loaded(value, frame.references(), record.length);
    cache.put(key, loaded);
    return loaded;
  }
}
