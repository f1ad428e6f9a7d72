package tollgate.client;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.WeakHashMap;
import tollgate.codec.MalformedException;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.protocol.Call;
import tollgate.protocol.Import;
import tollgate.prover.Inspection;
import tollgate.prover.Unproved;
import tollgate.prover.check.Checks;

/** Applies the checks on plain contracts to a call that is about to be signed. */
final class CallChecks {
  /** What holds for all calls. One activation with no time, such as a payment, needs no more. */
  private record Code(Optional<Unproved> objection, boolean takesAnyArguments) {
    static Code of(VerifiedProgram program) {
      return new Code(
          Inspection.objectionToBuilt(program, List.of()),
          program.sites().size() <= 1 && Inspection.times(program).isEmpty());
    }
  }

  /** One program is called many times. */
  private static final Map<VerifiedProgram, Code> OF_CODE =
      Collections.synchronizedMap(new WeakHashMap<>());

  private CallChecks() {}

  static void require(Call call, OptionalLong supply) {
    var pins = call.intent().imports().stream().map(Import::pin).toList();
    Code code = OF_CODE.computeIfAbsent(call.program(), Code::of);
    Unproved why =
        code.objection()
            .or(() -> Inspection.objectionToPins(call.program(), pins))
            .or(
                () ->
                    code.takesAnyArguments()
                        ? Optional.empty()
                        : ofArguments(call, supply.orElse(Checks.SUPPLY_MAX)))
            .orElse(null);
    if (why != null) {
      boolean restsOnSupply =
          supply.isEmpty()
              && ofArguments(call, Checks.SUPPLY_MAX).isPresent()
              && ofArguments(call, 0).isEmpty();
      String advice =
          restsOnSupply
              ? "That may not be so on this network: give the draft its supply()."
              : why.advice().replace("add --allow-faults", "use allowingFaults()");
      throw new MalformedException(
          "%s: in line %s, %s. %s".formatted(why.code(), why.line(), why.message(), advice));
    }
  }

  private static Optional<Unproved> ofArguments(Call call, long supply) {
    return Inspection.objectionToArguments(
        call.instance(), () -> supply, call.intent().window().fromMs());
  }
}
