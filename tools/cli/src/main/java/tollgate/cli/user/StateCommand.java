package tollgate.cli.user;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tollgate.cli.Action;
import tollgate.cli.Console;
import tollgate.cli.Failure;
import tollgate.cli.ReceiptText;
import tollgate.client.ApiException;
import tollgate.client.StateQuery;
import tollgate.codec.Hash;
import tollgate.kernel.Data;
import tollgate.machine.value.Printer;
import tollgate.machine.value.Value;
import tollgate.prover.Literals;
import tollgate.schema.ContractState;
import tollgate.schema.ContractState.Field;
import tollgate.schema.Problem;
import tollgate.schema.ServiceQuery;

@Command(
    name = "state",
    description =
        "Lists a service's cells or rows, or the messages that wait inside a plain contract.")
final class StateCommand implements Action {
  static final String MORE = "For more, add: --cursor ";

  @Mixin PublishedName published;

  @Option(names = "--channel", paramLabel = "NAME", description = "One of its outermost `new`.")
  @Nullable String channel;

  @Option(names = "--table", paramLabel = "NAME", description = "A service's table.")
  @Nullable String table;

  @Option(
      names = "--key",
      paramLabel = "LITERAL",
      description =
          "Only those with this first field, such as 7, '\"L1\"' or tg1.... For a table, repeat it for each next field of the key.")
  List<String> key = new ArrayList<>();

  @Option(names = "--limit", paramLabel = "N", description = "Default: 50.")
  int limit = 50;

  @Option(
      names = "--cursor",
      description = "Go on from where an earlier call stopped, at the same height.")
  @Nullable String cursor;

  @Option(names = "--min-height", paramLabel = "H", description = "Accept nothing older.")
  long minHeight;

  @Mixin Target target;

  @Override
  public int run(Console console) throws IOException {
    Failure.checkRange(
        "--limit", limit, 1, table == null ? ContractState.MESSAGES_MAX : ServiceQuery.Rows.MAX);
    if (table == null ? key.size() > 1 : channel != null) {
      throw Failure.usage("give --channel with at most one --key, or --table for a service");
    }
    try (var _ = target) {
      if (table != null) {
        service(console).showRows(table, key, paging(), limit);
        return OK;
      }
      Optional<ContractState> plain = messages();
      if (plain.isPresent()) {
        published.requirePin(plain.get().deployment());
        show(plain.get(), console);
      } else if (channel == null && key.isEmpty() && cursor == null) {
        service(console).showCells();
      } else {
        throw Failure.usage("that is a service: give --table, or no option for its cells");
      }
    }
    return OK;
  }

  private Paging paging() {
    return Paging.of("--cursor", Optional.ofNullable(cursor), minHeight);
  }

  private ServiceState service(Console console) throws IOException {
    return new ServiceState(
        LiveService.find(published, minHeight, target.session()),
        console,
        new AssetNames(target, References::address));
  }

  /** Empty if the name is a service's. */
  private Optional<ContractState> messages() throws IOException {
    StateQuery query =
        new StateQuery(
            published.name(),
            Optional.ofNullable(channel),
            key.stream().findFirst().map(Literals::parse),
            Optional.ofNullable(cursor),
            limit);
    try {
      return Optional.of(
          paging()
              .read(target.session().client(), it -> it.state(query), it -> it.cursor().isPresent())
              .join());
    } catch (CompletionException e) {
      Problem problem = ApiException.problemOf(e);
      if (problem.reason().equals(Problem.IS_SERVICE)) {
        return Optional.empty();
      }
      throw Session.failureOf(problem);
    }
  }

  private static void show(ContractState state, Console console) {
    StringJoiner lines = heading(state.deployment(), state.height());
    for (ContractState.Message message : state.messages()) {
      List<String> fields = message.fields().stream().map(StateCommand::describe).toList();
      lines.add(ReceiptText.row(message.channel(), String.join(", ", fields)));
    }
    state.cursor().ifPresent(next -> lines.add(MORE + next));
    console.result(state.toJson(), lines.toString());
  }

  static StringJoiner heading(Hash deployment, long height) {
    return new StringJoiner("\n")
        .add("deployment " + deployment + " at height " + height + ", by the validators' word");
  }

  private static String describe(Field field) {
    return switch (field) {
      case Field.Value(Data data) -> Printer.escaped(Value.of(data));
      case Field.Tokens(long count) -> ReceiptText.count(count) + " tokens";
      case Field.Printed(String text) -> text;
    };
  }
}
