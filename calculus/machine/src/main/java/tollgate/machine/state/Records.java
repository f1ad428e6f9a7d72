package tollgate.machine.state;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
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
    JOURNAL;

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
  private Map<Hash, Change> changes = new LinkedHashMap<>();

  private Map<Hash, Optional<byte[]>> fetched = new HashMap<>();

  Records(RecordSource source) {
    this.source = source;
  }

  byte @Nullable [] get(Hash key) {
    Change change = changes.get(key);
    if (change != null) {
      return change.value();
    }
    Optional<byte[]> known = fetched.get(key);
    return known != null ? known.orElse(null) : source.get(key);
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
    changes.merge(
        key,
        new Change(key, bytes, isNew),
        (first, next) -> new Change(next.key(), next.value(), first.isNew()));
  }

  /** One that comes and goes within a cut is no change. */
  void remove(Hash key) {
    Change earlier = changes.put(key, new Change(key, null, false));
    if (earlier != null && earlier.isNew()) {
      changes.remove(key);
    }
  }

  void apply(Change change) {
    if (change.value() == null) {
      remove(change.key());
    } else {
      put(change.key(), change.value(), change.isNew());
    }
  }

  /** Each key is among them once. */
  List<Change> takeChanges() {
    List<Change> taken = new ArrayList<>(changes.values());
    changes = new LinkedHashMap<>();
    return taken;
  }
}
