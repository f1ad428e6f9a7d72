package tollgate.prover.flow;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;
import tollgate.kernel.Data;
import tollgate.kernel.Expr;
import tollgate.kernel.Linear;
import tollgate.kernel.Measure;
import tollgate.kernel.Op;
import tollgate.kernel.Proc;
import tollgate.kernel.check.Instance;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.prover.draft.Disassembly;
import tollgate.prover.draft.Draft;
import tollgate.prover.draft.Nesting;
import tollgate.prover.draft.Objection;
import tollgate.prover.draft.Terms;

/** Applies the prover's checks to a finished program, going by its bytes alone. */
public final class Audit {
  /** No ledger has more tokens. */
  private static final long SUPPLY_MAX = Long.MAX_VALUE / 2;

  private final Disassembly parts;
  private final Flow flow;
  private final Routes routes;

  private Audit(VerifiedProgram program, List<Data> arguments) {
    parts = new Disassembly(program);
    flow = Flow.of(parts.draft(), arguments);
    routes = Routes.ofBuilt(flow);
  }

  /** Objects as the prover would have, had it built the program with all these imports, if any. */
  public static void checkBuilt(VerifiedProgram program, List<VerifiedProgram> imported) {
    Audit audit = new Audit(program, List.of());
    List<Integer> imports =
        audit.flow.draft.imports().stream().map(Draft.Import::variable).toList();
    List<Handouts> handouts = imported.stream().map(Handouts::new).toList();
    Publishers publishers =
        handouts.isEmpty()
            ? Publishers.JUDGED
            : (name, test) -> test.test(handouts.get(imports.indexOf(name)));
    LostCallers.checkBuilt(audit.flow);
    PooledRefunds.check(audit.flow, audit.routes, publishers);
    Declines.check(audit.flow, audit.routes, false);
    CertainFaults.check(audit.flow, audit.routes, Route::builtShape, audit.parts::type);
    CallerFaults.check(audit.flow, audit.routes, Route::builtShape, audit.parts::type, publishers);
    Absences.check(audit.flow, audit.routes, publishers);
    Handovers.check(audit.flow, audit.routes, Route::builtShape, audit.parts::type, publishers);
    Deputies.check(audit.flow, audit.routes, audit.parts::type, publishers);
  }

  /** Objects to an upgrade that calls its first version for a stranger, under any import's name. */
  public static void checkPins(VerifiedProgram program, List<Hash> pins) {
    if (Set.copyOf(pins).size() < pins.size()) {
      LostCallers.checkPins(new Audit(program, List.of()).flow, pins);
    }
  }

  /**
   * Objects to arguments with which some of the program faults whenever it runs, or with which a
   * caller has tokens or time enough to make it. The supply is asked for only if that matters.
   */
  public static void checkArguments(Instance deployment, LongSupplier supply, long nowMs) {
    Audit audit = new Audit(deployment.program(), deployment.inputs());
    TimeArguments.check(audit.flow, audit.routes, deployment, nowMs);
    if (deployment.program().sites().size() > 1) {
      Entries entries = new Entries(audit.flow, audit.routes, Route::builtShape, audit.parts::type);
      audit.checkArguments(deployment.inputs(), entries);
      long own = deployment.demand().stream().mapToLong(Instance.Claim::amount).sum();
      try {
        audit.checkRanges(
            entries, entries.exist() || entries.hasAnswers() ? SUPPLY_MAX : own, nowMs);
      } catch (Objection _) {
        audit.checkRanges(entries, own, nowMs);
        audit.checkRanges(entries, supply.getAsLong(), nowMs);
      }
    }
  }

  private void checkRanges(Entries entries, long supply, long nowMs) {
    Ranges ranges = new Ranges(flow, routes, supply, nowMs);
    CallerFaults.checkArguments(flow, routes, Route::builtShape, entries, ranges);
  }

  private void checkArguments(List<Data> arguments, Entries entries) {
    Set<Value> given = arguments.stream().map(Value.Constant::new).collect(Collectors.toSet());
    Set<Proc> running = flow.running(false);
    Hazards hazards = new Hazards(flow, routes, Route::builtShape, entries);
    boolean handlesTokens = routes.handleTokens();
    for (Proc proc : flow.procs) {
      if (!running.contains(proc) || flow.isTried(proc) || !mentions(Terms.parts(proc), given)) {
        continue;
      }
      if (proc instanceof Proc.Send send && startsPastItsEnd(send) && !isChosenBy(proc, given)) {
        throw fault(send.at(), "a counter that must go down to a value starts below it");
      }
      // A fault in the first activation takes the whole deployment back.
      if (handlesTokens && !flow.nesting().takers(proc).isEmpty()) {
        for (Hazards.Certainty fault : hazards.certainIn(proc)) {
          if (!isChosenBy(proc, given)) {
            throw fault(fault.at(), fault.how());
          }
        }
      }
    }
  }

  private boolean startsPastItsEnd(Proc.Send send) {
    for (Linear.Term term : send.shape().toll().terms()) {
      Measure measure = term.measure();
      Long high = sizeOf(send, measure.high());
      Long low = sizeOf(send, measure.low());
      if (measure.natural()
          && high != null
          && low != null
          && (double) high - low + measure.offset() < 0) {
        return true;
      }
    }
    return false;
  }

  private @Nullable Long sizeOf(Proc.Send send, int field) {
    if (field == Measure.NONE) {
      return 0L;
    }
    List<Data> known = flow.literals(List.of(send.arguments().get(field)));
    return known.size() == 1 ? known.getFirst().size() : null;
  }

  /** Whether a test on the way may look at an argument, and so keep the process from running. */
  private boolean isChosenBy(Proc proc, Set<Value> given) {
    List<Expr> tests = new ArrayList<>();
    Terms.parts(proc).stream()
        .filter(
            it -> it instanceof Expr.Apply apply && (apply.op() == Op.AND || apply.op() == Op.OR))
        .forEach(it -> Terms.forEachPart(((Expr.Apply) it).operands().getFirst(), tests::add));
    Set<Proc> seen = Collections.newSetFromMap(new IdentityHashMap<>());
    for (Deque<Proc> due = new ArrayDeque<>(List.of(proc)); !due.isEmpty(); ) {
      for (Nesting.Step step : flow.nesting().around(due.remove())) {
        Proc around = step.around();
        if (around instanceof Proc.If
            || (around instanceof Proc.Match it
                && !Terms.matchesAll(it.cases().getFirst().pattern()))) {
          tests.addAll(Terms.parts(around));
        }
        Proc.Receive taker = step.taker();
        if (taker != null && seen.add(taker)) {
          taker.binds().forEach(bind -> due.addAll(routes.of(bind).sends));
        }
      }
    }
    return mentions(tests, given);
  }

  /** Whether some parts of expressions, or what their variables were bound to, may be arguments. */
  private boolean mentions(List<Expr> parts, Set<Value> given) {
    List<Expr> all = new ArrayList<>(parts);
    Set<Expr> named = new HashSet<>();
    for (int i = 0; i < all.size(); i++) {
      if (all.get(i) instanceof Expr.Var variable && named.add(variable)) {
        Terms.forEachPart(flow.nesting().resolve(variable), all::add);
      }
    }
    return named.stream().anyMatch(it -> !Collections.disjoint(flow.values(it), given));
  }

  private static Objection fault(int at, String how) {
    return new Objection(
        "always-faults",
        at,
        "with these arguments this always faults: " + how,
        "Correct the arguments. To send it all the same, add --allow-faults.");
  }
}
