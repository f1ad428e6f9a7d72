package tollgate.api;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import tollgate.api.http.Exchange;
import tollgate.api.http.Request;
import tollgate.api.http.Router;
import tollgate.codec.Hash;
import tollgate.codec.MalformedException;
import tollgate.protocol.Topics;
import tollgate.schema.History;
import tollgate.validator.Validator;
import tollgate.validator.history.Cursor;
import tollgate.validator.history.Order;
import tollgate.validator.history.Page;

/**
 * The receipts about a purse or a published name, in pages or as a stream. A stream reads history
 * too, at its client's pace, so it holds no queue and misses nothing however slow that client is.
 */
final class HistoryRoutes {
  private static final int ITEMS_USUAL = 50;
  private static final long SEARCH_MICROS = 1_000;

  private final Validator validator;
  private final Watchers watchers;

  HistoryRoutes(Validator validator, Watchers watchers) {
    this.validator = validator;
    this.watchers = watchers;
  }

  void addTo(Router router) {
    addTo(router, "/v1/purses/{address}", request -> request.address("address"));
    addTo(
        router, "/v1/names/{publisher}/{label}", request -> Topics.of(LedgerRoutes.name(request)));
  }

  private void addTo(Router router, String path, Function<Request, Hash> topic) {
    router.get(path + "/history", (in, out) -> page(topic.apply(in), in, out));
    router.get(path + "/events", (in, out) -> stream(topic.apply(in), in, out));
  }

  private void page(Hash topic, Request request, Exchange exchange) {
    Order order = request.find("order", HistoryRoutes::parseOrder).orElse(Order.NEWEST_FIRST);
    boolean isForward = order == Order.OLDEST_FIRST;
    Cursor cursor =
        request.find("cursor", this::parseCursor).orElse(isForward ? Cursor.START : Cursor.END);
    int limit = (int) Math.max(1, request.number("limit", ITEMS_USUAL, History.ITEMS_MAX));
    long waitMs = isForward ? Replies.waitMs(request) : 0;
    Consumer<History> reply =
        page -> Replies.replyLarge(request, exchange, page::encode, page::toJson);
    new Reader(topic, exchange, order, limit, cursor).read(waitMs, reply);
  }

  private void stream(Hash topic, Request request, Exchange exchange) {
    Cursor cursor =
        request
            .header("last-event-id")
            .map(this::parseCursor)
            .or(() -> request.find("cursor", this::parseCursor))
            .orElseGet(this::now);
    relay(new Reader(topic, exchange, Order.OLDEST_FIRST, ITEMS_USUAL, cursor), exchange, 0);
  }

  private static void relay(Reader reader, Exchange exchange, long waitMs) {
    reader.read(
        waitMs,
        page -> {
          EventText events = new EventText();
          page.items().forEach(item -> events.add("receipt", item.toJson(), item.cursor()));
          exchange.feed(
              events.mark(page.cursor()).toBytes(),
              () -> relay(reader, exchange, EventText.HEARTBEAT_MS));
        });
  }

  private Cursor now() {
    return endOf(validator.status().height());
  }

  private Cursor parseCursor(String text) {
    if (text.equals("now")) {
      return now();
    }
    String[] parts = text.split("\\.", 2);
    long height = Request.parseNumber(parts[0], Long.MAX_VALUE);
    return parts.length == 1
        ? endOf(height)
        : new Cursor(height, (int) Request.parseNumber(parts[1], Integer.MAX_VALUE));
  }

  private static String format(Cursor cursor) {
    return cursor.height() + (cursor.equals(endOf(cursor.height())) ? "" : "." + cursor.index());
  }

  private static Cursor endOf(long height) {
    return new Cursor(height, Integer.MAX_VALUE);
  }

  private static Order parseOrder(String text) {
    return switch (text) {
      case "oldest" -> Order.OLDEST_FIRST;
      case "newest" -> Order.NEWEST_FIRST;
      default -> throw new MalformedException("expected oldest or newest");
    };
  }

  /** One exchange's place in history. */
  private final class Reader {
    private final Hash topic;
    private final Exchange exchange;
    private final Order order;
    private final int limit;
    private final Alarm alarm;
    private Cursor cursor;

    Reader(Hash topic, Exchange exchange, Order order, int limit, Cursor cursor) {
      this.topic = topic;
      this.exchange = exchange;
      this.order = order;
      this.limit = limit;
      this.cursor = cursor;
      this.alarm = new Alarm(exchange);
      watchers.watchTopic(exchange, topic, alarm::ring);
    }

    /** The next page. If it would be empty, it waits for news first. */
    void read(long waitMs, Consumer<History> then) {
      alarm.reset();
      search(
          page -> {
            if (page.items().isEmpty() && !page.more() && waitMs > 0) {
              alarm.await(waitMs, () -> read(0, then));
            } else {
              then.accept(page);
            }
          });
    }

    private void search(Consumer<History> then) {
      Consumer<Page> onPage = page -> advance(page, then);
      exchange.afterPaying(
          SEARCH_MICROS,
          () ->
              validator
                  .receipts()
                  .about(topic, cursor, order, limit, Replies.given(exchange, onPage)));
    }

    private void advance(Page page, Consumer<History> then) {
      long low = Math.max(0, page.retained().low());
      boolean isResuming = order == Order.OLDEST_FIRST && !cursor.equals(Cursor.START);
      if (isResuming && cursor.compareTo(endOf(low - 1)) < 0) {
        exchange.fail(Replies.pruned(low));
        return;
      }
      Cursor next = page.next();
      Cursor top = endOf(page.retained().high());
      if (next != null) {
        cursor = next;
      } else if (order == Order.NEWEST_FIRST) {
        cursor = new Cursor(low, 0);
      } else if (top.compareTo(cursor) > 0) {
        cursor = top;
      }
      List<History.Item> items =
          page.items().stream()
              .map(item -> new History.Item(format(item.cursor()), item.receipt()))
              .toList();
      then.accept(new History(items, format(cursor), next != null, low));
    }
  }
}
