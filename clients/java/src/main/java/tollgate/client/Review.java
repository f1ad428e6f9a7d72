package tollgate.client;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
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
 * @param isOrphan whether its source cannot be checked, since an import's last code has gone
 */
public record Review(
    Optional<SourceCheck> source, Optional<Unproved> flaw, boolean isCertain, boolean isOrphan) {
  /** A stranger chose the text, and may have made it slow to prove. */
  private static final long SECONDS_MAX = 20;

  public static final String NO_SOURCE = "it was deployed with no source";
  private static final String FALSE_SOURCE =
      "its source does not prove to the code that runs, so do not rely on it. It is false, or was built by another release or against other contracts";
  static final String ADVICE = "To go on all the same, add --allow-faults.";

  private static final List<String> VAGUE_LAST = List.of("false-source", Unproved.UNCHECKED);

  private static final Review UNFINISHED = new Review(Optional.empty(), Optional.empty(), false);

  /** It stands against new money, and not against a call that brings none. */
  static final Unproved ORPHAN =
      Unproved.unchecked(
          "its source can no longer be checked, since it does not fit the first code of an import that has ended");

  public Review(Optional<SourceCheck> source, Optional<Unproved> flaw, boolean isCertain) {
    this(source, flaw, isCertain, false);
  }

  public static Review of(RunningContract contract, Lookups network) {
    return CompletableFuture.supplyAsync(() -> check(contract, network), Callbacks::run)
        .orTimeout(SECONDS_MAX, TimeUnit.SECONDS)
        .exceptionally(_ -> UNFINISHED)
        .join();
  }

  /** Empty stands for code that could not be had. */
  static Review of(Optional<RunningContract> contract, Lookups network) {
    return contract.map(it -> of(it, network)).orElse(UNFINISHED);
  }

  public List<String> warnings() {
    List<String> warnings = new ArrayList<>();
    if (source.equals(Optional.of(SourceCheck.ABSENT))) {
      warnings.add(NO_SOURCE);
    }
    objections().forEach(it -> warnings.add(it.message()));
    return warnings;
  }

  /** Each check that failed or could not be made. Plain code needs no source to be checked. */
  public List<Unproved> objections() {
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

  public Optional<Unproved> ofSource() {
    return switch (source.orElse(null)) {
      case null ->
          Optional.of(
              isOrphan
                  ? ORPHAN
                  : Unproved.unchecked("its code and its source could not be checked"));
      case DIFFERS -> Optional.of(new Unproved("false-source", FALSE_SOURCE, 0, 0, ADVICE));
      case ABSENT, MATCHES -> Optional.empty();
    };
  }

  public static String refusal(String opening, Unproved why) {
    return "%s refuse it as %s: %s".formatted(opening, why.code(), placed(why));
  }

  public static String placed(Unproved why) {
    return (why.line() == 0 ? "" : "in line " + why.line() + ", ") + why.message();
  }

  public Object toJson(boolean isReplaced) {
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

  private static Review check(RunningContract contract, Lookups network) {
    VerifiedProgram program = contract.program();
    List<Import> pinned = contract.imports();
    List<Hash> pins = pinned.stream().map(Import::pin).toList();
    Map<Integer, VerifiedProgram> imported = new LinkedHashMap<>();
    for (int i = 0; i < pins.size(); i++) {
      int index = i;
      RunningContract.find(pins.get(i), 0, network)
          .ifPresent(it -> imported.put(index, it.program()));
    }
    boolean isOrphan = false;
    if (program.program().direct() != null) {
      // A service may have been written for what its imports' upgrades have added.
      Map<Integer, VerifiedProgram> running =
          PinnedImports.of(pinned, Map.of(), network).programs();
      isOrphan = hasLostItsCode(imported, running.keySet());
      imported.putAll(running);
    }
    // All that the review of its code can depend on. Arguments may end its imports' labels.
    String code =
        List.of(
                program.hash(),
                contract.replaced().isPresent(),
                imported.entrySet().stream()
                    .map(it -> it.getKey() + ":" + it.getValue().hash())
                    .toList(),
                pinned.isEmpty() ? "" : contract.bindings().orElseThrow().id())
            .toString();
    Review review = network.ofCode(code, () -> ofCode(contract, imported, network));
    if (isOrphan && review.source().equals(Optional.of(SourceCheck.DIFFERS))) {
      Optional<Unproved> flaw = review.flaw().filter(it -> !it.code().equals(Unproved.UNCHECKED));
      review = new Review(Optional.empty(), flaw, flaw.isPresent() && review.isCertain(), true);
    }
    Review ofCode = review;
    return review.isCertain()
        ? review
        : contract
            .terms()
            .flatMap(terms -> flawOf(terms, pins, network))
            .map(flaw -> new Review(ofCode.source(), Optional.of(flaw), true, ofCode.isOrphan()))
            .orElse(review);
  }

  /**
   * Once an import that could be upgraded has ended, only its first code is left. A source that
   * does not fit that may have been written for the last, so it is not known to be false.
   */
  private static boolean hasLostItsCode(
      Map<Integer, VerifiedProgram> imported, Set<Integer> running) {
    return imported.entrySet().stream()
        .filter(it -> !running.contains(it.getKey()))
        .map(it -> it.getValue().program().service())
        .anyMatch(it -> it != null && it.upgrading() != null);
  }

  private static Review ofCode(
      RunningContract contract, Map<Integer, VerifiedProgram> imported, Lookups network) {
    VerifiedProgram program = contract.program();
    List<Header.Import> imports = program.program().header().imports();
    Map<String, VerifiedProgram> callees = new LinkedHashMap<>();
    imported.forEach((index, code) -> callees.put(imports.get(index).name(), code));
    Review review = ofCode(program, imported, _ -> sourceOf(contract, callees, network));
    // With no terms, the labels of its imports have not been compared.
    boolean isBound = contract.imports().size() == imports.size();
    return new Review(
        review.source().filter(it -> it != SourceCheck.MATCHES || isBound),
        review.flaw(),
        review.isCertain());
  }

  /** The part that holds wherever a program runs with imports of that code, by index. */
  public static Review ofCode(
      VerifiedProgram program,
      Map<Integer, VerifiedProgram> imported,
      Function<VerifiedProgram, SourceCheck> sourceOf) {
    Optional<SourceCheck> source = Optional.of(sourceOf.apply(program));
    Optional<Unproved> flaw = Inspection.objectionToBuilt(program, imported);
    return flaw.isPresent()
        ? new Review(source, flaw, true)
        : new Review(
            source,
            Inspection.doubtAboutBuilt(program, imported, program.program().source()),
            false);
  }

  private static SourceCheck sourceOf(
      RunningContract contract, Map<String, VerifiedProgram> callees, Lookups network) {
    Imports ledger =
        Imports.NONE
            .withPublishers(spec -> Optional.ofNullable(callees.get(spec.name())))
            .withRegistry(
                uri ->
                    network.await(
                        network.client().borneOut(it -> it.registered(uri), Function.identity())));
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
  private static Optional<Unproved> flawOf(Terms terms, List<Hash> pins, Lookups network) {
    Call call = Call.of(terms.intent(), terms.program()).orThrow();
    return Inspection.objectionToPins(call.program(), pins)
        .or(
            () ->
                Inspection.objectionToArguments(
                    call.instance(), network::supply, terms.intent().window().fromMs()));
  }
}
