package tollgate.api;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tollgate.api.http.Exchange;
import tollgate.api.http.Request;
import tollgate.api.http.Weight;
import tollgate.codec.Encoder;
import tollgate.protocol.CertifiedReceipt;
import tollgate.protocol.CertifiedRun;
import tollgate.protocol.Receipt;
import tollgate.schema.History;
import tollgate.schema.Json;
import tollgate.schema.Shapes;
import tollgate.validator.answer.Answer;
import tollgate.validator.history.Cursor;
import tollgate.validator.history.Order;
import tollgate.validator.history.Page;
import tollgate.validator.history.Subject;

/** Answers with a deployment's receipt, and in JSON with the rest of a run over several cuts. */
final class RunReplies {
  private static final long SEARCH_MICROS = 1_000;

  record FollowUps(List<CertifiedReceipt> newest, boolean mayHaveMore) {
    static final FollowUps NONE = new FollowUps(List.of(), false);
  }

  private final ValidatorProxy validator;

  RunReplies(ValidatorProxy validator) {
    this.validator = validator;
  }

  /** A run that does not fit one page of history is left to the receipt's link. */
  void reply(CertifiedReceipt last, FollowUps followUps, Request request, Exchange exchange) {
    Receipt receipt = last.receipt();
    if (request.wantsBinary()) {
      exchange.reply(Replies.binary(Weights.of(last), () -> last.encode(new Encoder()).toArray()));
    } else if (receipt.hasEarlier() && receipt.status().isFinal()) {
      findEarlier(last, followUps, exchange);
    } else {
      replyInJson(List.of(last), followUps, exchange);
    }
  }

  private void findEarlier(CertifiedReceipt last, FollowUps followUps, Exchange exchange) {
    Runnable release =
        exchange.hold(Weight.sum(List.of(Weights.of(last), Weights.of(followUps.newest()))));
    Consumer<Answer<Page>> onPage =
        answer -> {
          List<CertifiedReceipt> parts = new ArrayList<>();
          if (answer instanceof Answer.Given<Page>(Page page)) {
            page.items().reversed().forEach(item -> parts.add(item.receipt()));
          }
          parts.add(last);
          release.run();
          replyInJson(
              CertifiedRun.of(parts).map(CertifiedRun::parts).orElse(List.of(last)),
              followUps,
              exchange);
        };
    Subject run = Subject.deployment(last.receipt().id());
    Cursor below = new Cursor(last.receipt().height(), 0);
    exchange.afterPaying(
        SEARCH_MICROS,
        () ->
            validator.lookUp(
                exchange,
                (kept, reply) ->
                    kept.about(run, below, Order.NEWEST_FIRST, History.ITEMS_MAX, reply),
                exchange.guard(onPage)));
  }

  /** {@code parts} is a whole run, or one receipt. */
  private static void replyInJson(
      List<CertifiedReceipt> parts, FollowUps followUps, Exchange exchange) {
    exchange.reply(
        Replies.json(
            Weight.sum(List.of(Weights.of(parts), Weights.of(followUps.newest()))),
            () -> {
              Map<String, @Nullable Object> json =
                  parts.size() == 1
                      ? Shapes.of(parts.getFirst())
                      : Shapes.of(new CertifiedRun(parts));
              List<CertifiedReceipt> newest = followUps.newest();
              json.put("followUps", newest.isEmpty() ? null : Json.each(newest, Shapes::of));
              json.put("moreFollowUps", followUps.mayHaveMore() ? true : null);
              return json;
            }));
  }
}
