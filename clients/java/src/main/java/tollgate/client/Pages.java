package tollgate.client;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BinaryOperator;
import tollgate.codec.Hash;
import tollgate.kernel.Data;
import tollgate.kernel.service.AssetAccount;
import tollgate.protocol.Name;
import tollgate.schema.Asset;
import tollgate.schema.AssetBalances;
import tollgate.schema.ContractState;
import tollgate.schema.ErrorCode;
import tollgate.schema.RowProof;
import tollgate.schema.ServiceAnswer;
import tollgate.schema.ServiceQuery;

/** Reads of contracts and services. Those from {@link Client#hold} all come from one height. */
public final class Pages {
  /** Release 0.7.0 takes the path of proved rows for that of a longer label. */
  private static final ErrorCode NO_ROUTE = ErrorCode.WRONG_METHOD;

  private final Client client;
  private final Heights heights;

  Pages(Client client, Heights heights) {
    this.client = client;
    this.heights = heights;
  }

  /** The held height, or the least that {@link Client#atNewest} takes. */
  public long height() {
    return heights.min();
  }

  /** See {@link Client#query}. */
  public CompletableFuture<ServiceAnswer> query(Name service, ServiceQuery query) {
    return query instanceof ServiceQuery.Rows rows
        ? page(service, rows).thenApply(RowPage::answer)
        : borneOut(service, query);
  }

  /** A page of a table, with the proof that has been checked. */
  public CompletableFuture<RowPage> page(Name service, ServiceQuery.Rows query) {
    return client
        .proved(0, validator -> validator.rows(service, query, heights))
        .exceptionallyCompose(
            thrown ->
                ApiException.problemOf(thrown).code() == NO_ROUTE
                    ? fromOldValidators(service, query, thrown)
                    : CompletableFuture.failedFuture(thrown));
  }

  /** Only a certified checkpoint shows that there may be any, so no liar can do without a proof. */
  private CompletableFuture<RowPage> fromOldValidators(
      Name service, ServiceQuery.Rows query, Throwable refusal) {
    return client
        .proved(0, ValidatorApi::fresh)
        .thenCompose(
            now ->
                now.rules() < RowProof.RULES_OF_ALL
                    ? borneOut(service, query).thenApply(it -> new RowPage(it, Optional.empty()))
                    : CompletableFuture.failedFuture(refusal));
  }

  private CompletableFuture<ServiceAnswer> borneOut(Name service, ServiceQuery query) {
    return client.readUntil(
        validator -> validator.query(service, query, heights),
        Agreement.dated(
            client.dispatch().sample(),
            it -> List.of(it.deployment(), it.value(), it.more()),
            it -> new Agreement.Moment(it.height())));
  }

  /** See {@link Client#rows}. */
  public CompletableFuture<ServiceAnswer> rows(Name service, String table, List<Data> under) {
    if (!heights.isExact()) {
      return client.rows(service, table, under, heights.min());
    }
    return rowsAfter(new ArrayList<>(), service, table, under);
  }

  private CompletableFuture<ServiceAnswer> rowsAfter(
      List<Data> rows, Name service, String table, List<Data> under) {
    Optional<Data> after =
        rows.isEmpty() ? Optional.empty() : Optional.of(rows.getLast().children().getFirst());
    return query(service, new ServiceQuery.Rows(table, under, after, ServiceQuery.Rows.MAX))
        .thenCompose(
            page -> {
              rows.addAll(page.value().children());
              return page.more()
                  ? rowsAfter(rows, service, table, under)
                  : CompletableFuture.completedFuture(
                      new ServiceAnswer(
                          page.height(), page.deployment(), new Data.ListOf(rows), false));
            });
  }

  /** See {@link Client#state}. */
  public CompletableFuture<ContractState> state(StateQuery query) {
    StateQuery asked = query.cursor().map(it -> query.from(placeIn(it))).orElse(query);
    return client
        .readUntil(
            validator -> validator.state(asked, heights),
            Agreement.dated(
                client.dispatch().sample(),
                it -> List.of(it.deployment(), it.messages(), it.cursor()),
                it -> new Agreement.Moment(it.height())))
        .thenApply(Pages::withHeightInCursor);
  }

  private String placeIn(String text) {
    PageCursor cursor = PageCursor.parse(text);
    if (heights.isExact() && cursor.height().orElse(height()) != height()) {
      throw new IllegalArgumentException("the cursor is of another height than " + height());
    }
    return cursor.place();
  }

  private static ContractState withHeightInCursor(ContractState page) {
    Optional<String> cursor = page.cursor().map(it -> new PageCursor(page.height(), it).toString());
    return new ContractState(page.height(), page.deployment(), page.messages(), cursor);
  }

  /**
   * See {@link Client#assets}.
   *
   * @param after {@link Hash#ZERO}, or the last asset of the page before
   */
  public CompletableFuture<AssetBalances> assets(Hash address, Hash after) {
    return client.readUntil(
        validator -> validator.assets(address, after, heights),
        new Agreement<>(
            client.dispatch().sample(),
            it -> List.of(it.more(), it.accounts().stream().map(AssetAccount::asset).toList()),
            BinaryOperator.maxBy(Comparator.comparingLong(AssetBalances::height))));
  }

  /** See {@link Client#asset}. */
  public CompletableFuture<Asset> asset(Hash id) {
    return client.readUntil(
        validator -> validator.asset(id, heights),
        Agreement.dated(
            client.dispatch().sample(),
            it -> List.of(it.identity(), it.supply(), it.held()),
            it -> new Agreement.Moment(it.height())));
  }
}
