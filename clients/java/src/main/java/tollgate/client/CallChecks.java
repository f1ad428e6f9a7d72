package tollgate.client;

import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.WeakHashMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import tollgate.codec.Bytes;
import tollgate.codec.Hash;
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

    Code(VerifiedProgram program, Map<Integer, VerifiedProgram> imported) {
      String text = program.program().source();
      objection =
          Inspection.objectionToBuilt(program, imported)
              .or(() -> flawAmong(imported.values()))
              .or(() -> Inspection.objectionToOffers(program, imported))
              .or(() -> Inspection.doubtAboutBuilt(program, imported, text).map(Code::inDoubt));
      times = Inspection.times(program);
    }

    /** The part of their review that needs no network. */
    private static Optional<Unproved> flawAmong(Collection<VerifiedProgram> imported) {
      return imported.stream()
          .flatMap(it -> Inspection.objectionToBuilt(it, Map.of()).stream())
          .findFirst()
          .map(
              why ->
                  new Unproved(
                      why.code(), "in an import, " + Review.placed(why), 0, 0, Review.ADVICE));
    }

    private static Unproved inDoubt(Unproved why) {
      return new Unproved(
          Unproved.UNCHECKED,
          "with some imports this is refused as %s: %s".formatted(why.code(), why.message()),
          why.line(),
          why.column(),
          "Give what client.published() says of each to against(), or to Draft.checked().");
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

  /** One program is called many times. The inner key is the code of its known imports, by index. */
  private static final Map<VerifiedProgram, Map<Map<Integer, Hash>, Code>> OF_CODE =
      Collections.synchronizedMap(new WeakHashMap<>());

  private CallChecks() {}

  /** Checks a deployment that was written elsewhere. */
  static Deployment passed(Deployment received, OptionalLong supply, List<Published> known) {
    Bytes bytes =
        received
            .programBytes()
            .orElseThrow(() -> new MalformedException("its program is not attached"));
    if (!(Checker.check(bytes.array()) instanceof VerifiedProgram program)) {
      throw new MalformedException("its program does not check");
    }
    require(Call.of(received.intent(), program).orThrow(), supply, known);
    return received.allowingFaults();
  }

  static void require(Call call, OptionalLong supply, List<Published> known) {
    var pins = call.intent().imports().stream().map(Import::pin).toList();
    Code code = codeOf(call.program(), pins, known);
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
      String advice = "That may not be so on this network: give the draft its supply().";
      refuse(restsOnSupply ? new Unproved(why.code(), why.message(), why.line(), 0, advice) : why);
    }
  }

  static void refuse(Unproved why) {
    String advice = why.advice().replace("add --allow-faults", "use allowingFaults()");
    throw new MalformedException("%s: %s. %s".formatted(why.code(), Review.placed(why), advice));
  }

  private static Code codeOf(VerifiedProgram program, List<Hash> pins, List<Published> known) {
    Map<Integer, VerifiedProgram> imported = new TreeMap<>();
    for (Published name : known) {
      IntStream.range(0, pins.size())
          .filter(i -> pins.get(i).equals(name.deployment()))
          .forEach(i -> name.running().ifPresent(code -> imported.put(i, code)));
    }
    Map<Integer, Hash> key = new TreeMap<>();
    imported.forEach((index, code) -> key.put(index, code.hash()));
    return OF_CODE
        .computeIfAbsent(program, _ -> new ConcurrentHashMap<>())
        .computeIfAbsent(key, _ -> new Code(program, imported));
  }

  private static Optional<Unproved> ofArguments(Call call, long supply) {
    return Inspection.objectionToArguments(
        call.instance(), () -> supply, call.intent().window().fromMs());
  }
}
