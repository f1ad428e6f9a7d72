package tollgate.api;

import java.io.IOException;
import java.io.OutputStream;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import tollgate.api.http.Draft;
import tollgate.api.http.Exchange;
import tollgate.api.http.Lag;
import tollgate.api.http.Weight;
import tollgate.protocol.Checkpoint;
import tollgate.schema.Json;
import tollgate.schema.MediaType;
import tollgate.validator.CertifiedCut;

/**
 * Streams cuts as they are certified. Each cut's event is written once, and a stream keeps only its
 * place among the last few. A client that is slower than they come misses some.
 */
final class LiveCuts {
  private static final int KEPT_MAX = 100;

  /** A piece has the newest events that fit, and one at least. */
  private static final int PIECE_BYTES = 128 << 10;

  private final ValidatorProxy validator;
  private final Watchers watchers;
  private final NavigableMap<Long, byte[]> events = new TreeMap<>();
  private long newestHeight = -1;

  LiveCuts(ValidatorProxy validator, Watchers watchers) {
    this.validator = validator;
    this.watchers = watchers;
  }

  void follow(Exchange exchange) {
    if (exchange.becomeStream()) {
      Feed feed = new Feed(exchange);
      watchers.watchCuts(exchange, feed::onCut);
      feed.flush();
    }
  }

  private void keep(CertifiedCut cut) {
    if (cut.record().height() > newestHeight) {
      newestHeight = cut.record().height();
      events.put(newestHeight, EventText.event("cut", toJson(cut), Long.toString(newestHeight)));
      events.headMap(newestHeight - KEPT_MAX).clear();
    }
  }

  private static Object toJson(CertifiedCut cut) {
    Checkpoint checkpoint = cut.record().checkpoint();
    Map<String, Integer> receipts = new TreeMap<>();
    cut.record().receipts().forEach(r -> receipts.merge(Json.word(r.status()), 1, Integer::sum));
    return Json.object(
        "height", checkpoint.height(),
        "timeMs", checkpoint.timeMs(),
        "ageMs", System.currentTimeMillis() - checkpoint.timeMs(),
        "stateHash", checkpoint.stateRoot(),
        "supply", checkpoint.supply(),
        "receipts", receipts,
        "lanes", cut.lanes());
  }

  private final class Feed {
    private final Exchange exchange;
    private final Alarm alarm;
    private long sentHeight = newestHeight;

    Feed(Exchange exchange) {
      this.exchange = exchange;
      this.alarm = new Alarm(exchange);
    }

    void onCut(CertifiedCut cut) {
      keep(cut);
      alarm.ring();
    }

    /** The piece is put together in its turn, so it has what came during the wait too. */
    void flush() {
      exchange.feed(
          new Draft(MediaType.EVENTS, Weight.NONE, EventText.pushMicros(usualBytes()), this::write),
          Lag.HARMLESS,
          () -> alarm.await(EventText.heartbeatMs(), this::flush));
    }

    private long usualBytes() {
      return events.isEmpty() ? 0 : Math.min(PIECE_BYTES, events.lastEntry().getValue().length);
    }

    private void write(OutputStream out) throws IOException {
      alarm.reset();
      long fromHeight = Long.MAX_VALUE;
      long bytes = 0;
      for (var event : events.tailMap(sentHeight, false).descendingMap().entrySet()) {
        if (bytes < PIECE_BYTES) {
          fromHeight = event.getKey();
          bytes += event.getValue().length;
        }
      }
      for (byte[] event : events.tailMap(fromHeight).values()) {
        out.write(event);
      }
      sentHeight = newestHeight;
      EventText.mark(Long.toString(validator.status().height()), out);
    }
  }
}
