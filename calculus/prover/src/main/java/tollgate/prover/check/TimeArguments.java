package tollgate.prover.check;

import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.LongStream;
import tollgate.kernel.Data;
import tollgate.kernel.Expr;
import tollgate.kernel.Op;
import tollgate.kernel.Proc;
import tollgate.kernel.check.Instance;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.kernel.service.Direct;
import tollgate.prover.draft.Disassembly;
import tollgate.prover.draft.Objection;
import tollgate.prover.draft.Terms;
import tollgate.prover.flow.Flow;
import tollgate.prover.flow.Origins;
import tollgate.prover.flow.Origins.Site;
import tollgate.prover.flow.Routes;

/** Finds the parameters that are times, and objects to one that is past or in another unit. */
public final class TimeArguments {
  private static final long SLACK_MS = 60_000;
  private static final long DECADE_MS = 3_652L * 86_400_000;

  /** A literal this large may itself be the time to which a parameter is added. */
  static final long DURATION_MS_MAX = 3 * DECADE_MS;

  private static final Set<Op> COMPARISONS =
      Set.of(Op.LESS, Op.LESS_OR_EQUAL, Op.GREATER, Op.GREATER_OR_EQUAL);

  /**
   * A place where a program takes a parameter, or a sum of them, as a time.
   *
   * @param parameters their indexes. The largest argument is the time, and the rest are durations
   * @param isDue whether something happens at that very time, as after {@code at} or {@code until}
   */
  public record Use(List<Integer> parameters, boolean isDue, int at) {}

  private final Flow flow;
  private final Origins origins;
  private final Set<Use> uses = new LinkedHashSet<>();

  private TimeArguments(Flow flow, Routes routes) {
    this.flow = flow;
    this.origins = new Origins(flow, routes);
    flow.procs.forEach(this::visit);
  }

  public static List<Use> usesIn(VerifiedProgram program) {
    Flow flow = Flow.of(new Disassembly(program).draft());
    return usesIn(program, flow, Routes.ofBuilt(flow));
  }

  private static List<Use> usesIn(VerifiedProgram program, Flow flow, Routes routes) {
    Direct code = program.program().direct();
    return code == null
        ? List.copyOf(new TimeArguments(flow, routes).uses)
        : ServiceTimes.usesIn(program.program().header(), code);
  }

  static void check(Flow flow, Routes routes, Instance deployment, long nowMs) {
    check(usesIn(deployment.program(), flow, routes), deployment, nowMs);
  }

  /** Whether its arguments suit its program's uses of them, which were found before. */
  public static boolean suit(List<Use> uses, Instance deployment, long nowMs) {
    return ConditionSearch.passes(() -> check(uses, deployment, nowMs));
  }

  private static void check(List<Use> uses, Instance deployment, long nowMs) {
    List<Data> arguments = deployment.arguments();
    for (Use use : uses) {
      int latest =
          Collections.max(use.parameters(), Comparator.comparingLong(i -> msOf(arguments.get(i))));
      long timeMs = msOf(arguments.get(latest));
      long earliestMs = use.isDue() ? nowMs - SLACK_MS : nowMs / 10;
      boolean isPast = timeMs > 0 && timeMs < earliestMs;
      if (isPast || isFinerThanMs(timeMs, nowMs)) {
        String name = deployment.program().program().header().parameters().get(latest).name();
        throw new Objection(
            "bad-time",
            use.at(),
            "the argument %s is a time, and %d is %s, which %s"
                .formatted(
                    name,
                    timeMs,
                    Instant.ofEpochMilli(timeMs),
                    isPast ? "has passed" : "will never come"),
            "Give it in milliseconds since 1970, or 0 for at once. To send it all the same, add --allow-faults.");
      }
    }
  }

  private static long msOf(Data argument) {
    return argument instanceof Data.Int(long value) ? value : 0;
  }

  /** Whether it would be within ten years of now, were it microseconds or nanoseconds. */
  private static boolean isFinerThanMs(long time, long nowMs) {
    return time / 10 > nowMs + DECADE_MS
        && LongStream.of(1_000, 1_000_000).anyMatch(it -> Math.abs(time / it - nowMs) < DECADE_MS);
  }

  private void visit(Proc proc) {
    if (proc instanceof Proc.Send send && send.timeMs() != null) {
      note(new Site(send.timeMs(), proc), true, send.at());
    }
    if (proc instanceof Proc.Receive receive && receive.deadline() != null) {
      note(new Site(receive.deadline().timeMs(), proc), true, receive.at());
    }
    for (Expr part : Terms.parts(proc)) {
      if (part instanceof Expr.Apply test && COMPARISONS.contains(test.op())) {
        List<Site> sides = new Site(test, proc).operands();
        for (int i = 0; i < 2; i++) {
          if (origins.of(sides.get(i)).stream().anyMatch(it -> is(it, Op.NOW))) {
            note(sides.get(1 - i), false, test.at());
          }
        }
      }
    }
  }

  private void note(Site time, boolean isDue, int at) {
    for (Site origin : origins.of(time)) {
      List<Integer> parameters = summedIn(origin);
      if (!parameters.isEmpty()) {
        uses.add(new Use(parameters, isDue && origin.expr() instanceof Expr.Var, at));
      }
    }
  }

  /** None, if any other term of the sum may be the time. */
  private List<Integer> summedIn(Site sum) {
    Set<Integer> parameters = new TreeSet<>();
    Set<Expr> seen = Collections.newSetFromMap(new IdentityHashMap<>());
    for (Deque<Site> due = new ArrayDeque<>(List.of(sum)); !due.isEmpty(); ) {
      Site term = due.remove();
      if (is(term, Op.ADD) || is(term, Op.SUBTRACT)) {
        if (seen.add(term.expr())) {
          List<Site> added = is(term, Op.ADD) ? term.operands() : List.of(term.operand(0));
          added.forEach(it -> due.addAll(origins.of(it)));
        }
      } else if (term.expr() instanceof Expr.Var(int it)
          && flow.draft().parameters().contains(it)) {
        parameters.add(flow.draft().parameters().indexOf(it));
      } else if (!(term.expr() instanceof Expr.Const(Data it) && msOf(it) < DURATION_MS_MAX)) {
        return List.of();
      }
    }
    return List.copyOf(parameters);
  }

  private static boolean is(Site site, Op op) {
    return site.expr() instanceof Expr.Apply apply && apply.op() == op;
  }
}
