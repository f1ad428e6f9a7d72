package tollgate.cli.user;

import static tollgate.cli.ReceiptText.row;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.LongFunction;
import tollgate.cli.Failure;
import tollgate.client.Callees;
import tollgate.client.PinnedImports;
import tollgate.client.Published;
import tollgate.client.Review;
import tollgate.client.RunningContract;
import tollgate.codec.Hash;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.kernel.service.Direct;
import tollgate.protocol.Call;
import tollgate.protocol.Import;
import tollgate.protocol.Name;
import tollgate.prover.Inspection;
import tollgate.prover.Unproved;
import tollgate.prover.check.Checks;
import tollgate.schema.Terms;

/**
 * The verdict of call, deploy, sign and submit on a deployment's program, imports and arguments.
 *
 * @param flaw why it is refused
 * @param importsDoubt why it might be, were its imports' programs known
 * @param supplyDoubt why it might be, were the supply known
 * @param distrust why its source, or a contract that it reaches, cannot be relied on
 */
record Audit(
    Optional<Unproved> flaw,
    Optional<Unproved> importsDoubt,
    Optional<Unproved> supplyDoubt,
    List<Unproved> distrust) {
  private static final Audit WAIVED =
      new Audit(Optional.empty(), Optional.empty(), Optional.empty(), List.of());
  private static final String SUPPLY_ADVICE =
      "Nothing was sent or written. Whether this program's arithmetic can overflow depends on the network's supply, which only a validator can tell. Reach one, or divide a count of tokens before multiplying it. To go on unchecked, add --allow-faults.";

  /**
   * What the command has learned of a deployment already.
   *
   * @param proved its source, if the prover has just checked that. A {@code from} file may have
   *     misled it, so that settles nothing for a program with imports
   * @param isDraft whether it is only being written to a file, so its imports may be yet to come
   */
  record Known(Optional<String> proved, Map<Name, Published> names, boolean isDraft) {
    static final Known NOTHING = new Known(Optional.empty(), Map.of(), false);
  }

  /**
   * Judges it as of now.
   *
   * @param allowsFaults true to check only that it was built for the imports that it pins
   * @param mustAsk false to do without a network that is not in reach
   * @throws Failure if it was built for others
   */
  static Audit of(Call call, Known known, boolean allowsFaults, Target target, boolean mustAsk)
      throws IOException {
    BooleanSupplier isOnline = () -> mustAsk || target.isInReach();
    VerifiedProgram program = call.program();
    List<Hash> pins = call.intent().imports().stream().map(Import::pin).toList();
    boolean needsImports = !pins.isEmpty() && (!allowsFaults || program.program().direct() != null);
    PinnedImports pinned =
        needsImports && isOnline.getAsBoolean()
            ? TollProbe.pinned(call.intent().imports(), known.names(), target.session())
            : PinnedImports.NONE;
    requireNames(call, pinned);
    if (allowsFaults) {
      return WAIVED;
    }
    Map<Integer, VerifiedProgram> imported = pinned.programs();
    String text = known.proved().orElse(program.program().source());
    boolean isSettled = known.proved().isPresent() && pins.isEmpty();
    LongFunction<Optional<Unproved>> ofArguments =
        offlineSupply ->
            Inspection.objectionToArguments(
                call.instance(),
                () -> isOnline.getAsBoolean() ? supplyOf(target) : offlineSupply,
                System.currentTimeMillis());
    Optional<Unproved> flaw =
        (isSettled ? Optional.<Unproved>empty() : flawOfCode(program, imported, text))
            .or(() -> Inspection.objectionToPins(program, pins))
            .or(() -> ofArguments.apply(1));
    if (flaw.isPresent()) {
      return new Audit(flaw, Optional.empty(), Optional.empty(), List.of());
    }
    return new Audit(
        flaw,
        // Its author's own files stand in for the imports, until it is signed by others or sent.
        known.isDraft() && known.proved().isPresent()
            ? Optional.empty()
            : Inspection.doubtAboutBuilt(program, imported, text),
        mustAsk ? Optional.empty() : ofArguments.apply(Checks.SUPPLY_MAX),
        !pins.isEmpty() && isOnline.getAsBoolean()
            ? distrust(call, known, target.session())
            : List.of());
  }

  /** Refuses a program that calls an import's parameters by other names than the import has. */
  private static void requireNames(Call call, PinnedImports pinned) {
    Direct code = call.program().program().direct();
    if (code == null) {
      return;
    }
    pinned
        .found()
        .forEach(
            (index, name) -> {
              Optional<String> how =
                  name.running()
                      .flatMap(
                          it -> Inspection.contradiction(code.imports().get(index), it.program()));
              if (how.isPresent()) {
                String label = Shown.quoted(call.intent().imports().get(index).name().label());
                throw Failure.of(
                    "unknown-import",
                    "this was built for another %s: %s".formatted(label, how.get()));
              }
            });
  }

  private static List<Unproved> distrust(Call call, Known known, Session session) {
    List<Import> imports = call.intent().imports();
    Callees callees = Callees.of(imports, known.names(), session.lookups());
    if (Callees.bringsNoMoney(call.program().program())) {
      callees = callees.despiteEndedImports(imports.getFirst().name());
    }
    List<Unproved> all = new ArrayList<>(callees.objections(known.isDraft(), Shown::quoted));
    if (known.proved().isEmpty() && !call.program().program().source().isEmpty()) {
      RunningContract own = new RunningContract(new Terms(call.intent(), call.program()));
      Review.of(own, session.lookups()).ofSource().ifPresent(all::add);
    }
    return all;
  }

  /** The first check that failed or could not be made. Either stops the signing and the sending. */
  Optional<Unproved> refusal() {
    return flaw.or(() -> distrust.stream().findFirst()).or(this::doubt);
  }

  /** For a deployment that is in no file yet. */
  void require() {
    Unproved why = refusal().orElse(null);
    if (why != null) {
      throw Flaws.failureOf(why).explained("Nothing was sent. " + why.advice());
    }
  }

  private Optional<Unproved> doubt() {
    return importsDoubt.or(() -> supplyDoubt).map(Audit::inDoubt);
  }

  private static Unproved inDoubt(Unproved why) {
    return Unproved.unchecked(
        Review.refusal("its imports or the supply are not known here, and this release may", why));
  }

  /** The part that needs no arguments, which build applies too. */
  static Optional<Unproved> flawOfCode(
      VerifiedProgram program, Map<Integer, VerifiedProgram> imported, String text) {
    return Inspection.objectionToBuilt(program, imported, text)
        .or(() -> Inspection.objectionToOffers(program, imported));
  }

  static long supplyOf(Target target) {
    try {
      return target.session().supply();
    } catch (Failure unanswered) {
      throw unanswered.explained(SUPPLY_ADVICE);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  List<String> rows() {
    List<String> rows = new ArrayList<>();
    flaw.ifPresent(it -> rows.add(row("warning", Review.refusal("this release would", it))));
    distrust.forEach(it -> rows.add(row("warning", it.message())));
    doubt().ifPresent(it -> rows.add(row("unchecked", it.message())));
    return rows;
  }
}
