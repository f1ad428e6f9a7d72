package tollgate.api;

import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tollgate.api.http.Exchange;
import tollgate.api.http.Request;
import tollgate.api.http.Router;
import tollgate.api.http.Weight;
import tollgate.codec.Hash;
import tollgate.codec.MalformedException;
import tollgate.schema.ErrorCode;
import tollgate.schema.Json;
import tollgate.schema.JsonValue;
import tollgate.schema.Particulars;
import tollgate.schema.Problem;
import tollgate.validator.IntentSearch.Finding;
import tollgate.validator.IntentSearch.Findings;
import tollgate.validator.IntentSearch.Found;
import tollgate.validator.IntentSearch.Lack;
import tollgate.validator.answer.Answer;
import tollgate.validator.answer.Asker;

/** Who signed a deployment that has a receipt, and what it called. */
final class IntentRoutes {
  private static final long ID_MICROS = 300;
  private static final long CUT_BYTES_PER_MICRO = 200;
  private static final long ITEM_BYTES = 1 << 10;
  private static final long JSON_BYTES_PER_BYTE = 4;

  private final ValidatorProxy validator;
  private final Watchers watchers;

  IntentRoutes(ValidatorProxy validator, Watchers watchers) {
    this.validator = validator;
    this.watchers = watchers;
  }

  void addTo(Router router) {
    router.get("/v1/deployments/{id}/intent", this::one).post("/v1/intents", this::many);
  }

  private void one(Request request, Exchange exchange) {
    Hash id = request.hash("id");
    findAt(
        request,
        exchange,
        List.of(id),
        all -> {
          if (all.get(id) instanceof Lack lack) {
            exchange.fail(problemOf(lack));
          } else {
            exchange.reply(Replies.json(weigh(all), () -> addTo(Json.object("id", id), id, all)));
          }
        });
  }

  private void many(Request request, Exchange exchange) {
    List<Hash> ids = JsonValue.parse(exchange.body()).get("ids").list(JsonValue::hash);
    if (ids.size() > Particulars.IDS_MAX) {
      throw new MalformedException("ask for at most " + Particulars.IDS_MAX + " ids at once");
    }
    findAt(
        request,
        exchange,
        ids,
        all -> {
          List<Hash> each = List.copyOf(all.keySet());
          exchange.reply(
              Replies.json(
                  weigh(all),
                  () ->
                      Json.object(
                          "intents",
                          Json.each(each, id -> addTo(Json.object("id", id), id, all)))));
        });
  }

  private void findAt(
      Request request, Exchange exchange, List<Hash> ids, Consumer<Map<Hash, Finding>> then) {
    long minHeight = request.number("minHeight", 0, Long.MAX_VALUE);
    watchers.onceReached(
        exchange,
        minHeight,
        () -> {
          boolean isBehind = validator.status().height() < minHeight;
          find(
              ids,
              exchange,
              all -> {
                if (isBehind && all.containsValue(Lack.UNKNOWN)) {
                  Replies.withhold(exchange, LedgerReads.behind(minHeight));
                } else {
                  then.accept(all);
                }
              });
        });
  }

  void find(List<Hash> ids, Exchange exchange, Consumer<Map<Hash, Finding>> then) {
    Consumer<Findings> onFound =
        found -> {
          exchange.owe(found.cutBytes() / CUT_BYTES_PER_MICRO);
          then.accept(found.byId());
        };
    exchange.afterPaying(
        ID_MICROS * Math.max(1, ids.size()),
        () ->
            validator.<Answer<Findings>>ask(
                exchange,
                (it, reply) -> it.intents(ids, new Asker<>(reply, exchange::isFinished)),
                Replies.given(exchange, onFound)));
  }

  /** Adds what was found of an id, or why nothing was. */
  static Map<String, @Nullable Object> addTo(
      Map<String, @Nullable Object> json, Hash id, Map<Hash, Finding> all) {
    switch (all.getOrDefault(id, Lack.UNKNOWN)) {
      case Found it -> json.putAll(new Particulars(it.intent(), it.program()).toJson());
      case Lack lack -> json.put("noIntent", lack);
    }
    return json;
  }

  /** Its parts are rendered one by one. */
  static Weight weigh(Map<Hash, Finding> all) {
    long bytes = 0;
    long largest = 0;
    for (Finding finding : all.values()) {
      long own = 0;
      if (finding instanceof Found it) {
        own =
            (long) it.intent().toBytes().length()
                + it.program().map(p -> p.bytes().length).orElse(0);
      }
      bytes += ITEM_BYTES + JSON_BYTES_PER_BYTE * own;
      largest = Math.max(largest, own);
    }
    return Weight.of(bytes, Weights.DECODED_BYTES_PER_BYTE * largest);
  }

  private static Problem problemOf(Lack lack) {
    return switch (lack) {
      case NO_SIGNER ->
          new Problem(ErrorCode.UNKNOWN, "no-signer", "a service sent that, so no one signed it");
      case UNKNOWN ->
          new Problem(
              ErrorCode.UNKNOWN,
              Problem.MAYBE_PRUNED,
              "this validator has no receipt with that id");
      case PRUNED, LEFT_OUT ->
          new Problem(
              ErrorCode.PRUNED,
              "this validator does not keep the cut that brought it; ask one that archives");
    };
  }
}
