package tollgate.cli.user;

import static tollgate.cli.ReceiptText.row;

import java.io.IOException;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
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
import tollgate.cli.user.ContractReport.Standing;
import tollgate.client.Published;
import tollgate.client.RunningContract;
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
  private static final int FIRST_RULES_KEEPING_LABELS = 8;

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
      published.requirePin(found.deployment());
      RunningContract contract =
          RunningContract.behind(found)
              .orElseThrow(() -> Failure.of("bad-program", "this release cannot read its program"));
      ContractReport report =
          ContractReport.of(contract, List.of(Standing.of(name, found, session)), session);
      Map<String, @Nullable Object> json = new LinkedHashMap<>(answer.json().fields());
      json.putAll(report.toJson());
      if (console.isJson()) {
        json.put("reviewed", new Reviewed().withRunning(name, found, session.lookups()).toJson());
      }
      boolean isLabelKept =
          Session.await(Session.rules(session.client())) >= FIRST_RULES_KEEPING_LABELS;
      console.result(json, describe(name, answer, isLabelKept) + "\n" + report.text());
    }
    return OK;
  }

  private static CompletableFuture<Answer> ask(ValidatorApi validator, Name name) {
    return validator
        .json(Call.get(Subject.name(name).path()))
        .thenApply(json -> new Answer(json, validator.publishedIn(json)));
  }

  private static String describe(Name name, Answer answer, boolean isLabelKept) {
    Published found = answer.published();
    StringJoiner lines = new StringJoiner("\n").add(Shown.escaped(name.label()));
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
              String after =
                  isLabelKept
                      ? "Its label then stays taken. To pin it,"
                      : "Another can then take its name, so";
              lines.add(row("", "or less, if its code ends it. " + after + " call it as"));
              lines.add(
                  row("", TextForm.ADDRESS.format(name.publisher()) + "@" + found.deployment()));
            });
    answer
        .json()
        .find("bornAtHeight")
        .ifPresent(it -> lines.add(row("born at", "height " + it.nat())));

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
    return lines.toString();
  }

  private static String describe(Shape message) {
    return message.fields().stream().map(Notation::of).collect(Collectors.joining(", ", "(", ")"))
        + " for a toll of "
        + Notation.tollOf(message);
  }
}
