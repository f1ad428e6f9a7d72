package tollgate.cli.reference;

import static java.util.stream.Collectors.joining;
import static tollgate.cli.reference.Page.code;

import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import tollgate.cli.Call;
import tollgate.kernel.Limits;
import tollgate.kernel.service.ServiceLimits;
import tollgate.machine.value.Fault;
import tollgate.node.config.Setting;
import tollgate.protocol.Deployment;
import tollgate.protocol.Genesis;
import tollgate.protocol.Intent;
import tollgate.protocol.Invalid;
import tollgate.protocol.Name;
import tollgate.protocol.Policy;
import tollgate.protocol.Purse;
import tollgate.protocol.Refusal;
import tollgate.protocol.Window;
import tollgate.schema.Balances;
import tollgate.schema.Batch;
import tollgate.schema.Cuts;
import tollgate.schema.ErrorCode;
import tollgate.schema.Json;
import tollgate.schema.JsonValue;
import tollgate.validator.answer.Unavailable;

/** Writes the pages of docs/reference from the code's own help, schema, constants and comments. */
final class Reference {
  private static final Pattern SUBCOMMAND = Pattern.compile("(?m)^  ([a-z][a-z-]*)");
  private static final Pattern METRIC = Pattern.compile("# HELP (\\S+) (.*)\n# TYPE \\1 (\\w+)");

  /** These appear only once they have counted something. */
  private static final String DIAGNOSTICS = "tollgate_consensus_";

  private Reference() {}

  static Page commands() {
    Page page = new Page("Commands").paragraph("[The manual](../cli.md) shows them in use.");
    addHelp(page, List.of());
    return page;
  }

  private static void addHelp(Page page, List<String> words) {
    String help = Call.of(followedBy(words, "--help").toArray()).out().stripTrailing();
    page.heading(("tollgate " + String.join(" ", words)).strip());
    page.paragraph("```\n" + help + "\n```");
    int list = help.indexOf("\nCommands:\n");
    if (list >= 0) {
      SUBCOMMAND
          .matcher(help.substring(list))
          .results()
          .forEach(found -> addHelp(page, followedBy(words, found.group(1))));
    }
  }

  private static List<String> followedBy(List<String> words, String last) {
    return Stream.concat(words.stream(), Stream.of(last)).toList();
  }

  static Page routes(JsonValue openApi) {
    List<List<String>> routes = new ArrayList<>();
    for (Map.Entry<String, JsonValue> path : openApi.get("paths").fields().entrySet()) {
      for (String method : List.of("get", "post")) {
        String route = code(method.toUpperCase(Locale.ROOT) + " " + path.getKey());
        path.getValue()
            .find(method)
            .map(it -> List.of(route, it.get("summary").text(), queryOf(it, openApi)))
            .ifPresent(routes::add);
      }
    }
    return new Page("HTTP routes")
        .paragraph(
            "`GET /v1/openapi.json` describes every parameter and field, and"
                + " [the API's rules](../../network/api/README.md) the formats and limits.")
        .table(List.of("Route", "Does", "Query"), routes);
  }

  private static String queryOf(JsonValue operation, JsonValue openApi) {
    JsonValue shared = openApi.get("components").get("parameters");
    return operation.find("parameters").stream()
        .flatMap(all -> all.list(it -> it).stream())
        .map(
            it -> it.find("$ref").map(to -> shared.get(to.text().replaceAll(".*/", ""))).orElse(it))
        .filter(it -> it.get("in").text().equals("query"))
        .map(it -> code(it.get("name").text()))
        .collect(joining(", "));
  }

  static Page errors() {
    Comments comments = new Comments(ErrorCode.class);
    List<List<String>> codes =
        Stream.of(ErrorCode.values())
            .map(it -> List.of(code(Json.word(it)), "" + it.httpStatus(), comments.on(it.name())))
            .toList();
    Page page =
        new Page("Errors")
            .paragraph("Codes and reasons stay the same across releases. Messages do not.")
            .heading("The API")
            .paragraph("An error is `{\"error\": {\"code\", \"reason\", \"message\"}}`.")
            .table(List.of("Code", "Status", "Means"), codes);
    addCodes(page, "Invalid", "The reasons of the code `invalid`.", Invalid.class);
    addCodes(
        page,
        "Not admitted",
        "The `reason` of an error: why a validator will not take a deployment, or a read, now.",
        Unavailable.Reason.class);
    addCodes(page, "Refusals", "In a `refused` receipt. Nothing was charged.", Refusal.class);
    addCodes(page, "Faults", "In a `faulted` receipt, or a `follow-up`.", Fault.Reason.class);
    return page;
  }

  /** The type is an enum or a sealed interface, whose members are named as their codes are. */
  private static void addCodes(Page page, String title, String about, Class<?> type) {
    Comments comments = new Comments(type);
    Stream<String> members =
        type.isEnum()
            ? Stream.of(type.getEnumConstants()).map(Object::toString)
            : Stream.of(type.getPermittedSubclasses()).map(Class::getSimpleName);
    List<List<String>> rows = members.map(it -> List.of(codeOf(it), comments.on(it))).toList();
    page.heading(title).paragraph(about).table(List.of("Code", "Means"), rows);
  }

  private static String codeOf(String member) {
    return code(member.replaceAll("_|(?<=[a-z])(?=[A-Z])", "-").toLowerCase(Locale.ROOT));
  }

  static Page limits() throws IllegalAccessException {
    Page page =
        new Page("Limits")
            .paragraph(
                "These are the limits that a user can meet. Those of"
                    + " [a cut](../../calculus/machine/README.md#limits),"
                    + " [the API's server](../../network/api/README.md#limits) and"
                    + " [consensus](../../network/consensus/README.md#limits) stand beside their code.");
    addLimits(page, "Services", ServiceLimits.class);
    addLimits(page, "Deployments", Deployment.class, Intent.class, Window.class, Name.class);
    addLimits(page, "Purses", Policy.class, Purse.class, Genesis.class);
    addLimits(page, "Requests", Batch.class, Balances.class, Cuts.class);
    addLimits(page, "Programs and values", Limits.class);
    return page;
  }

  private static void addLimits(Page page, String title, Class<?>... owners)
      throws IllegalAccessException {
    List<List<String>> rows = new ArrayList<>();
    for (Class<?> owner : owners) {
      Comments comments = new Comments(owner);
      for (Field field : owner.getFields()) {
        String name = field.getName();
        if (name.endsWith("_MAX")) {
          String unit = name.contains("BYTES") ? " bytes" : name.contains("_MS_") ? " ms" : "";
          String most = String.format(Locale.ROOT, "%,d", field.getLong(null)) + unit;
          rows.add(List.of(comments.on(name), most));
        }
      }
    }
    page.heading(title).table(List.of("What", "At most"), rows);
  }

  static Page settings() {
    Comments comments = new Comments(Setting.class);
    List<List<String>> rows =
        Stream.of(Setting.values())
            .map(it -> List.of(code(it.key()), comments.on(it.name())))
            .toList();
    return new Page("Settings")
        .paragraph(comments.on(Setting.class.getSimpleName()))
        .table(List.of("Setting", "Means"), rows);
  }

  static Page metrics(String scraped) {
    List<List<String>> rows =
        METRIC
            .matcher(scraped)
            .results()
            .filter(it -> !it.group(1).startsWith(DIAGNOSTICS))
            .map(it -> List.of(code(it.group(1)), it.group(3), it.group(2)))
            .toList();
    return new Page("Metrics")
        .paragraph(
            "`GET /metrics` gives these in Prometheus's text format. It also has counters named "
                + code(DIAGNOSTICS + "…")
                + ", which are for those who work on the code.")
        .table(List.of("Name", "Type", "Help"), rows);
  }
}
