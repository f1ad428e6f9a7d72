package tollgate.client;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.WeakHashMap;
import tollgate.codec.Bytes;
import tollgate.codec.MalformedException;
import tollgate.kernel.check.Checker;
import tollgate.kernel.check.Instance;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.protocol.Call;
import tollgate.protocol.Deployment;
import tollgate.protocol.Import;
import tollgate.prover.Inspection;
import tollgate.prover.Unproved;
import tollgate.prover.check.Checks;
import tollgate.prover.check.Conditions;
import tollgate.prover.check.TimeArguments;

/** Applies the checks on plain contracts to a call that is about to be signed. */
final class CallChecks {
  /** Finding a program's ranges costs about as much as checking so many of its calls. */
  private static final int CALLS_BEFORE_RANGES = 16;

  /** What holds for all of a program's calls. */
  private static final class Code {
    final Optional<Unproved> objection;
    private final List<TimeArguments.Use> times;
    private Optional<Conditions> ranges = Optional.empty();
    private long calls;

    Code(VerifiedProgram program) {
      objection = Inspection.objectionToBuilt(program, Map.of());
      times = Inspection.times(program);
    }

    /** Whether its arguments are known to pass, as {@code build} would ship them. */
    synchronized boolean clears(Instance call, long nowMs) {
      if (++calls == CALLS_BEFORE_RANGES) {
        var found = Inspection.clearance(call.program(), Map.of(), Checks.SUPPLY_MAX, nowMs);
        ranges = Optional.of(found.conditions()).filter(_ -> found.objection().isEmpty());
      }
      // One activation, such as a payment, takes any.
      return (call.program().sites().size() <= 1 || ranges.filter(it -> it.cover(call)).isPresent())
          && TimeArguments.suit(times, call, nowMs);
    }
  }

  /** One program is called many times. */
  private static final Map<VerifiedProgram, Code> OF_CODE =
      Collections.synchronizedMap(new WeakHashMap<>());

  private CallChecks() {}

  /** Checks a deployment that was written elsewhere. */
  static Deployment passed(Deployment received, OptionalLong supply) {
    Bytes bytes =
        received
            .programBytes()
            .orElseThrow(() -> new MalformedException("its program is not attached"));
    if (!(Checker.check(bytes.array()) instanceof VerifiedProgram program)) {
      throw new MalformedException("its program does not check");
    }
    require(Call.of(received.intent(), program).orThrow(), supply);
    return received.allowingFaults();
  }

  static void require(Call call, OptionalLong supply) {
    var pins = call.intent().imports().stream().map(Import::pin).toList();
    Code code = OF_CODE.computeIfAbsent(call.program(), Code::new);
    Unproved why =
        code.objection
            .or(() -> Inspection.objectionToPins(call.program(), pins))
            .or(
                () ->
                    code.clears(call.instance(), call.intent().window().fromMs())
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
