package tollgate.cli.user;

import static tollgate.cli.ReceiptText.row;

import java.io.IOException;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import tollgate.cli.Action;
import tollgate.cli.Console;
import tollgate.cli.Failure;
import tollgate.client.Published;
import tollgate.client.Subject;
import tollgate.client.ValidatorApi;
import tollgate.client.http.Call;
import tollgate.codec.TextForm;
import tollgate.kernel.Notation;
import tollgate.kernel.Shape;
import tollgate.protocol.Name;
import tollgate.schema.JsonValue;

@Command(
    name = "name",
    description = "Shows a published name's interface, and verifies its contract's terms.")
final class NameCommand implements Action {
  @Mixin PublishedName published;

  @Mixin Target target;

  private record Answer(JsonValue json, Published published) {
    /** All but its height must be borne out. */
    Map<String, ?> gist() {
      return json.fields().entrySet().stream()
          .filter(field -> !field.getKey().equals("height"))
          .collect(
              Collectors.toMap(
                  Map.Entry::getKey, field -> Optional.ofNullable(field.getValue().plain())));
    }
  }

  @Override
  public int run(Console console) throws IOException {
    Name name = published.name();
    try (var _ = target) {
      Session session = target.session();
      Answer answer = Session.await(session.client().agreed(it -> ask(it, name), Answer::gist));
      Published found = answer.published();
      TermsReport first =
          TermsReport.of(
              RunningContract.behind(found)
                  .orElseThrow(
                      () -> Failure.of("bad-program", "this release cannot read its program")),
              session);
      Optional<TermsReport> upgrade =
          found
              .upgrade()
              .flatMap(id -> RunningContract.upgradeOf(found, id, session))
              .map(it -> TermsReport.of(it, session));
      Optional<TermsReport> posted =
          RunningContract.postedFor(found, session).map(it -> TermsReport.of(it, session));
      Map<String, @Nullable Object> json = new LinkedHashMap<>(answer.json().fields());
      json.putAll(first.toJson());
      json.put("upgradeTerms", upgrade.map(TermsReport::toJson));
      json.put("postedTerms", posted.map(TermsReport::toJson));
      String next =
          posted.map(it -> "\n\nThe code that is posted:\n" + it.rows() + it.source()).orElse("");
      console.result(json, describe(name, answer, first, upgrade) + next);
    }
    return OK;
  }

  private static CompletableFuture<Answer> ask(ValidatorApi validator, Name name) {
    return validator
        .json(Call.get(Subject.name(name).path()))
        .thenApply(json -> new Answer(json, validator.publishedIn(json)));
  }

  private static String describe(
      Name name, Answer answer, TermsReport first, Optional<TermsReport> upgrade) {
    Published found = answer.published();
    StringJoiner lines = new StringJoiner("\n").add(name.label());
    lines.add(row("publisher", TextForm.ADDRESS.format(name.publisher())));
    found.type().shapes().forEach(shape -> lines.add(row("takes", describe(shape))));
    answer
        .json()
        .find("address")
        .ifPresent(it -> lines.add(row("address", TextForm.ADDRESS.format(it.hash()))));
    answer
        .json()
        .find("endsAtMs")
        .ifPresent(
            it -> {
              lines.add(row("open until", Instant.ofEpochMilli(it.nat())));
              lines.add(
                  row(
                      "",
                      "or less, if its code ends it. Another can then take its name, so call it as"));
              lines.add(
                  row("", TextForm.ADDRESS.format(name.publisher()) + "@" + found.deployment()));
            });
    answer
        .json()
        .find("bornAtHeight")
        .ifPresent(it -> lines.add(row("born at", "height " + it.nat())));
    lines.add(first.rows());
    found
        .running()
        .map(it -> it.program().service())
        .ifPresent(
            service ->
                service
                    .assets()
                    .forEach(
                        it ->
                            lines.add(
                                row(
                                    "asset",
                                    Shown.name(it.name())
                                        + ", with the id "
                                        + it.idIn(found.deployment())))));
    LiveService.upgradeRows("now ", found).forEach(lines::add);
    if (found.type().isUpgradable()) {
      lines.add(row("upgradable", "its publisher can replace its code, and so take what it holds"));
    }
    if (found.upgrade().isPresent()) {
      lines.add("\nIt has been upgraded, and its calls now go to:");
      lines.add(
          upgrade
              .map(TermsReport::rows)
              .orElse(
                  row("deployment", found.upgrade().get() + ", of which nothing more is known")));
    }
    return lines + first.source() + upgrade.map(TermsReport::source).orElse("");
  }

  private static String describe(Shape message) {
    return message.fields().stream().map(Notation::of).collect(Collectors.joining(", ", "(", ")"))
        + " for a toll of "
        + Notation.tollOf(message);
  }
}
