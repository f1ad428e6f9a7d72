package tollgate.api;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tollgate.api.http.Exchange;
import tollgate.api.http.Request;
import tollgate.api.http.Router;
import tollgate.api.http.Weight;
import tollgate.codec.Hash;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.protocol.Name;
import tollgate.schema.ErrorCode;
import tollgate.schema.Interfaces;
import tollgate.schema.Json;
import tollgate.schema.Problem;
import tollgate.schema.Shapes;
import tollgate.schema.Terms;
import tollgate.state.Ledger;
import tollgate.state.PublishedName;
import tollgate.validator.answer.Reading;

/** What was deployed: by a name that it publishes, by its id, or by its program's hash. */
final class TermsRoutes {
  /** Of a program as the checker keeps it. */
  private static final long PROGRAM_BYTES_PER_BYTE = 8;

  private static final long DISK_MICROS = 500;
  private static final Problem NO_TERMS =
      new Problem(
          ErrorCode.UNKNOWN,
          "no terms are kept under that id: it is no running contract, or it began before rules 6");
  private static final Problem NO_PROGRAM =
      new Problem(
          ErrorCode.UNKNOWN,
          Problem.MAYBE_PRUNED,
          "no running contract has that program, and this validator keeps no copy");

  private record Named(PublishedName published, Optional<Terms> terms) {}

  /** Of its names whose code can be replaced, {@code name} is an upgraded one if there is any. */
  private record Contract(Terms terms, Optional<PublishedName> name) {
    static Contract in(Ledger ledger, Terms terms) {
      Hash id = terms.id();
      return new Contract(
          terms,
          terms.replaceableNames().stream()
              .flatMap(it -> ledger.published(it).stream())
              .filter(it -> it.deployment().equals(id))
              .max(Comparator.comparing(it -> it.upgrade().isPresent())));
    }

    Map<String, @Nullable Object> toJson() {
      Map<String, @Nullable Object> json = terms.toJson();
      name.ifPresent(it -> json.putAll(changesTo(it)));
      return json;
    }
  }

  private final LedgerReads reads;
  private final ValidatorProxy validator;

  TermsRoutes(LedgerReads reads, ValidatorProxy validator) {
    this.reads = reads;
    this.validator = validator;
  }

  void addTo(Router router) {
    router
        .get("/v1/names/{publisher}/{label}", this::published)
        .get("/v1/deployments/{id}/terms", this::terms)
        .get("/v1/programs/{hash}", this::program);
  }

  private void published(Request request, Exchange exchange) {
    Name name = LedgerRoutes.name(request);
    reads.read(
        request,
        exchange,
        LedgerRoutes.LOOKUP,
        () ->
            ledger ->
                ledger.published(name).map(it -> new Named(it, termsIn(ledger, it.deployment()))),
        reading ->
            reading
                .value()
                .ifPresentOrElse(
                    found ->
                        reply(
                            programsOf(found.published()),
                            found.terms(),
                            exchange,
                            () -> at(reading, toJson(name, found))),
                    () -> exchange.fail(ErrorCode.UNKNOWN, LedgerRoutes.notPublished(name))));
  }

  private static Map<String, @Nullable Object> toJson(Name name, Named found) {
    PublishedName published = found.published();
    Map<String, @Nullable Object> json = Interfaces.of(name, published.type(), published.upgrade());
    json.put("address", published.service().map(PublishedName.Standing::address));
    json.put("endsAtMs", published.service().flatMap(PublishedName.Standing::endsAtMs));
    json.put("bornAtHeight", published.service().map(PublishedName.Standing::bornAtHeight));
    json.putAll(changesTo(published));
    json.put("otherUpgrades", Optional.of(published.otherUpgrades()).filter(it -> !it.isEmpty()));
    json.put(
        "stacks",
        found
            .terms()
            .flatMap(terms -> published.service().map(it -> terms.stacksOf(it.running()))));

    json.putAll(
        found
            .terms()
            .map(Terms::toJson)
            .orElseGet(
                () ->
                    Terms.outline(
                        published.deployment(), published.signers(), published.program())));
    return json;
  }

  private static Map<String, @Nullable Object> changesTo(PublishedName published) {
    Optional<VerifiedProgram> upgraded = upgradedCode(published);
    return Json.object(
        "upgrade", published.upgrade(),
        "upgradable",
            published
                .service()
                .flatMap(PublishedName.Standing::upgradable)
                .map(TermsRoutes::toJson),
        "upgradeProgram", upgraded.map(Interfaces::of),
        "upgradeCode", upgraded.map(it -> Shapes.base64(it.bytes())));
  }

  private static List<VerifiedProgram> programsOf(PublishedName published) {
    return Stream.concat(Stream.of(published.program()), upgradedCode(published).stream()).toList();
  }

  private static Optional<VerifiedProgram> upgradedCode(PublishedName published) {
    return published
        .upgrade()
        .flatMap(_ -> published.service())
        .map(PublishedName.Standing::running);
  }

  private static Object toJson(PublishedName.Upgradable terms) {
    return Json.object(
        "admin", terms.admin(),
        "noticeMs", terms.noticeMs(),
        "posted",
            terms
                .posted()
                .map(
                    it ->
                        Json.object(
                            "deployment",
                            it.deployment(),
                            "program",
                            it.program(),
                            "dueMs",
                            it.dueMs())));
  }

  private void terms(Request request, Exchange exchange) {
    Hash id = request.hash("id");
    reads.read(
        request,
        exchange,
        LedgerRoutes.LOOKUP,
        () -> ledger -> termsIn(ledger, id).map(it -> Contract.in(ledger, it)),
        reading ->
            reading
                .value()
                .ifPresentOrElse(
                    found ->
                        reply(
                            found
                                .name()
                                .map(TermsRoutes::programsOf)
                                .orElse(List.of(found.terms().program())),
                            Optional.of(found.terms()),
                            exchange,
                            () -> at(reading, found.toJson())),
                    () -> exchange.fail(NO_TERMS)));
  }

  private static Optional<Terms> termsIn(Ledger ledger, Hash id) {
    return ledger
        .intent(id)
        .map(intent -> new Terms(intent, ledger.storedProgram(intent.program()).orElseThrow()));
  }

  private static Object at(Reading<?> reading, Map<String, @Nullable Object> json) {
    json.put("height", reading.certified().checkpoint().height());
    return json;
  }

  private void program(Request request, Exchange exchange) {
    Hash hash = request.hash("hash");
    reads.read(
        request,
        exchange,
        LedgerRoutes.LOOKUP,
        () -> ledger -> ledger.program(hash).or(() -> ledger.storedProgram(hash)),
        reading ->
            reading
                .value()
                .ifPresentOrElse(
                    found -> reply(found, exchange),
                    () -> exchange.afterPaying(DISK_MICROS, () -> pastProgram(hash, exchange))));
  }

  private void pastProgram(Hash hash, Exchange exchange) {
    Consumer<Optional<VerifiedProgram>> onRead =
        read ->
            read.ifPresentOrElse(found -> reply(found, exchange), () -> exchange.fail(NO_PROGRAM));
    validator.lookUp(
        exchange, (kept, answer) -> kept.program(hash, answer), Replies.given(exchange, onRead));
  }

  private static void reply(VerifiedProgram program, Exchange exchange) {
    reply(
        List.of(program),
        Optional.empty(),
        exchange,
        () -> {
          Map<String, @Nullable Object> json = Interfaces.of(program);
          json.put("code", Shapes.base64(program.bytes()));
          return json;
        });
  }

  private static void reply(
      List<VerifiedProgram> programs,
      Optional<Terms> terms,
      Exchange exchange,
      Supplier<Object> json) {
    long intentBytes = terms.map(it -> it.intent().toBytes().length()).orElse(0);
    List<Weight> weights = new ArrayList<>(List.of(Weight.of(intentBytes, 0)));
    for (VerifiedProgram program : programs) {
      long bytes = program.bytes().length;
      weights.add(
          Weight.of(
              program,
              PROGRAM_BYTES_PER_BYTE * bytes,
              Weights.DECODED_BYTES_PER_BYTE * (bytes + intentBytes)));
    }
    exchange.reply(Replies.json(Weight.sum(weights), json));
  }
}
