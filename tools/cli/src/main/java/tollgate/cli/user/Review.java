package tollgate.cli.user;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import tollgate.cli.ReceiptText;
import tollgate.client.Published;
import tollgate.codec.Hash;
import tollgate.kernel.Header;
import tollgate.kernel.Program;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.protocol.Call;
import tollgate.protocol.Import;
import tollgate.prover.ImportSpec;
import tollgate.prover.Imports;
import tollgate.prover.Inspection;
import tollgate.prover.SourceCheck;
import tollgate.prover.Unproved;
import tollgate.schema.Json;
import tollgate.schema.Terms;

/**
 * What this release's prover makes of a contract that is already deployed.
 *
 * @param source absent if the checks could not be finished
 * @param flaw why {@code deploy} would refuse it
 * @param isCertain false if that flaw depends on imports whose programs are not known
 */
record Review(Optional<SourceCheck> source, Optional<Unproved> flaw, boolean isCertain) {
  /** A stranger chose the text, and may have made it slow to prove. */
  private static final long SECONDS_MAX = 20;

  private static final Review UNFINISHED = new Review(Optional.empty(), Optional.empty(), false);

  static Review of(RunningContract contract, Session session) {
    return CompletableFuture.supplyAsync(
            () -> check(contract, session), Thread.ofPlatform().daemon()::start)
        .orTimeout(SECONDS_MAX, TimeUnit.SECONDS)
        .exceptionally(_ -> UNFINISHED)
        .join();
  }

  /** What a caller of a name should hear first, of its contract and of any upgrade. */
  static List<String> warningsAbout(String label, Published name, Session session) {
    List<Optional<RunningContract>> versions =
        new ArrayList<>(List.of(RunningContract.behind(name)));
    name.upgrade().ifPresent(id -> versions.add(RunningContract.upgradeOf(name, id, session)));
    Stream<String> warnings =
        versions.stream()
            .map(version -> version.map(it -> of(it, session)).orElse(UNFINISHED))
            .flatMap(review -> review.warnings().stream())
            .distinct()
            .map(warning -> ReceiptText.row("warning", Shown.quoted(label) + ": " + warning));
    return Stream.concat(Powers.over(label, name, session).stream(), warnings).toList();
  }

  List<String> warnings() {
    List<String> warnings = new ArrayList<>();
    switch (source.orElse(null)) {
      case null -> warnings.add("its code and its source could not be checked");
      case DIFFERS ->
          warnings.add(
              "its source does not prove to the code that runs, so do not rely on it. It is false, or was built by another release or against other contracts");
      case ABSENT -> warnings.add("it was deployed with no source");
      case MATCHES -> {}
    }
    String verdict =
        isCertain ? "this release would" : "its imports are not known, and this release may";
    flaw.ifPresent(why -> warnings.add(refusal(verdict, why)));
    return warnings;
  }

  static String refusal(String opening, Unproved why) {
    return "%s refuse it as %s: in line %d, %s"
        .formatted(opening, why.code(), why.line(), why.message());
  }

  Object toJson(boolean isReplaced) {
    return Json.object(
        "source",
            source
                .map(it -> isReplaced && it == SourceCheck.MATCHES ? "replaced" : Json.word(it))
                .orElse("unchecked"),
        "flaw",
            flaw.map(
                it ->
                    Json.object(
                        "code",
                        it.code(),
                        "line",
                        it.line(),
                        "message",
                        it.message(),
                        "certain",
                        isCertain)));
  }

  private static Review check(RunningContract contract, Session session) {
    VerifiedProgram program = contract.program();
    List<Import> pinned =
        contract.bindings().stream().flatMap(it -> it.intent().imports().stream()).toList();
    List<Hash> pins = pinned.stream().map(Import::pin).toList();
    List<Header.Import> imports = program.program().header().imports();
    Map<String, VerifiedProgram> callees = new LinkedHashMap<>();
    Map<Integer, VerifiedProgram> imported = new LinkedHashMap<>();
    for (int i = 0; i < pins.size(); i++) {
      int index = i;
      RunningContract.find(pins.get(i), 0, session)
          .ifPresent(it -> imported.put(index, it.program()));
    }
    imported.forEach((index, code) -> callees.put(imports.get(index).name(), code));
    SourceCheck againstFirst = sourceOf(contract, callees, session);
    // A service may have been written for what its imports' upgrades have added.
    Optional<SourceCheck> source =
        Optional.of(
                againstFirst == SourceCheck.DIFFERS && program.program().direct() != null
                    ? sourceOf(contract, running(program.program(), pinned, session), session)
                    : againstFirst)
            // With no terms, the labels of its imports have not been compared.
            .filter(it -> it != SourceCheck.MATCHES || pinned.size() == imports.size());
    Optional<Unproved> flaw =
        contract
            .terms()
            .map(terms -> flawOf(terms, imported, pins, session))
            .orElseGet(() -> Inspection.objectionToBuilt(program, imported));
    return flaw.isPresent() || imported.size() == imports.size()
        ? new Review(source, flaw, true)
        : new Review(source, Inspection.doubtAboutBuilt(program, imported), false);
  }

  private static Map<String, VerifiedProgram> running(
      Program importer, List<Import> pinned, Session session) {
    Map<String, VerifiedProgram> running = new LinkedHashMap<>();
    LiveService.pinnedBy(importer, pinned, session)
        .forEach((name, found) -> found.running().ifPresent(it -> running.put(name, it)));
    return running;
  }

  private static SourceCheck sourceOf(
      RunningContract contract, Map<String, VerifiedProgram> callees, Session session) {
    Imports ledger =
        Imports.NONE
            .withPublishers(spec -> Optional.ofNullable(callees.get(spec.name())))
            .withRegistry(
                uri ->
                    Session.await(
                        session.client().borneOut(it -> it.registered(uri), Function.identity())));
    Predicate<ImportSpec> isBound =
        spec -> contract.bindings().stream().allMatch(it -> binds(it, spec));
    return contract.replaced().isPresent()
        ? SourceCheck.ofUpgrade(contract.program(), ledger, isBound)
        : SourceCheck.of(contract.program(), ledger, isBound);
  }

  private static boolean binds(Terms terms, ImportSpec spec) {
    List<Header.Import> imports = terms.program().program().header().imports();
    int index = imports.stream().map(Header.Import::name).toList().indexOf(spec.name());
    String written = spec.label(terms.intent().readArguments());
    return index >= 0 && terms.intent().imports().get(index).name().label().equals(written);
  }

  /** Its arguments are judged as of when it was signed, since its deadlines may have passed. */
  private static Optional<Unproved> flawOf(
      Terms terms, Map<Integer, VerifiedProgram> imported, List<Hash> pins, Session session) {
    Call call = Call.of(terms.intent(), terms.program()).orThrow();
    return Inspection.objection(
        call.instance(), imported, pins, session::supply, terms.intent().window().fromMs());
  }
}
