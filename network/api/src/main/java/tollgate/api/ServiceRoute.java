package tollgate.api;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tollgate.api.http.Exchange;
import tollgate.api.http.Request;
import tollgate.api.http.Router;
import tollgate.api.http.Weight;
import tollgate.codec.MalformedException;
import tollgate.kernel.Data;
import tollgate.kernel.service.Field;
import tollgate.kernel.service.Service;
import tollgate.protocol.Name;
import tollgate.protocol.RecordProof;
import tollgate.runtime.Query;
import tollgate.runtime.Reply;
import tollgate.schema.ErrorCode;
import tollgate.schema.JsonValue;
import tollgate.schema.Problem;
import tollgate.schema.RowProof;
import tollgate.schema.ServiceAnswer;
import tollgate.schema.ServiceQuery;
import tollgate.state.Contracts;
import tollgate.state.PublishedName;
import tollgate.validator.CodeQuery;
import tollgate.validator.answer.Reading;

/** Runs a service's views, and reads its cells and rows. */
final class ServiceRoute {
  private static final long QUERY_MICROS = 200;

  /** Of heap, for each byte that a value weighs. */
  private static final long VALUE_BYTES_PER_BYTE = 4;

  private static final long WAY_BYTES = 2 << 10;

  private record Proved(
      ServiceQuery.Rows query, List<RecordProof> records, Reply.@Nullable Failure failure) {
    long bytes() {
      return records.stream().mapToLong(it -> WAY_BYTES + it.value().length()).sum();
    }
  }

  private final LedgerReads reads;

  ServiceRoute(LedgerReads reads) {
    this.reads = reads;
  }

  void addTo(Router router) {
    router.post("/v1/names/{publisher}/{label}/query", this::query).takingHeight();
    router.post("/v1/names/{publisher}/{label}/rows", this::rows).takingHeight();
  }

  private void rows(Request request, Exchange exchange) {
    Name name = LedgerRoutes.name(request);
    reads.<Proved>readGrowing(
        request,
        exchange,
        costOf(exchange),
        Proved::bytes,
        () -> {
          if (!(ServiceQuery.fromJson(JsonValue.parse(exchange.body()))
              instanceof ServiceQuery.Rows query)) {
            throw new MalformedException(
                "only rows have a proof: give {table, under, after, limit}");
          }
          // A long page waits with the views, so that it holds up no balance.
          return query.limit() > ServiceQuery.Rows.USUAL
              ? (CodeQuery<Contracts, Proved>) ledger -> prove(ledger, name, query)
              : ledger -> prove(ledger, name, query);
        },
        reading -> {
          Proved found = reading.value();
          if (found.failure() != null) {
            fail(found.failure(), exchange);
            return;
          }
          RowProof proof = new RowProof(name, found.query(), found.records(), reading.certified());
          Weight weight = Weight.of(found.bytes(), VALUE_BYTES_PER_BYTE * found.bytes());
          Replies.reply(request, exchange, weight, proof::encode, proof::toJson);
        });
  }

  /** The service itself says why a query has no page. */
  private static Proved prove(Contracts ledger, Name name, ServiceQuery.Rows query) {
    long timeMs = ledger.checkpoint().timeMs();
    try {
      return new Proved(query, RowProof.gather(name, query, timeMs, ledger::proveRecord), null);
    } catch (MalformedException unfit) {
      Reply.Failure failure =
          ask(ledger, name, query) instanceof Reply.Failure it ? it : Reply.Failure.NO_SERVICE;
      return new Proved(query, List.of(), failure);
    }
  }

  private static void fail(Reply.Failure failure, Exchange exchange) {
    ErrorCode code =
        failure.equals(Reply.Failure.NO_SERVICE) ? ErrorCode.UNKNOWN : ErrorCode.BAD_REQUEST;
    exchange.fail(new Problem(code, failure.code(), failure.message()));
  }

  private void query(Request request, Exchange exchange) {
    Name name = LedgerRoutes.name(request);
    reads.<Reply>readGrowing(
        request,
        exchange,
        costOf(exchange),
        it -> it instanceof Reply.Answer answer ? bytesOf(answer) : 0,
        () -> {
          ServiceQuery query = ServiceQuery.fromJson(JsonValue.parse(exchange.body()));
          return query instanceof ServiceQuery.View
              ? (CodeQuery<Contracts, Reply>) ledger -> ask(ledger, name, query)
              : ledger -> ask(ledger, name, query);
        },
        reading -> reply(reading, exchange));
  }

  private static LedgerReads.Cost costOf(Exchange exchange) {
    long queryBytes = (long) Weights.DECODED_BYTES_PER_BYTE * exchange.body().length;
    return new LedgerReads.Cost(QUERY_MICROS, queryBytes);
  }

  private static long bytesOf(Reply.Answer answer) {
    return VALUE_BYTES_PER_BYTE * answer.value().weightBytes();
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
      case Reply.Failure it -> fail(it, exchange);
      case Reply.Answer it -> {
        long height = reading.certified().checkpoint().height();
        long bytes = bytesOf(it);
        ServiceAnswer answer = new ServiceAnswer(height, it.deployment(), it.value(), it.hasMore());
        exchange.reply(
            Replies.json(Weight.of(bytes, VALUE_BYTES_PER_BYTE * bytes), answer::toJson));
      }
    }
  }
}
