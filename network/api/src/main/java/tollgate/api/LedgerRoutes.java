package tollgate.api;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tollgate.api.http.Exchange;
import tollgate.api.http.Request;
import tollgate.api.http.Router;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.codec.MalformedException;
import tollgate.codec.TextForm;
import tollgate.crypto.Domain;
import tollgate.kernel.ChannelType;
import tollgate.kernel.Data;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.machine.Contents;
import tollgate.machine.Holding;
import tollgate.protocol.Admitted;
import tollgate.protocol.BalanceProof;
import tollgate.protocol.Call;
import tollgate.protocol.CertifiedBalance;
import tollgate.protocol.Checkpoint;
import tollgate.protocol.Deployment;
import tollgate.protocol.Invalid;
import tollgate.protocol.Name;
import tollgate.protocol.Receipt;
import tollgate.protocol.Verdict;
import tollgate.schema.Balances;
import tollgate.schema.ErrorCode;
import tollgate.schema.Interfaces;
import tollgate.schema.Json;
import tollgate.schema.JsonValue;
import tollgate.schema.MediaType;
import tollgate.schema.Problem;
import tollgate.schema.Shapes;
import tollgate.state.Ledger;
import tollgate.state.PublishedName;
import tollgate.validator.answer.Answer;
import tollgate.validator.answer.Reading;

/**
 * Reads the ledger at a certified height. Queries run between cuts, on the thread that executes
 * them, so each is paid for before it starts, and again if it took longer than that.
 */
final class LedgerRoutes {
  private static final int HOLDINGS_MAX = 100;
  private static final long LOOKUP_MICROS = 10;
  private static final long STATE_MICROS = 500;
  private static final long DRY_RUN_MICROS = 5_000;

  private record Purse(BalanceProof proof, long held, List<Holding> holdings) {}

  private record Timed<T>(T value, long micros) {}

  private final ValidatorProxy validator;
  private final Domain network;

  LedgerRoutes(ValidatorProxy validator, Domain network) {
    this.validator = validator;
    this.network = network;
  }

  static Name name(Request request) {
    return new Name(request.address("publisher"), request.get("label", Function.identity()));
  }

  void addTo(Router router) {
    router
        .get("/v1/purses/{address}", this::purse)
        .post("/v1/balances", this::balances)
        .get("/v1/names/{publisher}/{label}", this::published)
        .get("/v1/names/{publisher}/{label}/state", this::state)
        .post("/v1/open-names", (in, out) -> typeOf(in, out, LedgerRoutes::openType))
        .post("/v1/registry", (in, out) -> typeOf(in, out, LedgerRoutes::registeredType))
        .get("/v1/programs/{hash}", this::program)
        .post("/v1/dry-runs", this::dryRun);
  }

  private void purse(Request request, Exchange exchange) {
    Hash address = request.address("address");
    read(
        request,
        exchange,
        LOOKUP_MICROS,
        ledger ->
            new Purse(
                ledger.prove(address),
                ledger.held(address),
                ledger.holdings(address, HOLDINGS_MAX)),
        reading -> {
          Purse purse = reading.value();
          CertifiedBalance balance = new CertifiedBalance(purse.proof(), reading.certified());
          Replies.reply(request, exchange, balance::encode, () -> toJson(balance, purse));
        });
  }

  private static Object toJson(CertifiedBalance balance, Purse purse) {
    Map<String, @Nullable Object> json = Shapes.of(balance);
    json.put("held", purse.held());
    json.put("holdings", purse.holdings());
    return json;
  }

  private void balances(Request request, Exchange exchange) {
    byte[] body = exchange.takeBody();
    List<Hash> addresses =
        request.sendsBinary()
            ? Decoder.whole(body, Balances::decodeRequest)
            : JsonValue.parse(body).get("addresses").list(JsonValue::address);
    if (addresses.size() > Balances.PURSES_MAX) {
      throw new MalformedException("ask for at most " + Balances.PURSES_MAX + " purses at once");
    }
    read(
        request,
        exchange,
        LOOKUP_MICROS * (1 + addresses.size()),
        ledger -> addresses.stream().map(ledger::prove).toList(),
        reading -> {
          Balances balances = new Balances(reading.value(), reading.certified());
          Replies.replyLarge(request, exchange, balances::encode, () -> toJson(balances));
        });
  }

  private static Object toJson(Balances balances) {
    List<?> each =
        balances.proofs().stream()
            .map(proof -> Json.object("address", proof.address(), "balance", proof.balance()))
            .toList();
    long height = balances.certified().checkpoint().height();
    return Shapes.withProof(Json.object("height", height, "balances", each), balances::encode);
  }

  private void published(Request request, Exchange exchange) {
    Name name = name(request);
    read(
        request,
        exchange,
        LOOKUP_MICROS,
        ledger -> ledger.published(name),
        reading ->
            reading
                .value()
                .ifPresentOrElse(
                    found -> exchange.replyJson(toJson(name, found, reading)),
                    () -> exchange.fail(ErrorCode.UNKNOWN, notPublished(name))));
  }

  private static Object toJson(Name name, PublishedName found, Reading<?> reading) {
    return Json.object(
        "publisher",
        name.publisher(),
        "label",
        name.label(),
        "height",
        reading.certified().checkpoint().height(),
        "deployment",
        found.deployment(),
        "messages",
        Interfaces.of(found.type()),
        "type",
        base64(found.type()),
        "program",
        Interfaces.of(found.program()),
        "code",
        Shapes.base64(found.program().bytes()));
  }

  private void state(Request request, Exchange exchange) {
    Name name = name(request);
    Contents.Query query = StatePages.query(request);
    read(
        request,
        exchange,
        STATE_MICROS,
        ledger -> ledger.contents(name, query),
        reading -> {
          Checkpoint at = reading.certified().checkpoint();
          reading
              .value()
              .ifPresentOrElse(
                  found ->
                      exchange.replyOffLoop(
                          MediaType.JSON,
                          () -> Json.toBytes(StatePages.of(found, at.height()).toJson())),
                  () ->
                      exchange.fail(
                          ErrorCode.UNKNOWN,
                          at.rules() < 4
                              ? "a contract's state is shown once the network runs rules 4"
                              : notPublished(name)));
        });
  }

  private static String notPublished(Name name) {
    return "\"%s\" is not published under %s, or has been retired"
        .formatted(name.label(), TextForm.ADDRESS.format(name.publisher()));
  }

  private void typeOf(
      Request request, Exchange exchange, BiFunction<Ledger, Data, Optional<ChannelType>> lookUp) {
    Data name = Decoder.whole(Replies.bytesIn(request, exchange, "name"), Data::read);
    read(
        request,
        exchange,
        LOOKUP_MICROS,
        ledger -> lookUp.apply(ledger, name),
        reading ->
            exchange.replyJson(
                Json.object(
                    "height", reading.certified().checkpoint().height(),
                    "messages", reading.value().map(Interfaces::of),
                    "type", reading.value().map(LedgerRoutes::base64))));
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
    Encoder out = new Encoder();
    type.write(out);
    return Shapes.base64(out.toArray());
  }

  private void program(Request request, Exchange exchange) {
    Hash hash = request.hash("hash");
    read(
        request,
        exchange,
        LOOKUP_MICROS,
        ledger -> ledger.program(hash),
        reading ->
            reading
                .value()
                .ifPresentOrElse(
                    found -> exchange.replyJson(Interfaces.of(found)),
                    () -> exchange.fail(ErrorCode.UNKNOWN, "no such program has run lately")));
  }

  private void dryRun(Request request, Exchange exchange) {
    switch (Deployment.read(Replies.bytesIn(request, exchange, "deployment"))) {
      case Verdict.Rejected<Deployment>(Invalid why) -> exchange.fail(Problem.of(why));
      case Verdict.Valid<Deployment>(Deployment deployment) ->
          read(
              request,
              exchange,
              DRY_RUN_MICROS,
              ledger -> tryOut(deployment, ledger),
              reading -> replyWith(reading.value(), request, exchange));
    }
  }

  /** Empty if the program is neither attached nor known. */
  private Optional<Verdict<Receipt>> tryOut(Deployment deployment, Ledger ledger) {
    Domain meantFor = deployment.intent().domain();
    if (!meantFor.equals(network)) {
      return Optional.of(new Invalid.WrongNetwork(meantFor, network).verdict());
    }
    return ledger
        .program(deployment.programHash())
        .<Verdict<VerifiedProgram>>map(Verdict.Valid::new)
        .or(
            () ->
                deployment
                    .programBytes()
                    .map(_ -> Admitted.program(deployment).then(ledger.rules()::admit)))
        .map(program -> program.then(code -> Call.of(deployment.intent(), code)))
        .map(call -> call.then(fits -> new Verdict.Valid<>(ledger.dryRun(fits))));
  }

  private static void replyWith(
      Optional<Verdict<Receipt>> outcome, Request request, Exchange exchange) {
    switch (outcome.orElse(null)) {
      case null -> exchange.fail(ErrorCode.NEEDS_PROGRAM, "attach the program's bytes");
      case Verdict.Rejected<Receipt>(Invalid why) -> exchange.fail(Problem.of(why));
      case Verdict.Valid<Receipt>(Receipt receipt) ->
          Replies.reply(request, exchange, receipt::encode, () -> Shapes.ofDryRun(receipt));
    }
  }

  private <T> void read(
      Request request,
      Exchange exchange,
      long estimateMicros,
      Function<Ledger, T> query,
      Consumer<Reading<T>> then) {
    long minHeight = request.number("minHeight", 0, Long.MAX_VALUE);
    Function<Ledger, Timed<T>> timed =
        ledger -> {
          long startNanos = System.nanoTime();
          return new Timed<>(query.apply(ledger), (System.nanoTime() - startNanos) / 1000);
        };
    Consumer<Answer<Reading<Timed<T>>>> onAnswer =
        answer -> {
          if (answer instanceof Answer.Given<Reading<Timed<T>>>(var reading)) {
            exchange.charge(Math.max(0, reading.value().micros() - estimateMicros));
          }
          Replies.given(exchange, then)
              .accept(answer.map(each -> new Reading<>(each.value().value(), each.certified())));
        };
    exchange.afterPaying(
        estimateMicros,
        () -> validator.ask((it, reply) -> it.read(minHeight, timed, reply), onAnswer));
  }
}
