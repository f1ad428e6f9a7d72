package tollgate.cli.user;

import static tollgate.cli.ReceiptText.row;

import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import tollgate.cli.Failure;
import tollgate.client.Published;
import tollgate.client.RunningContract;
import tollgate.compiler.Outline;
import tollgate.kernel.Program;
import tollgate.kernel.service.Service;
import tollgate.kernel.service.ServiceLimits;
import tollgate.kernel.service.Type;
import tollgate.protocol.Import;
import tollgate.protocol.Name;
import tollgate.prover.Inspection;
import tollgate.schema.ServiceAnswer;
import tollgate.schema.ServiceQuery;

/** A service on a network, with the declarations by which its values are read and shown. */
record LiveService(Name name, Published found, Service declared, long minHeight, Session session) {
  static LiveService find(PublishedName published, long minHeight, Session session)
      throws IOException {
    Name name = published.name();
    Published found =
        Session.await(
            session.client().borneOut(it -> it.published(name, minHeight), Function.identity()));
    published.requirePin(found.deployment());
    return new LiveService(name, found, declaredBy(found), minHeight, session);
  }

  static Service declaredBy(Published found) {
    return found
        .running()
        .map(it -> it.program().service())
        .orElseThrow(
            () ->
                Failure.of(
                    "no-service",
                    "that is a plain contract, which has no methods, views, cells or tables"));
  }

  /** With the names in the source of the code that runs. */
  static Outline outline(Published found) {
    return Inspection.outline(declaredBy(found), found.running().orElseThrow().program().source());
  }

  ServiceAnswer ask(ServiceQuery query) {
    return checked(Session.await(session.client().query(name, query, minHeight)));
  }

  ServiceAnswer checked(ServiceAnswer answer) {
    if (!answer.deployment().equals(found.deployment())) {
      throw Failure.of("replaced", "another service has just taken that name. Ask again");
    }
    return answer;
  }

  static <T> T member(String kind, String wanted, List<T> members, Function<T, String> nameOf) {
    List<String> names = members.stream().map(nameOf).toList();
    if (!names.contains(wanted)) {
      String others = names.stream().map(Shown::name).collect(Collectors.joining(", "));
      throw Failure.of(
          "no-member",
          "the service has no %s %s. It has %s"
              .formatted(kind, wanted, names.isEmpty() ? "none" : others));
    }
    return members.get(names.indexOf(wanted));
  }

  /** What is published under some names, and all that it imports in turn, each once. */
  static Map<Name, Published> reachedFrom(List<Name> first, Session session) {
    List<Name> names = new ArrayList<>(first);
    Map<Name, Published> reached = new LinkedHashMap<>();
    for (int i = 0; i < Math.min(names.size(), ServiceLimits.FOOTPRINT_MAX); i++) {
      Published found = session.ifPublished(names.get(i), 0).orElse(null);
      if (found != null) {
        reached.put(names.get(i), found);
        RunningContract.importsBehind(found, session.lookups()).stream()
            .map(Import::name)
            .filter(it -> !names.contains(it))
            .forEach(names::add);
      }
    }
    return reached;
  }

  /** The imports that still live, by the names that a program has for them. */
  static Map<String, Published> pinnedBy(Program importer, List<Import> pinned, Session session) {
    Map<String, Published> live = new LinkedHashMap<>();
    for (int i = 0; i < pinned.size(); i++) {
      Import wanted = pinned.get(i);
      String name = importer.header().imports().get(i).name();
      TollProbe.published(wanted.name(), session)
          .filter(it -> it.deployment().equals(wanted.pin()))
          .ifPresent(it -> live.put(name, it));
    }
    return live;
  }

  /** A row for each cell, table, method and view. */
  static List<String> describe(Outline service) {
    List<String> rows = new ArrayList<>();
    service.cells().forEach(cell -> rows.add(row("cell", describe(cell))));
    service
        .tables()
        .forEach(
            it ->
                rows.add(
                    row(
                        "table",
                        Shown.name(it.name())
                            + ": "
                            + typeOf(it.key())
                            + " -> "
                            + typeOf(it.row()))));
    service.methods().forEach(it -> rows.add(row(it.isView() ? "view" : "method", describe(it))));
    return rows;
  }

  static String describe(Outline.Method method) {
    return Shown.name(method.name())
        + method.parameters().stream()
            .map(LiveService::describe)
            .collect(Collectors.joining(", ", "(", ")"))
        + (method.result().type().equals(Type.UNIT) ? "" : ": " + typeOf(method.result()));
  }

  private static String describe(Outline.Named field) {
    return Shown.name(field.name()) + ": " + typeOf(field);
  }

  static String typeOf(Outline.Named named) {
    return Shown.escaped(named.shown());
  }
}
