package tollgate.cli.user;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import tollgate.cli.Failure;
import tollgate.cli.ReceiptText;
import tollgate.client.Published;
import tollgate.codec.Hash;
import tollgate.kernel.Program;
import tollgate.protocol.Import;
import tollgate.protocol.Name;
import tollgate.prover.ImportSpec;
import tollgate.prover.Imports;

/** What the imports of a service's new code mean: those that it has pinned, and any new ones. */
final class UpgradeImports {
  private final Name name;
  private final Published service;
  private final Map<String, String> publishers;
  private final Session session;
  private final List<String> old;

  /** By the names that the code has for them. */
  private final Map<String, Published> live;

  private final Map<String, Import> added = new LinkedHashMap<>();

  /** {@code publishers} has what was given for each new import. */
  UpgradeImports(Name name, Published service, Map<String, String> publishers, Session session) {
    Program last = service.running().orElseThrow().program();
    this.name = name;
    this.service = service;
    this.publishers = publishers;
    this.session = session;
    this.old = last.header().imports().stream().map(it -> it.name()).toList();
    this.live = LiveService.pinnedBy(last, service.imports(), session);
  }

  Imports forProver() {
    return Imports.NONE
        .orLookup(spec -> find(spec).map(Published::type))
        .withPublishers(spec -> find(spec).flatMap(Published::running))
        .withPins(spec -> find(spec).map(_ -> added.get(spec.name())).map(Import::added));
  }

  /** The new pins, and who has power over them. */
  List<String> describe() {
    for (String given : publishers.keySet()) {
      if (!added.containsKey(given)) {
        throw Failure.of("bad-arguments", "the code adds no import " + given);
      }
    }
    List<String> rows = new ArrayList<>();
    added.values().forEach(it -> rows.add(TermsReport.rowOf(it)));
    rows.addAll(Powers.overImports(List.copyOf(added.values()), session));
    if (!added.isEmpty()) {
      rows.add(
          ReceiptText.row(
              "warning", "each call through it now reaches more services, and 16 is the most"));
    }
    return rows;
  }

  private Optional<Published> find(ImportSpec spec) {
    if (!old.contains(spec.name()) && !live.containsKey(spec.name())) {
      try {
        lookUp(spec);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    return Optional.ofNullable(live.get(spec.name()));
  }

  private void lookUp(ImportSpec spec) throws IOException {
    String given = publishers.getOrDefault(spec.name(), "");
    Hash publisher = given.isEmpty() ? name.publisher() : References.publisher(given);
    Name wanted = new Name(publisher, spec.label(service.intent().orElseThrow().readArguments()));
    Optional<Hash> pin = References.pin(given);
    session
        .ifPublished(wanted, 0)
        .filter(it -> pin.map(it.deployment()::equals).orElse(true))
        .ifPresent(
            it -> {
              live.put(spec.name(), it);
              added.put(spec.name(), new Import(wanted, it.deployment()));
            });
  }
}
