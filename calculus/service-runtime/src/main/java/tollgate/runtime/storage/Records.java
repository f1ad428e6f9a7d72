package tollgate.runtime.storage;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.machine.Outcome;
import tollgate.machine.edition.Edition;
import tollgate.machine.edition.Gate;
import tollgate.machine.state.RecordSource;

/** The stored records with one cut's writes on top. No one may change an array that it has seen. */
@SuppressWarnings("ReferenceEquality") // An array that no one changes is told by its identity.
public final class Records {
  /** A small key that fell beside a large value had that value copied and written again. */
  private static final Gate SETS_VALUES_APART = Gate.since(7);

  /** The price of a row covers a node. Of a larger record, so many bytes take a tick. */
  private static final int BULK_BYTES_PER_TICK = 2;

  private static final long CACHE_BYTES = 24 << 20;
  private static final long CROWDED_BYTES = CACHE_BYTES * 7 / 8;

  /** One leaf in so many enters a crowded cache, which so still follows the traffic. */
  private static final int LEAVES_PER_KEPT = 16;

  private static final int SLOT_BYTES = 128;
  private static final int LINE_BYTES = 64;

  /** A decoded record counts as so many times its bytes. */
  private static final int DECODED_WEIGHT = 3;

  /** No record is empty. */
  private static final byte[] ABSENT = {};

  /** Stands for what the source has under a key that was written without being read. */
  private static final byte[] UNREAD = {};

  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Overwritten(Slot slot, byte[] bytes) {}

  final boolean setsValuesApart;
  private final RecordSource source;
  private final Slots slots = new Slots();

  /** The slots that go when the cut ends. Its meter bounds them. */
  private final List<Slot> passing = new ArrayList<>();

  private int crowdedLeaves;

  /** Every other slot. One that was used since it was last at the front goes round again. */
  private final ArrayDeque<Slot> clock = new ArrayDeque<>();

  private final List<Slot> written = new ArrayList<>();
  private final List<Overwritten> undoLog = new ArrayList<>();

  /** Of the slots that may be evicted, which are those that are not pinned. */
  private long weight;

  private @Nullable NodeVisits visitedNodes;
  private long lists;
  private long version;
  private final List<Slot> counted = new ArrayList<>();
  private @Nullable LongConsumer meter;

  // Written so that the compiler keeps the loads that only warm the cache.
  @SuppressWarnings("UnusedVariable")
  private int loaded;

  public Records(Edition edition, RecordSource source) {
    this.setsValuesApart = edition.has(SETS_VALUES_APART);
    this.source = source;
  }

  /**
   * Reports the ticks of each write of a large record, and of its first reading, whether or not it
   * was in memory. That lasts until {@link #stopMeter} or the end of the cut.
   */
  public void startMeter(LongConsumer ticks) {
    meter = ticks;
  }

  public void stopMeter() {
    version++;
    meter = null;
    for (Slot slot : counted) {
      slot.isCounted = false;
      weigh(slot);
    }
    counted.clear();
  }

  /** Runs something that only reads ahead, and which no meter may see. */
  public void unmetered(Runnable reading) {
    LongConsumer ticks = meter;
    NodeVisits visited = visitedNodes;
    meter = null;
    visitedNodes = null;
    try {
      reading.run();
    } finally {
      meter = ticks;
      visitedNodes = visited;
    }
  }

  /**
   * Whether a record is in memory, and is no more than a node's size. No result may depend on it.
   */
  public boolean isAtHand(Hash key) {
    Slot slot = slots.get(key);
    return slot != null && slot.bytes.length <= Node.BRANCH_BYTES_MAX;
  }

  /**
   * While this stays the same, what was read would read the same, and the meter would count no
   * more.
   */
  public long version() {
    return version;
  }

  /** For filling a cache, which the meter must not see. It is empty if there is no such record. */
  public byte[] getUnmetered(Hash key) {
    return load(key).bytes;
  }

  public byte @Nullable [] get(Hash key) {
    byte[] bytes = slot(key).bytes;
    return bytes.length == 0 ? null : bytes;
  }

  /** A record as it was decoded when first asked for. Each family has one decoder. */
  public <T> @Nullable T decoded(Hash key, Class<T> type, Function<byte[], T> decoder) {
    Slot slot = slot(key);
    if (slot.decoded == null && slot.bytes.length > 0) {
      slot.decoded = decoder.apply(slot.bytes);
      weigh(slot);
    }
    return type.cast(slot.decoded);
  }

  /**
   * Overlaps the reads of those records that are not in memory, and the processor's cache misses on
   * the others. Returns what those of them decode to that have been {@link #decoded}.
   */
  public List<Object> prefetch(List<Hash> keys) {
    List<Hash> missing = new ArrayList<>();
    List<Slot> present = new ArrayList<>(keys.size());
    @Nullable Slot[] found = slots.getAll(keys);
    for (int i = 0; i < found.length; i++) {
      Slot slot = found[i];
      if (slot == null) {
        missing.add(keys.get(i));
      } else {
        present.add(slot);
      }
    }
    List<Object> decoded = touch(present);
    source.prefetch(
        missing,
        (key, bytes) -> {
          if (slots.get(key) == null) {
            admit(key, bytes);
          }
        });
    return decoded;
  }

  private List<Object> touch(List<Slot> present) {
    List<Object> decoded = new ArrayList<>(present.size());
    int sum = 0;
    for (Slot slot : present) {
      slot.isUsed = true;
      if (slot.decoded != null) {
        decoded.add(slot.decoded);
      } else {
        sum += slot.bytes.length;
      }
    }
    for (Slot slot : present) {
      sum += slot.decoded == null ? touch(slot.bytes) : 0;
    }
    loaded = sum;
    return decoded;
  }

  private static int touch(byte[] record) {
    int sum = 0;
    for (int at = 0; at < record.length; at += LINE_BYTES) {
      sum += record[at];
    }
    return sum;
  }

  public void put(Hash key, byte[] bytes) {
    Slot slot = slots.get(key);
    put(slot == null ? admit(key, UNREAD) : slot, bytes);
  }

  public void remove(Hash key) {
    put(key, ABSENT);
  }

  /** Adds to the number in a record, which is absent while that is 0, and returns the sum. */
  public long add(Hash key, long more) {
    Slot slot = slot(key);
    long sum = (slot.bytes.length == 0 ? 0 : new Decoder(slot.bytes).nat()) + more;
    put(slot, sum == 0 ? ABSENT : new Encoder(10).nat(sum).toArray());
    return sum;
  }

  /** A number above all that were taken before. */
  public long takeSerial() {
    return add(Family.SERIAL.key(), 1);
  }

  /** Lists the nodes below maps' roots that are visited, in memory or not, until the cut ends. */
  public void listNodesIn(NodeVisits visited) {
    visitedNodes = visited;
    lists++;
  }

  /** Sets the point that {@link #rollBack} returns to. */
  public void savepoint() {
    undoLog.clear();
  }

  public void rollBack() {
    while (!undoLog.isEmpty()) {
      Overwritten last = undoLog.removeLast();
      set(last.slot(), last.bytes());
    }
  }

  /** Forgets every write since the last {@link #flush}. */
  public void discard() {
    written.forEach(slot -> set(slot, Objects.requireNonNull(slot.stored)));
    endWrites();
  }

  /** Hands over the writes, which must reach the source before anything more is read. */
  public List<Outcome.Change> flush() {
    List<Outcome.Change> changes = new ArrayList<>(written.size());
    for (Slot slot : written) {
      if (slot.bytes != slot.stored && slot.bytes != UNREAD) {
        changes.add(Outcome.Change.of(slot.key(), slot.bytes.length == 0 ? null : slot.bytes));
      }
    }
    endWrites();
    return changes;
  }

  /** It holds until another slot is asked for. From then on, pass it through {@link #again}. */
  Slot slot(Hash key) {
    return metered(load(key));
  }

  private Slot metered(Slot slot) {
    if (!slot.isCounted && countBulk(slot.bytes)) {
      slot.isCounted = true;
      counted.add(slot);
      weigh(slot);
    }
    return slot;
  }

  private boolean countBulk(byte[] record) {
    if (meter == null || record.length <= Node.BRANCH_BYTES_MAX) {
      return false;
    }
    meter.accept((record.length - Node.BRANCH_BYTES_MAX) / BULK_BYTES_PER_TICK);
    return true;
  }

  private Slot load(Hash key) {
    Slot slot = slots.get(key);
    return slot == null ? admit(key, source.get(key)) : refreshed(slot, key);
  }

  private Slot refreshed(Slot slot, Hash key) {
    if (slot.bytes == UNREAD) {
      set(slot, Objects.requireNonNullElse(source.get(key), ABSENT));
      weigh(slot);
    }
    slot.isUsed = true;
    return slot;
  }

  /** The slot of a node of some map, other than its root. */
  Slot node(Hash key) {
    if (visitedNodes == null) {
      return slot(key);
    }
    Slot slot = slots.get(key);
    return listed(metered(slot == null ? admitNode(key) : refreshed(slot, key)));
  }

  /** The same for one that was kept. */
  Slot nodeAgain(Slot kept) {
    return kept.isEvicted || kept.bytes == UNREAD ? node(kept.key()) : listed(again(kept));
  }

  private Slot listed(Slot slot) {
    if (visitedNodes == null || slot.listedIn == lists) {
      return slot;
    }
    if (visitedNodes.addNode(slot.key(), slot.bytes)) {
      // A search would wait for each of its lines in turn.
      loaded = touch(slot.bytes);
    }
    slot.listedIn = lists;
    return slot;
  }

  /**
   * Leaves of a table that outgrows the cache would push its branches out, and each would live just
   * long enough for the collector to copy it. So most of them stay only for their cut.
   */
  private Slot admitNode(Hash key) {
    byte[] bytes = source.get(key);
    if (bytes == null
        || new Node(bytes).level() > 0
        || weight < CROWDED_BYTES
        || ++crowdedLeaves % LEAVES_PER_KEPT == 0) {
      return admit(key, bytes);
    }
    Slot slot = new Slot(key, bytes);
    slot.isPassing = true;
    slots.add(slot);
    passing.add(slot);
    return slot;
  }

  /** A value that lies apart from its leaf. */
  byte[] value(Hash key) {
    if (visitedNodes != null) {
      visitedNodes.addValue(key);
    }
    return slot(key).bytes;
  }

  /** Stores a new node or value, and returns its serial. */
  long addNode(byte[] record) {
    long serial = takeSerial();
    Hash key = Family.NODE.key(serial);
    if (visitedNodes != null) {
      visitedNodes.addNew(key);
    }
    put(key, record);
    return serial;
  }

  Slot again(Slot kept) {
    kept.isUsed = true;
    return kept.isEvicted || kept.bytes == UNREAD ? slot(kept.key()) : metered(kept);
  }

  void put(Slot slot, byte[] bytes) {
    if (slot.stored == null) {
      slot.stored = slot.bytes;
      written.add(slot);
      weigh(slot);
    }
    countBulk(bytes);
    undoLog.add(new Overwritten(slot, slot.bytes));
    set(slot, bytes);
  }

  private void set(Slot slot, byte[] bytes) {
    slot.bytes = bytes;
    slot.decoded = null;
    slot.firstChild = null;
    slot.lastChild = null;
    version++;
  }

  private void endWrites() {
    for (Slot slot : written) {
      slot.stored = null;
      weigh(slot);
    }
    written.clear();
    undoLog.clear();
    visitedNodes = null;
    stopMeter();
    passing.forEach(this::evict);
    passing.clear();
    trim();
  }

  private Slot admit(Hash key, byte @Nullable [] bytes) {
    trim();
    Slot slot = new Slot(key, bytes == null ? ABSENT : bytes);
    slots.add(slot);
    clock.add(slot);
    weigh(slot);
    return slot;
  }

  private void weigh(Slot slot) {
    int bytes = slot.bytes.length * (slot.decoded == null ? 1 : DECODED_WEIGHT);
    weight -= slot.weight;
    slot.weight = !slot.isPinned() && !slot.isEvicted ? SLOT_BYTES + bytes : 0;
    weight += slot.weight;
  }

  private void trim() {
    while (weight > CACHE_BYTES) {
      Slot slot = clock.remove();
      if (slot.isUsed || slot.isPinned()) {
        slot.isUsed = false;
        clock.add(slot);
      } else {
        evict(slot);
      }
    }
  }

  private void evict(Slot slot) {
    slots.remove(slot);
    slot.isEvicted = true;
    set(slot, ABSENT);
    weigh(slot);
  }
}
