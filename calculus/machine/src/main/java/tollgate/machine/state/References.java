package tollgate.machine.state;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedCollection;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import tollgate.machine.value.Bundle;
import tollgate.machine.value.Name;

/**
 * The index of the committed records that mention each fresh name. It is filled from the names that
 * are met as a record is written, so it costs no walk of its own.
 */
public final class References {
  /** What tells fresh names apart. */
  public record Key(long run, long index) implements Comparable<Key> {
    public static Key of(Name name) {
      return new Key(name.run(), name.index());
    }

    @Override
    public int compareTo(Key other) {
      return run != other.run ? Long.compare(run, other.run) : Long.compare(index, other.index);
    }
  }

  /** What a record could do with a name: a bundle takes rights away. */
  public enum Rights {
    SEND,
    RECEIVE,
    BOTH;

    /** With no right at all, a name can still be part of a computed one. */
    static Rights of(Bundle bundle) {
      return bundle.maySend() == bundle.mayReceive() ? BOTH : bundle.maySend() ? SEND : RECEIVE;
    }

    public boolean include(Rights other) {
      return this == BOTH || this == other;
    }

    Rights and(Rights other) {
      return this == other ? this : BOTH;
    }
  }

  public record Mention(Term term, Rights rights) {}

  private static final class Uses {
    final TreeMap<Long, Mention> terms = new TreeMap<>();
    int sharedRecords;
  }

  private final Map<Key, Uses> uses = new HashMap<>();
  private final TreeMap<Long, Term.Suspect> suspectsByAge = new TreeMap<>();
  private final Map<Key, Term.Suspect> suspects = new HashMap<>();
  private SortedSet<Key> changed = new TreeSet<>();

  References() {}

  /** The terms that hold a name or wait on it, oldest first. */
  public SequencedCollection<Mention> termsWith(Key name) {
    Uses found = uses.get(name);
    return found == null ? List.of() : found.terms.sequencedValues();
  }

  /** Whether a quote or a large collection holds a name. Who holds those is not indexed. */
  public boolean isInSharedRecord(Key name) {
    Uses found = uses.get(name);
    return found != null && found.sharedRecords > 0;
  }

  /** The names whose records have changed since this was last asked, and that terms still have. */
  public List<Key> takeChanged() {
    List<Key> names = changed.stream().filter(name -> !termsWith(name).isEmpty()).toList();
    changed = new TreeSet<>();
    return names;
  }

  public Term.@Nullable Suspect oldestSuspect() {
    return suspectsByAge.isEmpty() ? null : suspectsByAge.firstEntry().getValue();
  }

  public boolean isSuspect(Key name) {
    return suspects.containsKey(name);
  }

  void add(Term.Suspect suspect) {
    suspectsByAge.put(suspect.serial(), suspect);
    suspects.put(suspect.name(), suspect);
  }

  void remove(Term.Suspect suspect) {
    suspectsByAge.remove(suspect.serial());
    suspects.remove(suspect.name());
  }

  /** Notes a new record: a term's, or with none a shared one. */
  void add(@Nullable Term term, Map<Key, Rights> names) {
    for (Map.Entry<Key, Rights> mentioned : names.entrySet()) {
      Key name = mentioned.getKey();
      Uses found = uses.computeIfAbsent(name, _ -> new Uses());
      if (term == null) {
        found.sharedRecords++;
      } else {
        found.terms.put(term.serial(), new Mention(term, mentioned.getValue()));
        changed.add(name);
      }
    }
  }

  void remove(@Nullable Term term, Map<Key, Rights> names) {
    for (Key name : names.keySet()) {
      Uses found = Objects.requireNonNull(uses.get(name), "a record was removed twice");
      if (term == null) {
        found.sharedRecords--;
      } else {
        found.terms.remove(term.serial());
      }
      if (found.sharedRecords == 0 && found.terms.isEmpty()) {
        uses.remove(name);
      }
      changed.add(name);
    }
  }
}
