package tollgate.cli.user;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tollgate.cli.Action;
import tollgate.cli.Console;
import tollgate.cli.Failure;
import tollgate.cli.ReceiptText;
import tollgate.client.StateQuery;
import tollgate.kernel.Data;
import tollgate.machine.value.Printer;
import tollgate.machine.value.Value;
import tollgate.prover.Literals;
import tollgate.schema.ContractState;
import tollgate.schema.ContractState.Field;

@Command(
    name = "state",
    description = "Lists the messages that wait inside the contract that publishes a name.")
final class StateCommand implements Action {
  @Mixin PublishedName published;

  @Option(names = "--channel", paramLabel = "NAME", description = "One of its outermost `new`.")
  @Nullable String channel;

  @Option(
      names = "--key",
      paramLabel = "LITERAL",
      description = "Only those with this first field, such as 7, '\"L1\"' or tg1....")
  @Nullable String key;

  @Option(names = "--limit", paramLabel = "N", description = "Default: 50.")
  int limit = 50;

  @Option(names = "--cursor", description = "Go on from where an earlier call stopped.")
  @Nullable String cursor;

  @Option(names = "--min-height", paramLabel = "H", description = "Accept nothing older.")
  long minHeight;

  @Mixin Target target;

  @Override
  public int run(Console console) throws IOException {
    Failure.checkRange("--limit", limit, 1, ContractState.MESSAGES_MAX);
    StateQuery query =
        new StateQuery(
            published.name(),
            Optional.ofNullable(channel),
            Optional.ofNullable(key).map(Literals::parse),
            Optional.ofNullable(cursor),
            limit);
    try (var _ = target) {
      ContractState state = Session.await(target.session().client().state(query, minHeight));
      StringJoiner lines = new StringJoiner("\n");
      lines.add(
          "deployment "
              + state.deployment()
              + " at height "
              + state.height()
              + ", by the validators' word");
      for (ContractState.Message message : state.messages()) {
        List<String> fields = message.fields().stream().map(StateCommand::describe).toList();
        lines.add(ReceiptText.row(message.channel(), String.join(", ", fields)));
      }
      state.cursor().ifPresent(next -> lines.add("For more, add: --cursor " + next));
      console.result(state.toJson(), lines.toString());
    }
    return OK;
  }

  private static String describe(Field field) {
    return switch (field) {
      case Field.Value(Data data) -> Printer.escaped(Value.of(data));
      case Field.Tokens(long count) -> ReceiptText.count(count) + " tokens";
      case Field.Printed(String text) -> text;
    };
  }
}
