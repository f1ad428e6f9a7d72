package tollgate.prover.check;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import tollgate.codec.Bytes;
import tollgate.codec.Hash;
import tollgate.kernel.Data;
import tollgate.kernel.Header;
import tollgate.kernel.Limits;
import tollgate.kernel.Sort;
import tollgate.kernel.check.Instance;
import tollgate.kernel.check.Instantiation;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.prover.check.Conditions.Condition;
import tollgate.prover.draft.Objection;

/**
 * Finds a program's {@link Conditions}. It starts from one set of arguments that passes, and widens
 * each to a range for as long as the checks pass for the whole of the ranges.
 */
public final class ConditionSearch {
  /** A number doubles, and a weight grows by a KiB, so many times. */
  private static final int STEPS = 64;

  private final VerifiedProgram program;
  private final Header header;
  private final long supply;
  private final long nowMs;
  private final List<Data> start = new ArrayList<>();
  private final List<Data> least;
  private final List<Data> most;

  private ConditionSearch(
      VerifiedProgram program, Map<String, Data> given, long supply, long nowMs) {
    this.program = program;
    this.header = program.program().header();
    this.supply = supply;
    this.nowMs = nowMs;
    List<Integer> times =
        TimeArguments.usesIn(program).stream().flatMap(it -> it.parameters().stream()).toList();
    for (Header.Parameter each : header.parameters()) {
      Data usual = times.contains(start.size()) ? new Data.Int(nowMs) : sample(each.sort(), 0);
      start.add(given.getOrDefault(each.name(), usual));
    }
    least = new ArrayList<>(start);
    most = new ArrayList<>(start);
  }

  /** Objects if the given arguments, with small ones for the rest, do not pass. */
  public static Conditions around(
      VerifiedProgram program, Map<String, Data> given, long supply, long nowMs) {
    ConditionSearch search = new ConditionSearch(program, given, supply, nowMs);
    return new Conditions(
        program.sites().size() > 1 ? search.arguments(given.keySet()) : Map.of(), search.apart());
  }

  private Map<String, Condition> arguments(Set<String> given) {
    Set<Integer> exact = faultsWith(List.of(start)).unrangedParameters(inputs(start));
    Map<String, Condition> found = new LinkedHashMap<>();
    for (int i : exact) {
      found.put(
          name(i),
          given.contains(name(i))
              ? new Conditions.Exactly(start.get(i))
              : new Conditions.Unchecked());
    }
    if (!given.containsAll(found.keySet())) {
      return found;
    }
    check();
    List<Integer> free =
        IntStream.range(0, start.size()).filter(i -> !exact.contains(i)).boxed().toList();
    List<Integer> numbers = free.stream().filter(this::isNumber).toList();
    // All together first, so that no one factor takes all the room.
    for (List<Integer> kind : List.of(numbers, free.stream().filter(i -> !isNumber(i)).toList())) {
      if (!widen(most, kind, this::raised)) {
        kind.forEach(i -> widen(most, List.of(i), this::raised));
      }
    }
    numbers.forEach(i -> widen(least, List.of(i), this::lowered));
    for (int i : free) {
      if (isNumber(i)) {
        if (!least.get(i).equals(lowered(i).apply(STEPS)) || number(most, i) < Long.MAX_VALUE) {
          found.put(name(i), new Conditions.Between(number(least, i), number(most, i)));
        }
      } else if (!most.get(i).equals(raised(i).apply(STEPS))) {
        found.put(name(i), new Conditions.Light(most.get(i).weightBytes()));
      }
    }
    return found;
  }

  /** Moves some ends by the most steps that pass. Returns whether that is all the way. */
  private boolean widen(List<Data> ends, List<Integer> which, IntFunction<IntFunction<Data>> way) {
    List<IntFunction<Data>> ways = which.stream().map(way::apply).toList();
    List<Data> best = List.copyOf(ends);
    int passed = 0;
    for (int failed = STEPS + 1, steps = STEPS; steps > passed; steps = (passed + failed) / 2) {
      for (int i = 0; i < which.size(); i++) {
        ends.set(which.get(i), ways.get(i).apply(steps));
      }
      if (passes(this::check)) {
        passed = steps;
        best = List.copyOf(ends);
      } else {
        failed = steps;
      }
    }
    Collections.copy(ends, best);
    return passed == STEPS;
  }

  private IntFunction<Data> raised(int parameter) {
    Data from = most.get(parameter);
    if (isNumber(parameter)) {
      long size = Math.max(1, number(most, parameter));
      return steps -> new Data.Int(doubled(size, steps));
    }
    return steps -> {
      Data heavy = sample(sort(parameter), Limits.VALUE_BYTES_MAX / STEPS * steps);
      return heavy.weightBytes() > from.weightBytes() ? heavy : from;
    };
  }

  /** To 1, then 0, and then -1, -2, -4 and so on. */
  private IntFunction<Data> lowered(int parameter) {
    long from = number(least, parameter);
    long floor = sort(parameter) == Sort.Basic.NAT ? 0 : Long.MIN_VALUE;
    return steps -> {
      long low = steps < 3 ? 2 - steps : -doubled(1, steps - 3);
      return new Data.Int(steps == STEPS ? floor : Math.clamp(low, floor, from));
    };
  }

  private static long doubled(long size, int times) {
    return BigInteger.valueOf(size)
        .shiftLeft(times)
        .min(BigInteger.valueOf(Long.MAX_VALUE))
        .longValue();
  }

  /** A certain fault needs a single value: it comes at either end of a range, or at 0. */
  private void check() {
    for (long towards : List.of(Long.MIN_VALUE, 0L, Long.MAX_VALUE)) {
      List<Data> point = new ArrayList<>(start);
      IntStream.range(0, start.size())
          .filter(this::isNumber)
          .forEach(
              i ->
                  point.set(
                      i, new Data.Int(Math.clamp(towards, number(least, i), number(most, i)))));
      faultsWith(List.of(point)).checkValues(inputs(point));
    }
    ArgumentFaults faults = faultsWith(List.of(least, most));
    boolean takesNone = !faults.entries.exist() && !faults.entries.hasAnswers();
    long drawn =
        instantiated(most) instanceof Instance it ? ArgumentFaults.drawnBy(it) : Long.MAX_VALUE;
    faults.checkRanges(takesNone ? Math.min(drawn, supply) : 0, () -> supply, nowMs);
  }

  private ArgumentFaults faultsWith(List<List<Data>> arguments) {
    List<List<Data>> inputs = arguments.stream().map(this::inputs).toList();
    return new ArgumentFaults(new Subject(Subject.Stage.ARGUMENTS, program, inputs));
  }

  /** A ledger refuses arguments whose formulas fail, so any value will do for those. */
  private List<Data> inputs(List<Data> arguments) {
    List<Data> all = new ArrayList<>(arguments);
    all.addAll(
        instantiated(start) instanceof Instance it
            ? it.inputs().subList(start.size(), it.inputs().size())
            : Collections.nCopies(header.formulas().size(), new Data.Int(1)));
    return instantiated(arguments) instanceof Instance it ? it.inputs() : all;
  }

  private Instantiation instantiated(List<Data> arguments) {
    return program.instantiate(
        arguments, Collections.nCopies(header.purses().size(), Hash.ZERO), nowMs);
  }

  private List<List<String>> apart() {
    List<String> names = header.imports().stream().map(Header.Import::name).toList();
    List<List<String>> pairs = new ArrayList<>();
    boolean mayUpgrade = header.imports().stream().anyMatch(it -> it.type().isUpgradable());
    for (int i = 0; mayUpgrade && i < names.size(); i++) {
      for (int j = 0; j < i; j++) {
        List<Hash> pins = new ArrayList<>(names.stream().map(Hash::ofText).toList());
        pins.set(i, pins.get(j));
        if (!passes(() -> Checks.apply(Subject.pinned(program, pins)))) {
          pairs.add(List.of(names.get(j), names.get(i)));
        }
      }
    }
    return pairs;
  }

  static boolean passes(Runnable check) {
    try {
      check.run();
      return true;
    } catch (Objection _) {
      return false;
    }
  }

  /** A value of a sort, with so many bytes in it if it can hold any. */
  private static Data sample(Sort sort, int bytes) {
    Data text = new Data.Text("x".repeat(bytes));
    List<Data> items = bytes == 0 ? List.of() : List.of(text);
    return switch ((Sort.Basic) sort) {
      case NAT, INT, STACK -> new Data.Int(1);
      case BOOL -> new Data.Bool(true);
      case ANY, TEXT -> text;
      case BYTES -> new Data.Blob(Bytes.wrap(new byte[bytes]));
      case ADDRESS -> new Data.Blob(Bytes.wrap(Hash.ZERO.toBytes()));
      case LIST -> new Data.ListOf(items);
      case SET -> new Data.SetOf(items);
      case MAP -> new Data.MapOf(items.stream().map(it -> new Data.Entry(Data.NIL, it)).toList());
    };
  }

  private String name(int parameter) {
    return header.parameters().get(parameter).name();
  }

  private Sort sort(int parameter) {
    return header.parameters().get(parameter).sort();
  }

  private boolean isNumber(int parameter) {
    return sort(parameter) == Sort.Basic.NAT || sort(parameter) == Sort.Basic.INT;
  }

  private static long number(List<Data> values, int parameter) {
    return ((Data.Int) values.get(parameter)).value();
  }
}
