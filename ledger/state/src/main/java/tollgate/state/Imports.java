package tollgate.state;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;
import tollgate.machine.Machine;
import tollgate.machine.Publication;
import tollgate.machine.state.Directory;
import tollgate.protocol.Import;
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

    @Nullable Deployed service;

    Label(Name name) {
      key = Directory.labelKey(name.publisher(), name.label());
    }
  }

  private final Machine machine;
  private final Services services;
  private final Map<Name, Label> labels = new HashMap<>();
  private final Set<Hash> passedOver = new HashSet<>();

  Imports(Machine machine, Services services) {
    this.services = services;
    this.machine = machine;
  }

  /** Has a delayed deployment's imports left alone in this cut. */
  void passOver(Hash deployment) {
    passedOver.add(deployment);
  }

  boolean mayLoadFor(Hash deployment) {
    return !passedOver.contains(deployment);
  }

  /** Overlaps the reads that some names will need. */
  void prefetch(List<Name> names) {
    List<Hash> keys = new ArrayList<>(names.size());
    for (Name name : names) {
      int known = labels.size();
      Label label = labelOf(name);
      if (labels.size() > known) {
        label.isPrefetched = true;
        keys.add(label.key);
      }
    }
    machine.prefetch(keys);
  }

  /** The same for the services that direct calls import. */
  void prefetchServices(List<Import> wanted) {
    List<Hash> keys = new ArrayList<>(wanted.size());
    List<Hash> pins = new ArrayList<>(wanted.size());
    for (Import each : wanted) {
      keys.add(labelOf(each.name()).key);
      pins.add(each.pin());
    }
    services.prefetch(keys, pins);
  }

  /** The program that {@link #published} or {@link #service} would have to load. */
  Optional<Directory.ProgramSize> programBehind(Name name) {
    Label label = labelOf(name);
    return label.isPrefetched
        ? machine.programBehind(label.key).or(() -> listing(label).map(Listing::size))
        : listing(label).map(Listing::size).or(() -> machine.programBehind(label.key));
  }

  /** The service under a name, even if it has ended. */
  @Nullable Deployed service(Name name) {
    Label label = labelOf(name);
    if (label.service == null) {
      label.service = listing(label).map(services::find).orElse(null);
    }
    return label.service;
  }

  @Nullable Publication published(Name name) {
    Label label = labelOf(name);
    if (label.publication == null) {
      label.publication = machine.published(label.key).orElse(null);
    }
    return label.publication;
  }

  private Optional<Listing> listing(Label label) {
    return Optional.ofNullable(services.listing(label.key));
  }

  private Label labelOf(Name name) {
    return labels.computeIfAbsent(name, Label::new);
  }
}
