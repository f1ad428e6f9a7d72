package tollgate.cli.scenario;

import java.util.List;
import java.util.Optional;
import tollgate.codec.Hash;
import tollgate.compiler.Outline;
import tollgate.kernel.Data;
import tollgate.kernel.service.AssetAccount;
import tollgate.kernel.service.Type;
import tollgate.protocol.Movements;
import tollgate.protocol.Supply;
import tollgate.runtime.Query;
import tollgate.runtime.Reply;
import tollgate.runtime.asset.Issue;
import tollgate.state.Ledger;

/** What a test can see and a contract cannot: balances, and other services' members. */
final class Readings {
  static final String ADDRESS = "address";
  private static final String SUPPLY = "supply";

  private Readings() {}

  static boolean isFunction(String name) {
    return List.of("balance", "gain", "held", "frozen", SUPPLY, ADDRESS).contains(name);
  }

  /**
   * All but {@code supply} and {@code address} take a party, and then an asset unless the token is
   * meant.
   */
  static Value of(Stage stage, String function, List<Phrase> arguments) {
    if (function.equals(ADDRESS) && arguments.size() == 1) {
      return Value.of(stage.address(arguments.getFirst().text()));
    } else if (function.equals(ADDRESS)) {
      throw new Unmet("write address(service)");
    } else if (function.equals(SUPPLY) && arguments.size() == 1) {
      return Value.of(
          supply(stage.sandbox.ledger(), hash(stage, arguments.getFirst(), Type.ASSET)));
    } else if (function.equals(SUPPLY)) {
      throw new Unmet("write supply(asset)");
    } else if (arguments.isEmpty() || arguments.size() > 2) {
      throw new Unmet("write %s(party) or %<s(party, asset)".formatted(function));
    }
    Hash party = hash(stage, arguments.getFirst(), Type.ADDRESS);
    Hash asset =
        arguments.size() == 1 ? Movements.TOKEN : hash(stage, arguments.getLast(), Type.ASSET);
    Ledger ledger = stage.sandbox.ledger();
    boolean isToken = asset.equals(Movements.TOKEN);
    AssetAccount account = ledger.account(asset, party);
    return switch (function) {
      case "balance" -> Value.of(isToken ? ledger.balance(party) : account.balance());
      case "gain" -> Value.of(isToken ? stage.gain(party) : account.balance());
      case "held" -> Value.of(isToken ? ledger.held(party) : account.held());
      default -> new Value(new Data.Bool(account.isFrozen()), Type.BOOL);
    };
  }

  private static long supply(Ledger ledger, Hash asset) {
    Supply tokens = ledger.checkpoint().supply();
    return asset.equals(Movements.TOKEN)
        ? tokens.genesis() - tokens.spent()
        : ledger.asset(asset).map(Issue::supply).orElse(0L);
  }

  private static Hash hash(Stage stage, Phrase phrase, Type type) {
    return Expression.valueOf(stage, phrase, type).address();
  }

  /** A table is a list of its keys and rows. */
  static Value ofService(Stage stage, String service, String member) {
    Outline declared = stage.outline(service);
    Optional<Value> cell =
        declared.cells().stream()
            .filter(it -> it.name().equals(member))
            .findFirst()
            .map(it -> new Value(read(stage, service, new Query.Cell(member)), it.counted()));
    return cell.or(
            () ->
                declared.tables().stream()
                    .filter(it -> it.name().equals(member))
                    .findFirst()
                    .map(it -> rows(stage, service, it)))
        .or(
            () ->
                Optional.ofNullable(stage.service(service).assets().get(member))
                    .map(id -> new Value(Value.of(id).data(), Type.ASSET)))
        .orElseThrow(() -> new Unmet(service + " has no cell, table or asset " + member));
  }

  private static Value rows(Stage stage, String service, Outline.Table table) {
    Data rows =
        read(stage, service, new Query.Rows(table.name(), List.of(), null, Query.Rows.ROWS_MAX));
    // Few sizes, so that few blocks are compiled.
    int bound = 2 * Integer.highestOneBit(Math.max(8, rows.children().size()));
    return new Value(rows, table.rows(bound));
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
