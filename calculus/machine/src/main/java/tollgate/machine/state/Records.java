package tollgate.machine.state;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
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
    HELD_JOURNAL;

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

  private final RecordSource source;
  private Map<Hash, byte @Nullable []> changes = new LinkedHashMap<>();
  private Set<Hash> created = new HashSet<>();
  private Map<Hash, Optional<byte[]>> fetched = new HashMap<>();

  Records(RecordSource source) {
    this.source = source;
  }

  byte @Nullable [] get(Hash key) {
    if (changes.containsKey(key)) {
      return changes.get(key);
    }
    Optional<byte[]> known = fetched.get(key);
    return known != null ? known.orElse(null) : source.get(key);
  }

  boolean hasChanged(Hash key) {
    return changes.containsKey(key);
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

  void put(Hash key, byte[] bytes, boolean isNew) {
    if (isNew && !changes.containsKey(key)) {
      created.add(key);
    }
    changes.put(key, bytes);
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
  Map<Hash, byte @Nullable []> takeChanges() {
    Map<Hash, byte @Nullable []> taken = changes;
    changes = new LinkedHashMap<>();
    created = new HashSet<>();
    return taken;
  }
}
