package tollgate.rules3.machine.state;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.machine.state.SerialMap;
import tollgate.machine.value.Author;
import tollgate.machine.value.Shared;

/**
 * Turns added and removed terms into changed records. It counts the references to each shared
 * record, so only the nodes that are new get encoded, and only those that no one holds get removed.
 */
final class Records {
  private static final int TERM_KEY_TAG = 0xFF;
  private static final Hash[] NO_REFERENCES = {};

  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record StoredTerm(Term term, Hash[] references) {}

  private static final class StoredShared {
    final Hash[] references;
    final @Nullable Author author;
    int holders;

    StoredShared(Hash[] references, @Nullable Author author) {
      this.author = author;
      this.references = references;
    }
  }

  /** A record whose references are being stored first. */
  private static final class Pending {
    final @Nullable Shared source;
    final RecordWriter.Draft draft;
    final Hash[] references;
    int done;

    Pending(@Nullable Shared source, RecordWriter.Draft draft) {
      this.source = source;
      this.draft = draft;
      this.references =
          draft.references().isEmpty() ? NO_REFERENCES : new Hash[draft.references().size()];
    }

    byte[] bytes() {
      return draft.type().frame(references, draft.body());
    }
  }

  private final SerialMap<StoredTerm> terms = new SerialMap<>();
  private final Map<Hash, StoredShared> shared = new HashMap<>();
  private final RecordWriter writer = new RecordWriter();
  private final Occupancy occupancy;

  Records(Occupancy occupancy) {
    this.occupancy = occupancy;
  }

  /** No record starts with the tag, so this is never the key of a shared record. */
  static Hash keyOf(long serial) {
    return new Encoder(16).u8(TERM_KEY_TAG).nat(serial).digest();
  }

  Collection<Term> terms() {
    return terms.values().stream().map(StoredTerm::term).toList();
  }

  Map<Hash, byte @Nullable []> apply(Collection<Term> added, Collection<Long> removedSerials) {
    Map<Hash, byte @Nullable []> changes =
        LinkedHashMap.newLinkedHashMap(2 * (added.size() + removedSerials.size()));
    ArrayDeque<Hash[]> released = new ArrayDeque<>();
    // Two loops, so that the cache misses of the first need not wait for the hashing.
    for (Long serial : removedSerials) {
      StoredTerm old = Objects.requireNonNull(terms.remove(serial), "a term was removed twice");
      released.add(old.references());
    }
    removedSerials.forEach(serial -> changes.put(keyOf(serial), null));
    for (Term term : added) {
      Pending record = new Pending(null, writer.write(term));
      storeReferences(record, changes);
      terms.put(term.serial(), new StoredTerm(term, record.references));
      changes.put(keyOf(term.serial()), record.bytes());
    }
    // Releasing comes last, so that what only changed hands is not removed and written again.
    while (!released.isEmpty()) {
      for (Hash reference : released.poll()) {
        StoredShared stored = stored(reference);
        if (--stored.holders == 0) {
          shared.remove(reference);
          changes.put(reference, null);
          released.add(stored.references);
          hold(stored.author, -1);
        }
      }
    }
    return changes;
  }

  /** Stores all that a record refers to, depth first and off the JVM's stack. */
  private void storeReferences(Pending root, Map<Hash, byte @Nullable []> changes) {
    List<Pending> path = new ArrayList<>(List.of(root));
    while (!path.isEmpty()) {
      Pending top = path.getLast();
      if (top.done < top.references.length) {
        Shared next = top.draft.references().get(top.done);
        Hash known = next.recordHash();
        if (known != null && shared.containsKey(known)) {
          top.references[top.done++] = known;
        } else {
          path.add(new Pending(next, writer.write(next)));
        }
        continue;
      }
      path.removeLast();
      if (top.source == null || isNewlyStored(top.source, top, changes)) {
        for (Hash reference : top.references) {
          stored(reference).holders++;
        }
      }
    }
  }

  private boolean isNewlyStored(
      Shared source, Pending record, Map<Hash, byte @Nullable []> changes) {
    byte[] bytes = record.bytes();
    Hash hash = Hash.of(bytes);
    source.rememberRecordHash(hash);
    Author author = source instanceof Author it ? it : null;
    boolean isNew = shared.putIfAbsent(hash, new StoredShared(record.references, author)) == null;
    if (isNew) {
      hold(author, 1);
      changes.put(hash, bytes);
    }
    return isNew;
  }

  private void hold(@Nullable Author author, int sign) {
    if (author != null) {
      occupancy.hold(author, sign);
    }
  }

  private StoredShared stored(Hash hash) {
    return Objects.requireNonNull(shared.get(hash), "a record refers to one that is not stored");
  }
}
