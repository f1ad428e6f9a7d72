package tollgate.machine.state;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.codec.MalformedException;

/** The records as a cut has left them so far, and their keys. */
final class Records {
  /** What a key is for. Constants may only be appended, since their order is in the keys. */
  enum Family {
    COUNTERS,
    TABLE,
    PAGE,
    AUTHOR,
    STACK,
    CODE,
    SHAPE,
    HOLDERS,
    OPEN_NAME,
    LABEL,
    URI,
    PURSE,
    RETIRED,
    WORK,
    HELD_JOURNAL,
    INTENT,
    KEPT_LABEL;

    /** No digest has so many zero bits, and the store hashes every key again. */
    Hash key(long number) {
      return new Hash(0, ordinal(), 0, number);
    }

    Hash key(Hash id) {
      return encoder().hash(id).digest();
    }

    /** Begins the bytes whose digest is a key. */
    Encoder encoder() {
      return new Encoder(2 * Hash.BYTES).tag(this);
    }

    boolean hasNumbered(Hash key) {
      return key.w0() == 0 && key.w1() == ordinal() && key.w2() == 0;
    }
  }

  /** Only a page of one heavy term is longer. */
  static final int LIGHT_BYTES = 32 << 10;

  /** Under rules 4 each of hundreds of deployments can leave a firing of 20 MiB. */
  private static final long HEAVY_BYTES_IN_MEMORY_MAX = 32 << 20;

  private final RecordSource source;
  private long heavyBytes;
  private Map<Hash, @Nullable Written> changes = new LinkedHashMap<>();
  private Set<Hash> created = new HashSet<>();
  private Map<Hash, Optional<byte[]>> fetched = new HashMap<>();

  Records(RecordSource source) {
    this.source = source;
  }

  byte @Nullable [] get(Hash key) {
    if (changes.containsKey(key)) {
      Written written = changes.get(key);
      return written == null ? null : written.bytes().get();
    }
    Optional<byte[]> known = fetched.get(key);
    return known != null ? known.orElse(null) : source.get(key);
  }

  boolean hasChanged(Hash key) {
    return changes.containsKey(key);
  }

  boolean isRemoved(Hash key) {
    return changes.containsKey(key) && changes.get(key) == null;
  }

  /** A record as it was before this cut. */
  byte[] original(Hash key) {
    return Objects.requireNonNull(source.get(key), "a record went while it was in use");
  }

  /** A record that another refers to. */
  byte[] require(Hash key) {
    byte[] bytes = get(key);
    if (bytes == null) {
      throw new MalformedException("record " + key + " is missing");
    }
    return bytes;
  }

  void prefetch(List<Hash> keys) {
    if (!keys.isEmpty()) {
      source.prefetch(keys, (key, bytes) -> fetched.put(key, Optional.ofNullable(bytes)));
    }
  }

  void forgetFetched() {
    fetched = new HashMap<>();
  }

  Iterable<byte[]> all() {
    return source.all();
  }

  /** Keeps bytes until the cut ends. */
  Written keep(byte[] bytes) {
    if (bytes.length > LIGHT_BYTES && (heavyBytes += bytes.length) > HEAVY_BYTES_IN_MEMORY_MAX) {
      return new Written(bytes.length, source.setAside(bytes));
    }
    return new Written(bytes.length, () -> bytes);
  }

  /** Returns where to get the bytes again. */
  Supplier<byte[]> put(Hash key, byte[] bytes, boolean isNew) {
    if (isNew && !changes.containsKey(key)) {
      created.add(key);
    }
    Written written = keep(bytes);
    changes.put(key, written);
    return written.bytes();
  }

  /** One that comes and goes within a cut is no change. */
  void remove(Hash key) {
    if (created.remove(key)) {
      changes.remove(key);
    } else {
      changes.put(key, null);
    }
  }

  /** The records to write and, as null, those to remove. */
  Map<Hash, @Nullable Written> takeChanges() {
    Map<Hash, @Nullable Written> taken = changes;
    changes = new LinkedHashMap<>();
    created = new HashSet<>();
    heavyBytes = 0;
    return taken;
  }
}
