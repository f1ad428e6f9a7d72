package tollgate.api;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tollgate.api.LedgerReads.Cost;
import tollgate.api.http.Exchange;
import tollgate.api.http.Request;
import tollgate.api.http.Router;
import tollgate.api.http.Weight;
import tollgate.codec.Decoder;
import tollgate.codec.Hash;
import tollgate.codec.MalformedException;
import tollgate.codec.TextForm;
import tollgate.kernel.ChannelType;
import tollgate.kernel.Data;
import tollgate.machine.Contents;
import tollgate.machine.Holding;
import tollgate.protocol.BalanceProof;
import tollgate.protocol.CertifiedBalance;
import tollgate.protocol.Checkpoint;
import tollgate.protocol.Name;
import tollgate.schema.Balances;
import tollgate.schema.ErrorCode;
import tollgate.schema.Interfaces;
import tollgate.schema.Json;
import tollgate.schema.JsonValue;
import tollgate.schema.Problem;
import tollgate.schema.Shapes;
import tollgate.state.Ledger;

/** Balances, the types of names, and contracts' state. */
final class LedgerRoutes {
  private static final int HOLDINGS_MAX = 100;
  private static final long LOOKUP_MICROS = 10;
  private static final long PROOF_BYTES = 2 << 10;
  private static final long HOLDING_BYTES = 200;
  private static final long DECODED_BYTES_PER_MICRO = 10;

  static final Cost LOOKUP = new Cost(LOOKUP_MICROS, 16 << 10);
  private static final Cost STATE = new Cost(500, 512 << 10);

  private record State(Optional<Contents> page, boolean isPublished) {}

  private record Purse(BalanceProof proof, long held, List<Holding> holdings) {}

  private final LedgerReads reads;

  LedgerRoutes(LedgerReads reads) {
    this.reads = reads;
  }

  static Name name(Request request) {
    return new Name(request.address("publisher"), request.get("label", Function.identity()));
  }

  void addTo(Router router) {
    router
        .get("/v1/purses/{address}", this::purse)
        .post("/v1/balances", this::balances)
        .get("/v1/names/{publisher}/{label}/state", this::state)
        .takingHeight()
        .post("/v1/holds", this::hold)
        .post("/v1/open-names", (in, out) -> typeOf(in, out, LedgerRoutes::openType))
        .post("/v1/registry", (in, out) -> typeOf(in, out, LedgerRoutes::registeredType));
  }

  private void purse(Request request, Exchange exchange) {
    Hash address = request.address("address");
    reads.read(
        request,
        exchange,
        LOOKUP,
        () ->
            ledger ->
                new Purse(
                    ledger.prove(address),
                    ledger.held(address),
                    ledger.holdings(address, HOLDINGS_MAX)),
        reading -> {
          Purse purse = reading.value();
          CertifiedBalance balance = new CertifiedBalance(purse.proof(), reading.certified());
          Weight weight = Weight.of(PROOF_BYTES + HOLDING_BYTES * purse.holdings().size(), 0);
          Replies.reply(request, exchange, weight, balance::encode, () -> toJson(balance, purse));
        });
  }

  private static Object toJson(CertifiedBalance balance, Purse purse) {
    Map<String, @Nullable Object> json = Shapes.of(balance);
    json.put("held", purse.held());
    json.put("holdings", purse.holdings());
    return json;
  }

  private void balances(Request request, Exchange exchange) {
    int pursesMax = Math.min(Balances.PURSES_MAX, exchange.body().length / Hash.BYTES);
    reads.read(
        request,
        exchange,
        new Cost(LOOKUP_MICROS * (1 + pursesMax), PROOF_BYTES * pursesMax),
        () -> {
          List<Hash> addresses = addressesIn(request, exchange.body());
          return ledger -> addresses.stream().map(ledger::prove).toList();
        },
        reading -> {
          Balances balances = new Balances(reading.value(), reading.certified());
          long bytes = PROOF_BYTES * (1 + balances.proofs().size());
          Weight weight = Weight.of(bytes, 2 * bytes);
          Replies.reply(request, exchange, weight, balances::encode, () -> Shapes.of(balances));
        });
  }

  private static List<Hash> addressesIn(Request request, byte[] body) {
    List<Hash> addresses =
        request.sendsBinary()
            ? Decoder.whole(body, Balances::decodeRequest)
            : JsonValue.parse(body).get("addresses").list(JsonValue::address);
    if (addresses.size() > Balances.PURSES_MAX) {
      throw new MalformedException("ask for at most " + Balances.PURSES_MAX + " purses at once");
    }
    return addresses;
  }

  private void hold(Request request, Exchange exchange) {
    reads.hold(
        request,
        exchange,
        LOOKUP,
        held ->
            exchange.reply(
                Replies.json(
                    Weight.of(HOLDING_BYTES, 0),
                    () -> Json.object("height", held.checkpoint().height()))));
  }

  private void state(Request request, Exchange exchange) {
    Name name = name(request);
    reads.readContracts(
        request,
        exchange,
        STATE,
        () -> {
          Contents.Query query = StatePages.query(request);
          return ledger -> new State(ledger.contents(name, query), ledger.isPublished(name));
        },
        reading -> replyWith(reading.value(), name, reading.certified().checkpoint(), exchange));
  }

  private static void replyWith(State state, Name name, Checkpoint at, Exchange exchange) {
    if (state.page().isPresent()) {
      Contents page = state.page().get();
      exchange.reply(
          Replies.json(StatePages.weigh(page), () -> StatePages.of(page, at.height()).toJson()));
    } else if (at.rules() < 4) {
      exchange.fail(ErrorCode.UNKNOWN, "a contract's state is shown once the network runs rules 4");
    } else if (state.isPublished()) {
      exchange.fail(
          new Problem(
              ErrorCode.BAD_REQUEST,
              Problem.IS_SERVICE,
              "that is a service: query its cells and tables"));
    } else {
      exchange.fail(ErrorCode.UNKNOWN, notPublished(name));
    }
  }

  static String notPublished(Name name) {
    return "\"%s\" is not published under %s, or has been retired"
        .formatted(name.label(), TextForm.ADDRESS.format(name.publisher()));
  }

  private void typeOf(
      Request request, Exchange exchange, BiFunction<Ledger, Data, Optional<ChannelType>> lookUp) {
    long bodyBytes = exchange.body().length;
    reads.read(
        request,
        exchange,
        new Cost(
            LOOKUP_MICROS + bodyBytes / DECODED_BYTES_PER_MICRO,
            LOOKUP.bytes() + Weights.DECODED_BYTES_PER_BYTE * bodyBytes),
        () -> {
          Data name = Decoder.whole(Replies.bytesIn(request, exchange, "name"), Data::read);
          return ledger -> lookUp.apply(ledger, name);
        },
        reading -> {
          long bytes = reading.value().map(Interfaces::encode).map(it -> it.length).orElse(0);
          exchange.reply(
              Replies.json(
                  Weight.of(
                      Weights.DECODED_BYTES_PER_BYTE * bytes,
                      Weights.DECODED_BYTES_PER_BYTE * bytes),
                  () ->
                      Json.object(
                          "height", reading.certified().checkpoint().height(),
                          "messages", reading.value().map(Interfaces::of),
                          "type", reading.value().map(LedgerRoutes::base64))));
        });
  }

  private static Optional<ChannelType> openType(Ledger ledger, Data name) {
    return Optional.of(ledger.openShapes(name))
        .filter(shapes -> !shapes.isEmpty())
        .map(ChannelType::new);
  }

  private static Optional<ChannelType> registeredType(Ledger ledger, Data key) {
    return key instanceof Data.Uri uri ? ledger.registeredType(uri) : Optional.empty();
  }

  private static String base64(ChannelType type) {
    return Shapes.base64(Interfaces.encode(type));
  }
}
