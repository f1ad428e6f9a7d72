package tollgate.machine.state;

import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;

/** The index of what is looked up by name: publications, retirements and the registry. */
public final class Directory {
  private final Map<Term.Placeholder.Subject, Term.Placeholder> placeholders = new HashMap<>();

  /** It has an order so that chosen collisions cannot slow a hash map. */
  private record Label(Hash publisher, String label) implements Comparable<Label> {
    static Label of(Term.Published published) {
      return new Label(published.name().owner().deployer(), published.label());
    }

    @Override
    public int compareTo(Label other) {
      int byPublisher = publisher.compareTo(other.publisher);
      return byPublisher != 0 ? byPublisher : label.compareTo(other.label);
    }
  }

  private final Map<Label, Term.Published> published = new HashMap<>();
  private final Map<Hash, Term.Retired> retired = new HashMap<>();
  private final TreeMap<Long, Term.Retired> retiredByAge = new TreeMap<>();
  private final Map<String, Term.Registered> registry = new HashMap<>();

  Directory() {}

  public Term.@Nullable Published published(Hash publisher, String label) {
    return published.get(new Label(publisher, label));
  }

  public Term.@Nullable Retired retired(Hash deployment) {
    return retired.get(deployment);
  }

  public Term.@Nullable Retired oldestRetired() {
    return retiredByAge.isEmpty() ? null : retiredByAge.firstEntry().getValue();
  }

  public int retirements() {
    return retired.size();
  }

  public Term.@Nullable Registered registered(String uri) {
    return registry.get(uri);
  }

  void add(Term.Published term) {
    published.put(Label.of(term), term);
  }

  void remove(Term.Published term) {
    published.remove(Label.of(term));
  }

  void add(Term.Retired term) {
    retired.put(term.deployment(), term);
    retiredByAge.put(term.serial(), term);
  }

  void remove(Term.Retired term) {
    retired.remove(term.deployment());
    retiredByAge.remove(term.serial());
  }

  void add(Term.Registered term) {
    registry.put(term.uri(), term);
  }

  void remove(Term.Registered term) {
    registry.remove(term.uri());
  }

  public Term.@Nullable Placeholder placeholder(Term.Placeholder.Subject subject) {
    return placeholders.get(subject);
  }

  void add(Term.Placeholder placeholder) {
    placeholders.put(placeholder.subject(), placeholder);
  }

  void remove(Term.Placeholder placeholder) {
    placeholders.remove(placeholder.subject());
  }
}
