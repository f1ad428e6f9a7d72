package tollgate.api;

import java.util.ArrayList;
import java.util.List;
import tollgate.api.http.Exchange;
import tollgate.api.http.Request;
import tollgate.api.http.Router;
import tollgate.api.http.Weight;
import tollgate.kernel.Data;
import tollgate.kernel.service.Field;
import tollgate.kernel.service.Service;
import tollgate.protocol.Name;
import tollgate.runtime.Query;
import tollgate.runtime.Reply;
import tollgate.schema.ErrorCode;
import tollgate.schema.JsonValue;
import tollgate.schema.Problem;
import tollgate.schema.ServiceAnswer;
import tollgate.schema.ServiceQuery;
import tollgate.state.Contracts;
import tollgate.state.PublishedName;
import tollgate.validator.CodeQuery;
import tollgate.validator.answer.Reading;

/** Runs a service's views, and reads its cells and rows. */
final class ServiceRoute {
  private static final long QUERY_MICROS = 200;
  private static final long ANSWER_BYTES = 512 << 10;

  /** Of heap, for each byte that a value weighs. */
  private static final long VALUE_BYTES_PER_BYTE = 4;

  private final LedgerReads reads;

  ServiceRoute(LedgerReads reads) {
    this.reads = reads;
  }

  void addTo(Router router) {
    router.post("/v1/names/{publisher}/{label}/query", this::query).takingHeight();
  }

  private void query(Request request, Exchange exchange) {
    Name name = LedgerRoutes.name(request);
    long queryBytes = (long) Weights.DECODED_BYTES_PER_BYTE * exchange.body().length;
    reads.readContracts(
        request,
        exchange,
        new LedgerReads.Cost(QUERY_MICROS, ANSWER_BYTES + queryBytes),
        () -> {
          ServiceQuery query = ServiceQuery.fromJson(JsonValue.parse(exchange.body()));
          return query instanceof ServiceQuery.View
              ? (CodeQuery<Contracts, Reply>) ledger -> ask(ledger, name, query)
              : ledger -> ask(ledger, name, query);
        },
        reading -> reply(reading, exchange));
  }

  private static Reply ask(Contracts ledger, Name name, ServiceQuery query) {
    return switch (query) {
      case ServiceQuery.View it -> ledger.read(name, new Query.View(it.name(), it.arguments()));
      case ServiceQuery.Cells it -> cells(ledger, name, it.names());
      case ServiceQuery.Rows it ->
          ledger.read(
              name, new Query.Rows(it.table(), it.under(), it.after().orElse(null), it.limit()));
    };
  }

  private static Reply cells(Contracts ledger, Name name, List<String> wanted) {
    PublishedName published = ledger.published(name).orElse(null);
    Service service =
        published == null
            ? null
            : published.service().map(it -> it.running().program().service()).orElse(null);
    if (published == null || service == null) {
      return Reply.Failure.NO_SERVICE;
    }
    List<String> cells =
        (wanted.isEmpty() ? service.cells().stream().map(Field::name) : wanted.stream().distinct())
            .toList();
    List<Data.Entry> values = new ArrayList<>();
    for (String cell : cells) {
      Reply reply = ledger.read(name, new Query.Cell(cell));
      if (!(reply instanceof Reply.Answer answer)) {
        return reply;
      }
      values.add(new Data.Entry(new Data.Text(cell), answer.value()));
    }
    return new Reply.Answer(published.deployment(), new Data.MapOf(values), false);
  }

  private static void reply(Reading<Reply> reading, Exchange exchange) {
    switch (reading.value()) {
      case Reply.Failure it -> {
        ErrorCode code =
            it.equals(Reply.Failure.NO_SERVICE) ? ErrorCode.UNKNOWN : ErrorCode.BAD_REQUEST;
        exchange.fail(new Problem(code, it.code(), it.message()));
      }
      case Reply.Answer it -> {
        long height = reading.certified().checkpoint().height();
        long bytes = VALUE_BYTES_PER_BYTE * it.value().weightBytes();
        ServiceAnswer answer = new ServiceAnswer(height, it.deployment(), it.value(), it.hasMore());
        exchange.reply(
            Replies.json(Weight.of(bytes, VALUE_BYTES_PER_BYTE * bytes), answer::toJson));
      }
    }
  }
}
