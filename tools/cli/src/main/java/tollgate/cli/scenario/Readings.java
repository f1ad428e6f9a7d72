package tollgate.cli.scenario;

import java.util.List;
import java.util.Optional;
import tollgate.codec.Hash;
import tollgate.kernel.Data;
import tollgate.kernel.service.Service;
import tollgate.kernel.service.Type;
import tollgate.runtime.Query;
import tollgate.runtime.Reply;

/** What a test can see and a contract cannot: balances, and other services' cells and tables. */
final class Readings {
  static final List<String> OF_PURSES = List.of("balance", "gain", "held");

  private Readings() {}

  static Value ofPurse(Stage stage, String what, Hash address) {
    return Value.of(
        switch (what) {
          case "balance" -> stage.sandbox.ledger().balance(address);
          case "gain" -> stage.gain(address);
          default -> stage.sandbox.ledger().held(address);
        });
  }

  /** A table is a list of its keys and rows. */
  static Value ofService(Stage stage, String service, String member) {
    Service declared = stage.declared(service);
    Optional<Value> cell =
        declared.cells().stream()
            .filter(it -> it.name().equals(member))
            .findFirst()
            .map(
                it -> new Value(read(stage, service, new Query.Cell(member)), it.type().counted()));
    return cell.or(
            () ->
                declared.tables().stream()
                    .filter(it -> it.name().equals(member))
                    .findFirst()
                    .map(it -> rows(stage, service, it)))
        .orElseThrow(() -> new Unmet(service + " has no cell or table " + member));
  }

  private static Value rows(Stage stage, String service, Service.Table table) {
    Data rows =
        read(stage, service, new Query.Rows(table.name(), List.of(), null, Query.Rows.ROWS_MAX));
    // Few sizes, so that few blocks are compiled.
    int bound = 2 * Integer.highestOneBit(Math.max(8, rows.children().size()));
    return new Value(rows, Type.list(Type.tuple(table.key(), table.value().counted()), bound));
  }

  private static Data read(Stage stage, String service, Query query) {
    return switch (stage.sandbox.ledger().read(stage.service(service).pinned().name(), query)) {
      case Reply.Answer it when it.hasMore() ->
          throw new Unmet("the table is too large to be one value. Use a view");
      case Reply.Answer it -> it.value();
      case Reply.Failure it -> throw new Unmet(it.message());
    };
  }
}
