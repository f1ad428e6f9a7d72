package tollgate.cli.user;

import static tollgate.cli.ReceiptText.row;

import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import tollgate.cli.Failure;
import tollgate.cli.language.ServiceTerms;
import tollgate.client.Published;
import tollgate.codec.TextForm;
import tollgate.kernel.Program;
import tollgate.kernel.service.Field;
import tollgate.kernel.service.Service;
import tollgate.kernel.service.ServiceLimits;
import tollgate.kernel.service.Signature;
import tollgate.kernel.service.Type;
import tollgate.protocol.Import;
import tollgate.protocol.Name;
import tollgate.schema.ServiceAnswer;
import tollgate.schema.ServiceQuery;

/** A service on a network, with the declarations by which its values are read and shown. */
record LiveService(Name name, Published found, Service declared, long minHeight, Session session) {
  static LiveService find(Name name, long minHeight, Session session) {
    Published found =
        Session.await(
            session.client().borneOut(it -> it.published(name, minHeight), Function.identity()));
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

  ServiceAnswer ask(ServiceQuery query) {
    ServiceAnswer answer = Session.await(session.client().query(name, query, minHeight));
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

  /** The services among some names, and those that they import in turn, each once. */
  static Map<Name, Published> reachedFrom(List<Name> first, Session session) {
    List<Name> names = new ArrayList<>(first);
    Map<Name, Published> services = new LinkedHashMap<>();
    for (int i = 0; i < Math.min(names.size(), ServiceLimits.FOOTPRINT_MAX); i++) {
      Published found = TollProbe.published(names.get(i), session.client()).orElse(null);
      if (found != null && isService(found)) {
        services.put(names.get(i), found);
        importsOf(found).stream().filter(it -> !names.contains(it)).forEach(names::add);
      }
    }
    return services;
  }

  /**
   * Who can replace the code of a service that is about to be called, or of any that it calls, and
   * what it can freeze.
   */
  static List<String> upgradeRowsThrough(String label, Published called, Session session) {
    List<String> rows = upgradeRows(Shown.quoted(label) + ": ", called);
    if (isService(called)) {
      for (Service.Asset asset : declaredBy(called).assets()) {
        if (asset.isFreezable()) {
          rows.add(
              row(
                  "freezable",
                  "%s issues %s, and %s"
                      .formatted(
                          Shown.quoted(label), Shown.name(asset.name()), ServiceTerms.FREEZING)));
        }
      }
      reachedFrom(importsOf(called), session)
          .forEach(
              (name, it) ->
                  rows.addAll(upgradeRows(Shown.quoted(name.label()) + ", which it calls: ", it)));
    }
    return rows;
  }

  /** The imports that still live, by the names that a program has for them. */
  static Map<String, Published> pinnedBy(Program importer, List<Import> pinned, Session session) {
    Map<String, Published> live = new LinkedHashMap<>();
    for (int i = 0; i < pinned.size(); i++) {
      Import wanted = pinned.get(i);
      String name = importer.header().imports().get(i).name();
      TollProbe.published(wanted.name(), session.client())
          .filter(it -> it.deployment().equals(wanted.pin()))
          .ifPresent(it -> live.put(name, it));
    }
    return live;
  }

  private static boolean isService(Published found) {
    return found.program().map(it -> it.program().service()).isPresent();
  }

  private static List<Name> importsOf(Published found) {
    return found.intent().stream().flatMap(it -> it.imports().stream()).map(Import::name).toList();
  }

  /** Who can replace a service's code as it stands, and what is posted. */
  static List<String> upgradeRows(String opening, Published found) {
    List<String> rows = new ArrayList<>();
    found
        .upgradable()
        .ifPresent(
            terms -> {
              rows.add(
                  row(
                      "upgradable",
                      opening
                          + ServiceTerms.upgrading(
                              TextForm.ADDRESS.format(terms.admin()), terms.noticeMs())));
              terms
                  .posted()
                  .ifPresent(
                      it ->
                          rows.add(
                              row(
                                  "posted",
                                  "program "
                                      + it.program()
                                      + " replaces its code at "
                                      + Instant.ofEpochMilli(it.dueMs()))));
            });
    return rows;
  }

  /** A row for each cell, table, method and view. */
  static List<String> describe(Service service) {
    List<String> rows = new ArrayList<>();
    service.cells().forEach(cell -> rows.add(row("cell", describe(cell))));
    service
        .tables()
        .forEach(
            it ->
                rows.add(
                    row("table", Shown.name(it.name()) + ": " + it.key() + " -> " + it.value())));
    service.published().forEach(it -> rows.add(row(it.isView() ? "view" : "method", describe(it))));
    return rows;
  }

  static String describe(Signature method) {
    return Shown.name(method.name())
        + method.parameters().stream()
            .map(LiveService::describe)
            .collect(Collectors.joining(", ", "(", ")"))
        + (method.result().equals(Type.UNIT) ? "" : ": " + method.result());
  }

  private static String describe(Field field) {
    return Shown.name(field.name()) + ": " + field.type();
  }
}
