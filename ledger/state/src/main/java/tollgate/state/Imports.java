package tollgate.state;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;
import tollgate.codec.HashIndex;
import tollgate.machine.Machine;
import tollgate.machine.Publication;
import tollgate.machine.state.Directory;
import tollgate.protocol.Name;
import tollgate.runtime.Deployed;
import tollgate.runtime.Listing;
import tollgate.runtime.Services;

/**
 * The names that one cut's deployments import or publish, as they were before it. Each is looked up
 * once.
 */
final class Imports {
  private static final class Label {
    final Hash key;
    @Nullable Publication publication;

    /** Whether the machine has read it, so that asking there first costs nothing. */
    boolean isPrefetched;

    boolean isServicePrefetched;
    @Nullable Listing listing;
    @Nullable Deployed service;

    Label(Hash key) {
      this.key = key;
    }
  }

  private final Machine machine;
  private final Services services;
  private final HashIndex keys;
  private final List<Label> labels = new ArrayList<>();
  private final Set<Hash> passedOver = new HashSet<>();
  private final Set<Hash> lacking = new HashSet<>();

  Imports(Machine machine, Services services, int expected) {
    this.keys = new HashIndex(expected);
    this.services = services;
    this.machine = machine;
  }

  /** What all methods here know a name by. */
  static Hash keyOf(Name name) {
    return Directory.labelKey(name.publisher(), name.label());
  }

  /** Has a delayed deployment's imports left alone in this cut. */
  void passOver(Hash deployment) {
    passedOver.add(deployment);
  }

  boolean mayLoadFor(Hash deployment) {
    return passedOver.isEmpty() || !passedOver.contains(deployment);
  }

  /** Notes that the merge did not find one of a deployment's imports. */
  void onMissingFor(Hash deployment) {
    lacking.add(deployment);
  }

  boolean isMissingFor(Hash deployment) {
    return lacking.contains(deployment);
  }

  /** Overlaps the reads that some names will need. */
  void prefetch(List<Wanted> names) {
    List<Hash> unread = new ArrayList<>(names.size());
    for (Wanted name : names) {
      int known = labels.size();
      Label label = labelOf(name.key());
      if (labels.size() > known) {
        label.isPrefetched = true;
        unread.add(label.key);
      }
    }
    machine.prefetch(unread);
  }

  /** The same for names that are to be published, each of which must be free in both engines. */
  void prefetchNew(List<Wanted> names) {
    prefetch(names);
    List<Hash> labelKeys = names.stream().map(Wanted::key).toList();
    machine.prefetchKept(labelKeys);
    services.prefetchLabels(labelKeys);
  }

  /** The same for the services that direct calls import. */
  void prefetchServices(List<Wanted> wanted) {
    List<Hash> unread = new ArrayList<>(wanted.size());
    List<Hash> pins = new ArrayList<>(wanted.size());
    for (Wanted each : wanted) {
      Label label = labelOf(each.key());
      if (!label.isServicePrefetched) {
        label.isServicePrefetched = true;
        unread.add(label.key);
        pins.add(each.pin());
      }
    }
    services.prefetch(unread, pins);
  }

  /** The program that {@link #published} or {@link #service} would have to load. */
  Optional<Directory.ProgramSize> programBehind(Hash key) {
    Label label = labelOf(key);
    return label.isPrefetched
        ? machine.programBehind(label.key).or(() -> listing(label).map(Listing::size))
        : listing(label).map(Listing::size).or(() -> machine.programBehind(label.key));
  }

  /** The service under a name, even if it has ended. */
  @Nullable Deployed service(Hash key) {
    Label label = labelOf(key);
    if (label.service == null) {
      label.service = listing(label).map(services::find).orElse(null);
    }
    return label.service;
  }

  @Nullable Publication published(Hash key) {
    Label label = labelOf(key);
    if (label.publication == null) {
      label.publication = machine.published(label.key).orElse(null);
    }
    return label.publication;
  }

  private Optional<Listing> listing(Label label) {
    if (label.listing == null) {
      label.listing = services.listing(label.key);
    }
    return Optional.ofNullable(label.listing);
  }

  private Label labelOf(Hash key) {
    int number = keys.number(key);
    if (number == labels.size()) {
      labels.add(new Label(key));
    }
    return labels.get(number);
  }
}
