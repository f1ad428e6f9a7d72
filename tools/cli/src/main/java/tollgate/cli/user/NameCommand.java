package tollgate.cli.user;

import static java.util.stream.Collectors.toMap;
import static tollgate.cli.ReceiptText.row;

import java.io.IOException;
import java.util.Map;
import java.util.Optional;
import java.util.StringJoiner;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import tollgate.cli.Action;
import tollgate.cli.Console;
import tollgate.client.Subject;
import tollgate.client.http.Call;
import tollgate.codec.TextForm;
import tollgate.schema.JsonValue;

@Command(name = "name", description = "Shows a published name's interface and source.")
final class NameCommand implements Action {
  @Mixin PublishedName published;

  @Mixin Target target;

  @Override
  public int run(Console console) throws IOException {
    Call call = Call.get(Subject.name(published.name()).path());
    try (var _ = target) {
      JsonValue name =
          Session.await(
              target
                  .session()
                  .client()
                  .agreed(validator -> validator.json(call), NameCommand::gistOf));
      StringJoiner lines = new StringJoiner("\n").add(published.label);
      lines.add(row("publisher", TextForm.ADDRESS.format(name.get("publisher").hash())));
      lines.add(row("deployment", name.get("deployment").text()));
      lines.add(row("program", name.get("program").get("hash").text()));
      name.get("messages")
          .list(NameCommand::describe)
          .forEach(each -> lines.add(row("takes", each)));
      lines.add(
          "\nIts source, by its author's word. Validators check the proof, never the source.\n");
      console.result(name, lines.add(name.get("program").get("source").text()).toString());
    }
    return OK;
  }

  /** All of it is printed, so all but its height must be borne out. */
  private static Map<String, ?> gistOf(JsonValue name) {
    return name.fields().entrySet().stream()
        .filter(field -> !field.getKey().equals("height"))
        .collect(toMap(Map.Entry::getKey, field -> Optional.ofNullable(field.getValue().plain())));
  }

  private static String describe(JsonValue message) {
    String fields = String.join(", ", message.get("fields").list(JsonValue::text));
    return "(" + fields + ") for a toll of " + message.get("toll").text();
  }
}
