package tollgate.api;

import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import tollgate.api.http.Draft;
import tollgate.api.http.Exchange;
import tollgate.api.http.Lag;
import tollgate.api.http.Request;
import tollgate.api.http.Router;
import tollgate.api.http.Weight;
import tollgate.codec.MalformedException;
import tollgate.protocol.Topics;
import tollgate.schema.History;
import tollgate.schema.Json;
import tollgate.schema.MediaType;
import tollgate.validator.answer.Unavailable;
import tollgate.validator.history.Cursor;
import tollgate.validator.history.Order;
import tollgate.validator.history.Subject;

/** The receipts about a purse, a published name or a deployment, in pages or as a stream. */
final class HistoryRoutes {
  private static final int ITEMS_USUAL = 50;
  private static final String NOW = "now";

  private final ValidatorProxy validator;
  private final Watchers watchers;
  private final IntentRoutes intents;

  HistoryRoutes(ValidatorProxy validator, Watchers watchers, IntentRoutes intents) {
    this.intents = intents;
    this.validator = validator;
    this.watchers = watchers;
  }

  void addTo(Router router) {
    addTo(router, "/v1/purses/{address}", request -> Subject.topic(request.address("address")));
    addTo(
        router,
        "/v1/names/{publisher}/{label}",
        request -> Subject.topic(Topics.of(LedgerRoutes.name(request))));
    addTo(router, "/v1/assets/{id}", request -> Subject.topic(request.hash("id")));
    addTo(router, "/v1/deployments/{id}", request -> Subject.deployment(request.hash("id")));
  }

  private void addTo(Router router, String path, Function<Request, Subject> subject) {
    router.get(path + "/history", (in, out) -> page(subject.apply(in), in, out));
    router.get(path + "/events", (in, out) -> stream(subject.apply(in), in, out));
  }

  private void page(Subject subject, Request request, Exchange exchange) {
    Order order = request.find("order", HistoryRoutes::parseOrder).orElse(Order.NEWEST_FIRST);
    boolean isForward = order == Order.OLDEST_FIRST;
    Cursor cursor =
        request.find("cursor", this::parseCursor).orElse(isForward ? Cursor.START : Cursor.END);
    int limit = (int) Math.max(1, request.number("limit", ITEMS_USUAL, History.ITEMS_MAX));
    long waitMs = isForward ? Replies.waitMs(request) : 0;
    if (request.find("cursor", NOW::equals).orElse(false) && !knowsNow(exchange)) {
      return;
    }
    var query = new HistoryReader.Query(subject, order, cursor, limit);
    var reader =
        new HistoryReader(
            validator, watchers, exchange, query, why -> Replies.withhold(exchange, why));
    watchers.onceReached(
        exchange,
        isForward ? 0 : order.heightPast(cursor),
        () -> reader.read(waitMs, batch -> reply(batch, subject, request, exchange)));
  }

  /** A client of 0.5.0 takes a receipt for a lie if it cannot see its subject in it. */
  private void reply(
      HistoryReader.Batch batch, Subject subject, Request request, Exchange exchange) {
    boolean seesAll =
        !request.wantsBinary()
            || subject.isDeployment()
            || request.find("assets", "true"::equals).orElse(false);
    List<News.Proved> news =
        batch.news().stream()
            .map(News::proved)
            .filter(
                it ->
                    seesAll
                        || Topics.apartFromAssets(it.item.receipt().receipt())
                            .contains(subject.key()))
            .toList();
    History page =
        new History(
            news.stream().map(each -> each.item).toList(),
            Cursors.format(batch.cursor()),
            batch.more(),
            validator.status().history().low());
    if (request.wantsBinary() || !request.find("intents", Replies::parseBoolean).orElse(false)) {
      Replies.reply(request, exchange, weigh(news), page::encode, page::toJson);
    } else {
      replyWithIntents(page, weigh(news), exchange);
    }
  }

  private void replyWithIntents(History page, Weight weight, Exchange exchange) {
    Runnable release = exchange.hold(weight);
    intents.find(
        page.items().stream().map(it -> it.receipt().receipt().id()).toList(),
        exchange,
        found -> {
          release.run();
          Function<History.Item, Object> shape =
              it -> IntentRoutes.addTo(it.toJson(), it.receipt().receipt().id(), found);
          exchange.reply(
              Replies.json(
                  Weight.sum(List.of(weight, IntentRoutes.weigh(found))),
                  () -> page.toJson(shape)));
        });
  }

  private void stream(Subject subject, Request request, Exchange exchange) {
    Optional<String> lastEventId = request.header("last-event-id");
    String from = lastEventId.or(() -> request.find("cursor", Function.identity())).orElse(NOW);
    var query =
        new HistoryReader.Query(subject, Order.OLDEST_FIRST, parseCursor(from), ITEMS_USUAL);
    if ((!from.equals(NOW) || knowsNow(exchange)) && exchange.becomeStream()) {
      boolean isResumed = lastEventId.isPresent();
      Consumer<Unavailable> end = why -> end(exchange, why, isResumed);
      relay(new HistoryReader(validator, watchers, exchange, query, end), exchange, 0, false);
    }
  }

  /** A browser gives up for good on an error, and comes back to a stream that has ended. */
  private static void end(Exchange exchange, Unavailable why, boolean isResumed) {
    if (isResumed || exchange.hasWritten()) {
      exchange.end(
          new Draft(
              MediaType.EVENTS, Weight.NONE, 1, out -> EventText.comment(why.message(), out)));
    } else {
      Replies.withhold(exchange, why);
    }
  }

  /** Refuses the request, unless this validator's height is the present one. */
  private boolean knowsNow(Exchange exchange) {
    Optional<Unavailable> closed = validator.phase().whyClosed();
    closed.ifPresent(why -> Replies.withhold(exchange, why));
    return closed.isEmpty();
  }

  private void relay(HistoryReader reader, Exchange exchange, long waitMs, boolean wasLive) {
    reader.read(
        waitMs,
        batch -> {
          boolean isBehind = batch.isFromDisk() && (batch.more() || !batch.news().isEmpty());
          exchange.feed(
              toEvents(batch, wasLive && isBehind ? fallenBehind() : new byte[0]),
              isBehind ? Lag.BEHIND : Lag.NONE,
              () -> relay(reader, exchange, EventText.heartbeatMs(), !batch.isFromDisk()));
        });
  }

  private byte[] fallenBehind() {
    return EventText.notice("behind", Json.object("height", validator.status().height()));
  }

  private static Draft toEvents(HistoryReader.Batch batch, byte[] notice) {
    List<News.Proved> news = batch.news().stream().map(News::proved).toList();
    String cursor = Cursors.format(batch.cursor());
    Weight weight = weigh(news);
    boolean isShared = news.stream().allMatch(each -> each.isSmall);
    return new Draft(
        MediaType.EVENTS,
        weight,
        isShared ? EventText.pushMicros(weight.bytes()) : Replies.jsonMicros(weight),
        out -> {
          out.write(notice);
          for (News.Proved each : news) {
            each.writeEvent(out);
          }
          EventText.mark(cursor, out);
        });
  }

  private static Weight weigh(List<News.Proved> news) {
    return Weight.sum(news.stream().map(each -> each.weight).toList());
  }

  private Cursor parseCursor(String text) {
    return text.equals(NOW) ? Cursor.endOf(validator.status().height()) : Cursors.parse(text);
  }

  private static Order parseOrder(String text) {
    return switch (text) {
      case "oldest" -> Order.OLDEST_FIRST;
      case "newest" -> Order.NEWEST_FIRST;
      default -> throw new MalformedException("expected oldest or newest");
    };
  }
}
