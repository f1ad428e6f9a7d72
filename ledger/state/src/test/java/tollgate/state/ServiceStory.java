package tollgate.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tollgate.codec.Bytes;
import tollgate.codec.Hash;
import tollgate.compiler.Compilation;
import tollgate.compiler.ServiceCompiler;
import tollgate.kernel.Data;
import tollgate.kernel.Program;
import tollgate.kernel.ProgramCodec;
import tollgate.kernel.check.Checker;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.kernel.service.AddedImports;
import tollgate.machine.value.Printer;
import tollgate.protocol.Import;
import tollgate.protocol.Name;
import tollgate.protocol.Receipt;
import tollgate.prover.Attempt;
import tollgate.prover.ImportSpec;
import tollgate.prover.Imports;
import tollgate.prover.Options;
import tollgate.prover.Prover;
import tollgate.prover.Unproved;
import tollgate.runtime.Query;
import tollgate.runtime.Reply;

/** Deploys services on an {@link Exchange}, and calls them from blocks of a line or two. */
final class ServiceStory {
  /** A service that user 0 has deployed, or is about to. */
  record Published(String label, CheckedCut.Entry entry) {
    Name name() {
      return new Name(Exchange.main(0).address(), label);
    }
  }

  final Exchange exchange;
  private final Set<String> plainLabels = new HashSet<>();
  private final Map<String, String> sources = new HashMap<>();
  private final Map<String, VerifiedProgram> proved = new HashMap<>();

  private final Map<String, Data> given = new LinkedHashMap<>();

  ServiceStory(Exchange exchange) {
    this.exchange = exchange;
  }

  /** Makes an asset a parameter of every later service and block. */
  Hash name(String parameter, Hash asset) {
    given.put(parameter, new Data.Blob(Bytes.wrap(asset.toBytes())));
    return asset;
  }

  /** The same for a number. */
  void name(String parameter, long number) {
    given.put(parameter, new Data.Int(number));
  }

  /** The service {@code label rest}, whose {@code owner} is user 0's wallet. */
  Published draft(String label, String rest, Published... imports) {
    String source = sourceOf(label, rest, imports);
    sources.put(label + ".rho", source);
    proved.clear();
    return new Published(label, entry(0, source, List.copyOf(given.values()), imports));
  }

  Published deploy(String label, String rest, Published... imports) {
    Published service = draft(label, rest, imports);
    assertThat(run(service.entry()).status()).isEqualTo(Receipt.Status.EXECUTED);
    return service;
  }

  /** Deploys what an earlier release built from a source whose timers the prover now refuses. */
  Published deployAsOldBytes(String label, String rest) {
    String source = sourceOf(label, rest);
    Program bare = ((Compilation.Compiled) ServiceCompiler.compile(source, null)).program();
    sources.put(label + ".rho", source);
    proved.put(source, Checker.check(ProgramCodec.encode(bare)).orThrow());
    Published service = new Published(label, entry(0, source, List.copyOf(given.values())));
    assertThat(run(service.entry()).status()).isEqualTo(Receipt.Status.EXECUTED);
    return service;
  }

  /** User 0's plain program, which publishes the label. Services import it as a plain name. */
  Published draftPlain(String label, String source) {
    sources.put(label + ".rho", source);
    plainLabels.add(label);
    return new Published(label, entry(0, source));
  }

  Published deployPlain(String label, String source) {
    Published name = draftPlain(label, source);
    assertThat(run(name.entry()).status()).isEqualTo(Receipt.Status.EXECUTED);
    return name;
  }

  /** The code that is to replace what a service runs now. Later blocks still assume the first. */
  Attempt successor(Published service, String rest, Published... imports) {
    String source = sourceOf(service.label(), rest, imports);
    Function<ImportSpec, Optional<AddedImports.Pin>> pins =
        spec ->
            Stream.of(imports)
                .filter(it -> it.label().equals(spec.label()))
                .map(it -> new Import(it.name(), it.entry().authorized().id()).added())
                .findFirst();
    return attempt(
        options ->
            Prover.proveUpgrade(
                source, options.withImports(options.imports().withPins(pins)), running(service)));
  }

  /** Posts new code as user 0, and lets a notice of up to a second pass. */
  Receipt upgrade(Published service, String rest, Published... imports) {
    Receipt posted =
        post(0, service, successor(service, rest, imports).orThrow().program().bytes());
    exchange.nowMs += 1_000;
    exchange.cut();
    return posted;
  }

  /** Has later programs written against other code of a service. */
  void describe(Published service, String rest, Published... imports) {
    sources.put(service.label() + ".rho", sourceOf(service.label(), rest, imports));
    proved.clear();
  }

  Program running(Published service) {
    return exchange
        .ledger
        .published(service.name())
        .orElseThrow()
        .service()
        .orElseThrow()
        .running()
        .program();
  }

  /** Posts new code for a service. */
  Receipt post(int user, Published service, byte[] code) {
    return run(posting(user, service, code));
  }

  CheckedCut.Entry posting(int user, Published service, byte[] code) {
    String source =
        "param code: Bytes<49152>\npurse wallet\n%satomic as wallet { %s.upgrade(code) }"
            .formatted(importing(service), service.label());
    return entry(user, source, List.of(new Data.Blob(Bytes.wrap(code))), service);
  }

  /** A block that speaks for a user's {@code wallet}. */
  CheckedCut.Entry block(int user, String body, Published... imports) {
    String source = "purse wallet\n%satomic as wallet { %s }".formatted(importing(imports), body);
    return entry(user, parameters() + source, List.copyOf(given.values()), imports);
  }

  Receipt call(int user, String body, Published... imports) {
    return run(block(user, body, imports));
  }

  /** Runs it alone in a cut, which must go as a dry run foretold. */
  Receipt run(CheckedCut.Entry entry) {
    Receipt foretold = exchange.dryRun(entry);
    exchange.cut(entry);
    Receipt receipt = exchange.answer(entry);
    assertThat(receipt.status()).isEqualTo(foretold.status());
    assertThat(receipt.charge()).isEqualTo(foretold.charge());
    assertThat(receipt.movements()).isEqualTo(foretold.movements());
    return receipt;
  }

  /** The answer as a receipt would print it, or the failure's code. */
  String read(Published service, Query query) {
    return switch (exchange.ledger.read(service.name(), query)) {
      case Reply.Answer answer ->
          Printer.escaped(tollgate.machine.value.Value.of(answer.value()))
              + (answer.hasMore() ? "..." : "");
      case Reply.Failure failure -> failure.code();
    };
  }

  CheckedCut.Entry entry(int user, String source, Published... imports) {
    return entry(user, source, List.of(), imports);
  }

  CheckedCut.Entry entry(int user, String source, List<Data> arguments, Published... imports) {
    return exchange.deploy(
        user,
        proved.computeIfAbsent(
            source, _ -> attempt(it -> Prover.prove(source, it)).orThrow().program()),
        intent -> {
          for (Published each : imports) {
            intent.importing(new Import(each.name(), each.entry().authorized().id()));
          }
          return intent.arguments(arguments);
        });
  }

  String sourceOf(String label, String rest, Published... imports) {
    return parameters()
        + "purse owner\n%sservice \"%s\" %s".formatted(importing(imports), label, rest);
  }

  private String parameters() {
    return given.entrySet().stream()
        .map(
            it ->
                "param %s: %s\n"
                    .formatted(it.getKey(), it.getValue() instanceof Data.Int ? "Nat" : "Asset"))
        .collect(Collectors.joining());
  }

  /** The ledger must still run the splits that fall short and go on, which 0.7.0 compiled. */
  private Attempt attempt(Function<Options, Attempt> prover) {
    Options options = Options.DEFAULT.withImports(Imports.fromSources(sources::get));
    Attempt strict = prover.apply(options);
    return strict instanceof Unproved why && why.message().contains("goes on as if")
        ? prover.apply(options.allowingFaults())
        : strict;
  }

  private String importing(Published... imports) {
    StringBuilder lines = new StringBuilder();
    for (Published each : imports) {
      String kind = plainLabels.contains(each.label()) ? "" : "service ";
      lines.append("import %s%s from \"%2$s.rho\"\n".formatted(kind, each.label()));
    }
    return lines.toString();
  }
}
