package tollgate.api;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tollgate.api.http.Exchange;
import tollgate.api.http.Request;
import tollgate.protocol.CertifiedReceipt;
import tollgate.protocol.CertifiedRun;
import tollgate.protocol.Receipt;
import tollgate.schema.History;
import tollgate.schema.Shapes;
import tollgate.validator.answer.Answer;
import tollgate.validator.history.Cursor;
import tollgate.validator.history.Order;
import tollgate.validator.history.Page;
import tollgate.validator.history.Subject;

/** Answers with a deployment's receipt, and in JSON with the rest of a run over several cuts. */
final class RunReplies {
  private static final long SEARCH_MICROS = 1_000;

  private final ValidatorProxy validator;

  RunReplies(ValidatorProxy validator) {
    this.validator = validator;
  }

  /** A run that does not fit one page of history is left to the receipt's link. */
  void reply(
      CertifiedReceipt last, List<CertifiedReceipt> followUps, Request request, Exchange exchange) {
    Receipt receipt = last.receipt();
    if (request.wantsBinary() || !receipt.hasEarlier()) {
      Replies.reply(request, exchange, last::encode, () -> with(followUps, Shapes.of(last)));
      return;
    }
    Consumer<Answer<Page>> onPage =
        answer -> {
          List<CertifiedReceipt> parts = new ArrayList<>();
          if (answer instanceof Answer.Given<Page>(Page page)) {
            page.items().reversed().forEach(item -> parts.add(item.receipt()));
          }
          parts.add(last);
          Replies.replyLarge(
              request,
              exchange,
              last::encode,
              () ->
                  with(
                      followUps,
                      CertifiedRun.of(parts).map(Shapes::of).orElseGet(() -> Shapes.of(last))));
        };
    Subject run = Subject.deployment(receipt.id());
    Cursor below = new Cursor(receipt.height(), 0);
    exchange.afterPaying(
        SEARCH_MICROS,
        () ->
            validator.lookUp(
                (kept, reply) ->
                    kept.about(run, below, Order.NEWEST_FIRST, History.ITEMS_MAX, reply),
                exchange.guard(onPage)));
  }

  private static Object with(List<CertifiedReceipt> followUps, Map<String, @Nullable Object> json) {
    json.put("followUps", followUps.isEmpty() ? null : followUps.stream().map(Shapes::of).toList());
    return json;
  }
}
