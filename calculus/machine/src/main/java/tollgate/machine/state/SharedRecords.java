package tollgate.machine.state;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.kernel.ChannelType;
import tollgate.kernel.check.VerifiedProgram;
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
  private final Cache cache;
  private final Tally tally;
  private final List<Long> releasedAuthors = new ArrayList<>();
  private final Encoder scratch = new Encoder();

  /** What this cut has read or made. Only programs outlast it, in the cache. */
  private Map<Hash, Shared> loaded = new HashMap<>();

  private Set<Hash> touched = new HashSet<>();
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
    Hash key = keyOf(program);
    Code code = cache.get(key);
    if (code == null) {
      code = new Code(program);
      cache.put(key, code);
    }
    return code;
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
   */
  void touch(Hash key) {
    if (Family.STACK.hasNumbered(key) || !touched.add(key)) {
      return;
    }
    Code cached = cached(key);
    if (cached != null) {
      tally.ticks += Cost.ofLoading(cached);
      return;
    }
    byte[] record = records.require(key);
    Frame frame = Frame.of(record);
    tally.ticks +=
        frame.type() == RecordType.CODE
            ? Cost.ofLoadingProgram(frame.body().count(record.length))
            : Cost.ofReading(record.length);
    frame.references().forEach(this::touch);
  }

  Hash keyOf(Shared shared) {

    Hash key = shared.recordHash();
    if (key == null) {
      key =
          switch (shared) {
            case Author author -> Family.AUTHOR.key(author.serial());
            case Code code -> keyOf(code.program());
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

  /** Ends a cut. */
  void release() {
    loaded = new HashMap<>();
    touched = new HashSet<>();
    counts = new LinkedHashMap<>();
    presence = new HashMap<>();
    cache.trim();
  }

  /**
   * No one can choose a program's hash, so it needs no second hashing to be apart from other keys.
   */
  private static Hash keyOf(VerifiedProgram program) {
    Hash hash = program.hash();
    return new Hash(hash.w0(), hash.w1(), hash.w2(), ~hash.w3());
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
    if (!(value instanceof Rope)) {
      loaded.put(key, value);
    }
  }

  private boolean isPresent(Hash key) {
    return presence.computeIfAbsent(
        key,
        _ ->
            touched.contains(key)
                || Family.STACK.hasNumbered(key)
                || (!isOfThisCut(key) && records.get(key) != null));
  }

  private boolean isOfThisCut(Hash key) {
    return Family.AUTHOR.hasNumbered(key) && key.w3() >= tally.firstSerial;
  }

  private void remove(Hash key) {
    records.remove(key);
    presence.put(key, false);
    touched.remove(key);
    loaded.remove(key);
    if (Family.AUTHOR.hasNumbered(key)) {
      releasedAuthors.add(key.w3());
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

  private @Nullable Code cached(Hash key) {
    return Family.AUTHOR.hasNumbered(key) ? null : cache.get(key);
  }

  private Shared load(Hash key) {
    Shared found = loaded.get(key);
    if (found == null) {
      found = Objects.requireNonNullElseGet(cached(key), () -> read(key));
      loaded.put(key, found);
    }
    return found;
  }

  private Shared read(Hash key) {
    Frame frame = Frame.of(records.require(key));
    Shared value = new RecordReader(frame, this::get).shared(frame.type());
    if (value instanceof Code code) {
      cache.put(key, code);
    }
    return value;
  }
}
