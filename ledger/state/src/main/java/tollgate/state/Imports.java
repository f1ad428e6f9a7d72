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
    final @Nullable Listing listing;
    @Nullable Deployed service;

    Label(Name name, Services services) {
      key = Directory.labelKey(name.publisher(), name.label());
      listing = services.listing(key);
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
      if (labels.size() > known && label.listing == null) {
        keys.add(label.key);
      }
    }
    machine.prefetch(keys);
  }

  /** The program that {@link #published} or {@link #service} would have to load. */
  Optional<Directory.ProgramSize> programBehind(Name name) {
    Label label = labelOf(name);
    return label.listing == null
        ? machine.programBehind(label.key)
        : Optional.of(label.listing.size());
  }

  /** The service under a name, even if it has ended. */
  @Nullable Deployed service(Name name) {
    Label label = labelOf(name);
    if (label.service == null && label.listing != null) {
      label.service = services.find(label.listing);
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

  private Label labelOf(Name name) {
    return labels.computeIfAbsent(name, _ -> new Label(name, services));
  }
}
