package tollgate.machine.state;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.machine.value.Code;
import tollgate.machine.value.CodeSource;
import tollgate.machine.value.Shared;

/**
 * The stored programs that a cut uses. Each is loaded when it is first needed. Past a budget the
 * oldest are let go, so that no cut fills the heap with them. No result depends on that.
 */
final class Programs {
  /** By their footprints. It is more than a cut within its limit can load. */
  private static final long LOADED_BYTES_MAX = 128 << 20;

  private final class Slot extends Shared implements CodeSource {
    private final Hash key;
    private @Nullable Code code;
    private boolean isUsed;
    private int bytes;

    Slot(Hash key) {
      this.key = key;
    }

    @Override
    public Code code() {
      if (!isUsed) {
        isUsed = true;
        onFirstUse.accept(key);
      }
      return code != null ? code : load(this);
    }

    @Override
    public Hash programHash() {
      return keyOf(key);
    }

    @Override
    public int programBytes() {
      if (bytes == 0) {
        bytes = bytesOf(key);
      }
      return bytes;
    }

    @Override
    public void pin() {
      code();
      pinned = this;
    }
  }

  private final Records records;
  private final Cache cache;
  private final Consumer<Hash> onFirstUse;
  private Map<Hash, Slot> slots = new HashMap<>();
  private ArrayDeque<Slot> loaded = new ArrayDeque<>(0);
  private long loadedBytes;
  private @Nullable Slot pinned;

  /** {@code onFirstUse} is told of a program's key once in a cut, and may fault. */
  Programs(Records records, Cache cache, Consumer<Hash> onFirstUse) {
    this.records = records;
    this.cache = cache;
    this.onFirstUse = onFirstUse;
  }

  /**
   * A record's key from a program's hash, and the reverse. No one can choose that hash, so it needs
   * no second hashing to be apart from other keys.
   */
  static Hash keyOf(Hash hash) {
    return new Hash(hash.w0(), hash.w1(), hash.w2(), ~hash.w3());
  }

  /** For a new deployment. */
  Code codeOf(VerifiedProgram program) {
    Hash key = keyOf(program.hash());
    Code code = cache.get(key);
    if (code == null) {
      code = new Code(program);
      cache.put(key, code);
    }
    return code;
  }

  /** For a reader between cuts. It counts no load. */
  @Nullable Code find(Hash programHash) {
    Hash key = keyOf(programHash);
    cache.trim();
    // A reader chooses the hash, and so may name any record.
    byte[] record = records.get(key);
    return record != null && Frame.of(record).type() == RecordType.CODE ? read(key) : null;
  }

  /** A {@link CodeSource}, which has loaded nothing yet. */
  Shared stored(Hash key) {
    return slots.computeIfAbsent(key, Slot::new);
  }

  /** A stored one's size. It loads nothing. */
  int bytesOf(Hash key) {
    Code cached = cache.get(key);
    return cached != null ? cached.programBytes() : frameOf(key).body().count(Integer.MAX_VALUE);
  }

  /** Ends a cut. */
  void release() {
    slots = new HashMap<>();
    loaded = new ArrayDeque<>(0);
    loadedBytes = 0;
    pinned = null;
    cache.trim();
  }

  private Code read(Hash key) {
    Code code = cache.get(key);
    if (code == null) {
      Frame frame = frameOf(key);
      code = (Code) new RecordReader(frame, this::stored).shared(frame.type());
      cache.put(key, code);
    }
    return code;
  }

  private Code load(Slot slot) {
    Code code = read(slot.key);
    loadedBytes += code.footprint();
    for (int left = loaded.size(); left > 0 && loadedBytes > LOADED_BYTES_MAX; left--) {
      letGo(loaded.remove());
    }
    loaded.add(slot);
    slot.code = code;
    return code;
  }

  private void letGo(Slot slot) {
    if (slot.equals(pinned)) {
      loaded.add(slot);
      return;
    }
    loadedBytes -= Objects.requireNonNull(slot.code).footprint();
    slot.code = null;
    cache.trim();
  }

  /** A term that has gone may outlive its program's record, until the cut ends. */
  private Frame frameOf(Hash key) {
    return Frame.of(records.isRemoved(key) ? records.original(key) : records.require(key));
  }
}
