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
import tollgate.codec.Hash;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.protocol.Call;
import tollgate.protocol.Deployment;
import tollgate.protocol.Import;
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
  static final Audit WAIVED = new Audit(Optional.empty(), Optional.empty(), Optional.empty());
  private static final String SUPPLY_ADVICE =
      "Nothing was sent or written. Whether this program's arithmetic can overflow depends on the network's supply, which only a validator can tell. Reach one, or divide a count of tokens before multiplying it. To go on unchecked, add --allow-faults.";

  /**
   * Judges it as of now.
   *
   * @param cameBuilt false if the prover has just checked the program, from its source
   * @param mustAsk false to do without a network that is not in reach
   */
  static Audit of(
      Deployment deployment, Call call, boolean cameBuilt, Target target, boolean mustAsk)
      throws IOException {
    BooleanSupplier isOnline = () -> mustAsk || target.isInReach();
    VerifiedProgram program = call.program();
    List<Hash> pins = call.intent().imports().stream().map(Import::pin).toList();
    Map<Integer, VerifiedProgram> imported =
        cameBuilt && !pins.isEmpty() && isOnline.getAsBoolean()
            ? TollProbe.imported(deployment, target.session())
            : Map.of();
    LongFunction<Optional<Unproved>> ofArguments =
        offlineSupply ->
            Inspection.objectionToArguments(
                call.instance(),
                () -> isOnline.getAsBoolean() ? supplyOf(target) : offlineSupply,
                System.currentTimeMillis());
    Optional<Unproved> flaw =
        (cameBuilt ? Inspection.objectionToBuilt(program, imported) : Optional.<Unproved>empty())
            .or(() -> Inspection.objectionToPins(program, pins))
            .or(() -> ofArguments.apply(1));
    if (flaw.isPresent()) {
      return new Audit(flaw, Optional.empty(), Optional.empty());
    }
    Optional<Unproved> ofImports =
        cameBuilt && imported.size() < pins.size()
            ? Inspection.doubtAboutBuilt(program, imported)
            : Optional.empty();
    return new Audit(
        flaw, ofImports, mustAsk ? Optional.empty() : ofArguments.apply(Checks.SUPPLY_MAX));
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
