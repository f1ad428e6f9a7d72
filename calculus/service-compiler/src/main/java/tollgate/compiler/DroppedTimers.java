package tollgate.compiler;

import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import tollgate.kernel.Position;
import tollgate.kernel.Program;
import tollgate.kernel.service.OwedElse;
import tollgate.kernel.service.Primitive;
import tollgate.kernel.service.Returns;
import tollgate.kernel.service.Routine;
import tollgate.kernel.service.Service;
import tollgate.kernel.service.Subterms;
import tollgate.kernel.service.Term;
import tollgate.kernel.service.TimedMethods;

/**
 * Refuses a timer's {@code else} that an early end could skip.
 *
 * <p>An {@code else} is written to run in place of setting its timer. While the end can still move,
 * no one knows whether a timer will be dropped there. So its {@code else} may do only what the end
 * does anyway. Once the end is fixed, the runtime takes the {@code else} of any timer past it. Code
 * that was built without this check gets {@linkplain OwedElse the next best}.
 */
public final class DroppedTimers {
  private static final String CODE = "dropped-else";

  private DroppedTimers() {}

  /**
   * The errors of a compiled program, in the order of its text.
   *
   * @param earlier the programs that it follows, if it is an upgrade
   */
  public static List<Diagnostic> in(Program program, List<Program> earlier) {
    Service service = program.service();
    if (service == null || service.ending() == null) {
      return List.of();
    }
    List<Term.Apply> moves = endMoves(program).toList();
    boolean hasMoved = earlier.stream().flatMap(DroppedTimers::endMoves).findAny().isPresent();
    if (moves.isEmpty() && !hasMoved) {
      return List.of();
    }
    Stream<Routine> exposed =
        TimedMethods.fixesEndAtStart(program) ? reachedAtStart(program) : running(program);
    Stream<Diagnostic> errors = busyElses(exposed, program).map(DroppedTimers::ofTimer);
    if (!hasMoved && earlier.stream().anyMatch(DroppedTimers::hasBusyElse)) {
      errors = Stream.concat(errors, moves.stream().map(DroppedTimers::ofNewMove));
    }
    return errors
        .sorted(Comparator.comparingInt(Diagnostic::line).thenComparingInt(Diagnostic::column))
        .toList();
  }

  private static Stream<Term.Apply> endMoves(Program program) {
    return terms(running(program), Term.Apply.class).filter(it -> it.op() == Primitive.END_AT);
  }

  private static boolean hasBusyElse(Program program) {
    return busyElses(running(program), program).findAny().isPresent();
  }

  private static Stream<Term.Schedule> busyElses(Stream<Routine> routines, Program program) {
    Service service = Objects.requireNonNull(program.service());
    boolean endSeesCells = OwedElse.endSeesCells(service);
    boolean endSeesState =
        endSeesCells
            || Subterms.of(Objects.requireNonNull(service.ending()).onEnd().body()).stream()
                .anyMatch(it -> it instanceof Term.Lookup || it instanceof Term.Scan);
    Set<Term> seen = Returns.seen(program, endSeesState);
    return terms(routines, Term.Schedule.class)
        .filter(TimedMethods::goesOnIfUnset)
        .filter(
            it -> {
              Term otherwise = Objects.requireNonNull(it.otherwise());
              return !OwedElse.isDoneByTheEnd(otherwise, endSeesCells)
                  || (seen.contains(it) && !FlowGraph.completes(otherwise));
            });
  }

  /** All code but {@code on end}, where the end is final. */
  private static Stream<Routine> running(Program program) {
    return Stream.concat(
        Stream.of(Objects.requireNonNull(program.direct()).entry()),
        Objects.requireNonNull(program.service()).methods().stream());
  }

  /** One pass does it, since a method calls only those before it. */
  private static Stream<Routine> reachedAtStart(Program program) {
    Routine entry = Objects.requireNonNull(program.direct()).entry();
    List<Routine> methods = Objects.requireNonNull(program.service()).methods();
    BitSet called = new BitSet();
    terms(Stream.of(entry), Term.Call.class).forEach(it -> called.set(it.method()));
    for (int i = called.length() - 1; i >= 0; i = called.previousSetBit(i - 1)) {
      terms(Stream.of(methods.get(i)), Term.Call.class).forEach(it -> called.set(it.method()));
    }
    return Stream.concat(Stream.of(entry), called.stream().mapToObj(methods::get));
  }

  private static <T extends Term> Stream<T> terms(Stream<Routine> routines, Class<T> kind) {
    return routines
        .flatMap(it -> Subterms.of(it.body()).stream())
        .filter(kind::isInstance)
        .map(kind::cast);
  }

  private static Diagnostic ofTimer(Term.Schedule timer) {
    return error(
        timer.at(),
        "`endAt` can drop this timer after it is set, and then neither it nor its `else` runs",
        "Do that work in `on end`, and write `else endAt(now())` or `else ()` here. To act on a lack of fuel alone, test `count(fuel)` before this line.");
  }

  private static Diagnostic ofNewMove(Term.Apply move) {
    return error(
        move.at(),
        "this `endAt` could drop a timer that earlier code has set, and then neither it nor its `else` runs",
        "Keep the end as it is. To stop early, set a cell that the methods test.");
  }

  private static Diagnostic error(int at, String message, String advice) {
    return new Diagnostic(CODE, message, Position.line(at), Position.column(at), advice);
  }
}
