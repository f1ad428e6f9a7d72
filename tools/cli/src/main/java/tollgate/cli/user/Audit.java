package tollgate.cli.user;

import static tollgate.cli.ReceiptText.row;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import tollgate.cli.Failure;
import tollgate.client.Published;
import tollgate.codec.Hash;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.protocol.Call;
import tollgate.protocol.Import;
import tollgate.protocol.Name;
import tollgate.prover.Inspection;
import tollgate.prover.Unproved;
import tollgate.prover.check.Checks;

/**
 * The verdict of deploy, sign and submit on a deployment's program, imports and arguments.
 *
 * @param flaw why it is refused
 * @param importsDoubt why it might be, were its imports' programs known
 * @param supplyDoubt why it might be, were the supply known
 */
record Audit(
    Optional<Unproved> flaw, Optional<Unproved> importsDoubt, Optional<Unproved> supplyDoubt) {
  private static final Audit WAIVED =
      new Audit(Optional.empty(), Optional.empty(), Optional.empty());
  private static final String SUPPLY_ADVICE =
      "Nothing was sent or written. Whether this program's arithmetic can overflow depends on the network's supply, which only a validator can tell. Reach one, or divide a count of tokens before multiplying it. To go on unchecked, add --allow-faults.";

  /**
   * What the command has learned of a deployment already.
   *
   * @param isProved whether the prover has just checked its source. A {@code from} file may have
   *     misled it, so that settles nothing for a program with imports
   */
  record Known(boolean isProved, Map<Name, Published> names) {
    static final Known NOTHING = new Known(false, Map.of());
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
            ? PinnedImports.of(call.intent().imports(), known.names(), target.session())
            : PinnedImports.NONE;
    pinned.requireNames(call);
    if (allowsFaults) {
      return WAIVED;
    }
    Map<Integer, VerifiedProgram> imported = pinned.programs();
    boolean isSettled = known.isProved() && pins.isEmpty();
    LongFunction<Optional<Unproved>> ofArguments =
        offlineSupply ->
            Inspection.objectionToArguments(
                call.instance(),
                () -> isOnline.getAsBoolean() ? supplyOf(target) : offlineSupply,
                System.currentTimeMillis());
    Optional<Unproved> flaw =
        (isSettled ? Optional.<Unproved>empty() : flawOfCode(program, imported))
            .or(() -> Inspection.objectionToPins(program, pins))
            .or(() -> ofArguments.apply(1));
    if (flaw.isPresent()) {
      return new Audit(flaw, Optional.empty(), Optional.empty());
    }
    Optional<Unproved> ofImports =
        imported.size() < pins.size()
            ? Inspection.doubtAboutBuilt(program, imported)
            : Optional.empty();
    return new Audit(
        flaw, ofImports, mustAsk ? Optional.empty() : ofArguments.apply(Checks.SUPPLY_MAX));
  }

  /** The part that needs no arguments, which build applies too. */
  static Optional<Unproved> flawOfCode(
      VerifiedProgram program, Map<Integer, VerifiedProgram> imported) {
    return Inspection.objectionToBuilt(program, imported)
        .or(() -> TollProbe.underpaidSend(program, imported));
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
    String opening = "its imports or the supply are not known here, and this release may";
    return Stream.concat(
            flaw.map(it -> row("warning", Review.refusal("this release would", it))).stream(),
            importsDoubt
                .or(() -> supplyDoubt)
                .map(it -> row("unchecked", Review.refusal(opening, it)))
                .stream())
        .toList();
  }
}
