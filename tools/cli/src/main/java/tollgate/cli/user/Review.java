package tollgate.cli.user;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import tollgate.client.Published;
import tollgate.codec.Hash;
import tollgate.kernel.Header;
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

  static final String NO_SOURCE = "it was deployed with no source";
  private static final String FALSE_SOURCE =
      "its source does not prove to the code that runs, so do not rely on it. It is false, or was built by another release or against other contracts";
  private static final String ADVICE = "To go on all the same, add --allow-faults.";

  private static final List<String> VAGUE_LAST = List.of("false-source", Unproved.UNCHECKED);

  private static final Review UNFINISHED = new Review(Optional.empty(), Optional.empty(), false);

  static Review of(RunningContract contract, Session session) {
    return CompletableFuture.supplyAsync(
            () -> check(contract, session), Thread.ofPlatform().daemon()::start)
        .orTimeout(SECONDS_MAX, TimeUnit.SECONDS)
        .exceptionally(_ -> UNFINISHED)
        .join();
  }

  static List<Review> ofWhatRuns(Published name, Session session) {
    return RunningContract.answering(name, session).stream()
        .map(version -> version.map(it -> of(it, session)).orElse(UNFINISHED))
        .toList();
  }

  List<String> warnings() {
    List<String> warnings = new ArrayList<>();
    if (source.equals(Optional.of(SourceCheck.ABSENT))) {
      warnings.add(NO_SOURCE);
    }
    objections().forEach(it -> warnings.add(it.message()));
    return warnings;
  }

  /** Each check that failed or could not be made. Plain code needs no source to be checked. */
  List<Unproved> objections() {
    String verdict =
        isCertain ? "this release would" : "its imports are not known, and this release may";
    return Stream.concat(
            ofSource().stream(),
            flaw.map(why -> new Unproved(why.code(), refusal(verdict, why), 0, 0, ADVICE)).stream())
        // An old release's flawed source no longer proves, and the flaw is what its caller must
        // hear.
        .sorted(Comparator.comparingInt(it -> VAGUE_LAST.indexOf(it.code())))
        .toList();
  }

  Optional<Unproved> ofSource() {
    return switch (source.orElse(null)) {
      case null -> Optional.of(Unproved.unchecked("its code and its source could not be checked"));
      case DIFFERS -> Optional.of(new Unproved("false-source", FALSE_SOURCE, 0, 0, ADVICE));
      case ABSENT, MATCHES -> Optional.empty();
    };
  }

  static String refusal(String opening, Unproved why) {
    return "%s refuse it as %s: %s".formatted(opening, why.code(), Flaws.placed(why));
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
    List<Import> pinned = contract.imports();
    List<Hash> pins = pinned.stream().map(Import::pin).toList();
    List<Header.Import> imports = program.program().header().imports();
    Map<String, VerifiedProgram> callees = new LinkedHashMap<>();
    Map<Integer, VerifiedProgram> imported = new LinkedHashMap<>();
    for (int i = 0; i < pins.size(); i++) {
      int index = i;
      RunningContract.find(pins.get(i), 0, session)
          .ifPresent(it -> imported.put(index, it.program()));
    }
    if (program.program().direct() != null) {
      // A service may have been written for what its imports' upgrades have added.
      imported.putAll(PinnedImports.of(pinned, Map.of(), session).programs());
    }
    imported.forEach((index, code) -> callees.put(imports.get(index).name(), code));
    Optional<SourceCheck> source =
        Optional.of(sourceOf(contract, callees, session))
            // With no terms, the labels of its imports have not been compared.
            .filter(it -> it != SourceCheck.MATCHES || pinned.size() == imports.size());
    Optional<Unproved> flaw =
        contract
            .terms()
            .map(terms -> flawOf(terms, imported, pins, session))
            .orElseGet(() -> Inspection.objectionToBuilt(program, imported));
    return flaw.isPresent()
        ? new Review(source, flaw, true)
        : new Review(
            source,
            Inspection.doubtAboutBuilt(program, imported, program.program().source()),
            false);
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
        spec -> contract.bindings().stream().allMatch(it -> binds(contract, it, spec));
    return contract.replaced().isPresent()
        ? SourceCheck.ofUpgrade(contract.program(), ledger, isBound)
        : SourceCheck.of(contract.program(), ledger, isBound);
  }

  private static boolean binds(RunningContract contract, Terms terms, ImportSpec spec) {
    List<Header.Import> imports = contract.program().program().header().imports();
    int index = imports.stream().map(Header.Import::name).toList().indexOf(spec.name());
    String written = spec.label(terms.intent().readArguments());
    return index >= 0
        && index < contract.imports().size()
        && contract.imports().get(index).name().label().equals(written);
  }

  /** Its arguments are judged as of when it was signed, since its deadlines may have passed. */
  private static Optional<Unproved> flawOf(
      Terms terms, Map<Integer, VerifiedProgram> imported, List<Hash> pins, Session session) {
    Call call = Call.of(terms.intent(), terms.program()).orThrow();
    return Inspection.objection(
        call.instance(), imported, pins, session::supply, terms.intent().window().fromMs());
  }
}
