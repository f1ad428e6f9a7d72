package tollgate.machine.flow;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import tollgate.kernel.Data;
import tollgate.kernel.Expr;
import tollgate.kernel.Header;
import tollgate.kernel.Op;
import tollgate.kernel.Sort;
import tollgate.machine.flow.Outlets.Reach;

/** Works out a program's {@link Outlets} from what the {@link Tracer} notes. */
final class OutletFinder {
  private final Header header;
  private final Set<Data> declared = new TreeSet<>();

  /** The header's names, new ones and consoles. */
  private final List<Variable> names = new ArrayList<>();

  private final List<Variable> declaredLiterals = new ArrayList<>(0);

  /** A loop that sends on its bare counter, as in {@code @i!(x)}, fills a table. */
  private final Set<Variable> counters = new HashSet<>();

  /** Any other literals and arguments, but for numbers, which start counters. */
  private final List<Variable> data = new ArrayList<>();

  private final Map<Variable, List<Variable>> compounds = new HashMap<>();
  private final Set<Variable> sentByRoot = new HashSet<>();
  private final Set<Variable> sentLater = new HashSet<>();
  private final Set<Variable> heard = new HashSet<>();
  private boolean looksUp;

  OutletFinder(Header header, List<Variable> slots) {
    this.header = header;
    header.opens().forEach(open -> declared.add(open.name()));
    names.addAll(slots.subList(header.inputs() + header.purses().size(), header.firstDrawSlot()));
    for (int i = 0; i < header.parameters().size(); i++) {
      Sort sort = header.parameters().get(i).sort();
      if (sort != Sort.Basic.INT && sort != Sort.Basic.NAT) {
        data.add(slots.get(i));
      }
    }
  }

  void noteNew(Variable name) {
    names.add(name);
  }

  void noteLiteral(Variable value, Data literal) {
    if (declared.contains(literal)) {
      declaredLiterals.add(value);
    } else if (!(literal instanceof Data.Int)) {
      data.add(value);
    }
  }

  void noteApply(Variable result, Op op, List<Variable> operands) {
    switch (op) {
      case STDOUT, STDERR -> names.add(result);
      case ADD, SUBTRACT -> counters.add(result);
      case TUPLE, LIST -> compounds.put(result, operands);
      case LOOKUP -> looksUp = true;
      default -> {}
    }
  }

  void noteSend(Variable channel, boolean isInRoot) {
    boolean prints =
        channel.definition instanceof Expr.Apply it
            && (it.op() == Op.STDOUT || it.op() == Op.STDERR);
    if (channel.lock == null && !channel.isPublished && !prints) {
      (isInRoot ? sentByRoot : sentLater).add(channel);
    }
  }

  void noteReceive(Variable channel) {
    heard.add(channel);
  }

  Outlets finish() {
    Predicate<Variable> isUnknown =
        sentByRoot.isEmpty() && sentLater.isEmpty() ? _ -> false : unknowns();
    return new Outlets(reachOf(sentByRoot, isUnknown), reachOf(sentLater, isUnknown));
  }

  private Reach reachOf(Set<Variable> sent, Predicate<Variable> isUnknown) {
    if (sent.stream().anyMatch(isUnknown)) {
      return Reach.ANY;
    }
    return sent.isEmpty() || header.opens().isEmpty() ? Reach.NONE : Reach.DECLARED;
  }

  /** A contract's answers to its callers are no calls, nor is what it computes and hears itself. */
  private Predicate<Variable> unknowns() {
    Set<Variable> mayBeData = spread(data, it -> !counters.contains(it));
    Set<Variable> mayBeKnown = spread(names, _ -> true);
    Set<Variable> isPrivate = new HashSet<>();
    compounds.forEach(
        (whole, parts) -> {
          if (parts.stream().anyMatch(it -> mayBeKnown.contains(it) && !mayBeData.contains(it))) {
            isPrivate.add(whole);
          }
        });
    mayBeKnown.addAll(spread(declaredLiterals, it -> it.definition == null));
    mayBeKnown.addAll(spread(counters, it -> it.definition == null));
    Set<Data> ownForms = new TreeSet<>();
    // Many names may have one definition, whose literals may be as long as the program.
    IdentityHashMap<Expr.Apply, Boolean> hasOwnForm = new IdentityHashMap<>();
    for (Variable name : heard) {
      if (name.definition instanceof Expr.Apply form && hasOwnForm.put(form, true) == null) {
        ownForms.add(formOf(form));
      }
    }
    boolean isCaller = header.publications().isEmpty();
    boolean asksForNames = looksUp || (isCaller && !header.imports().isEmpty());
    return channel -> {
      boolean isChosen = channel.origin() instanceof Origin.Chosen;
      boolean isOwn =
          isPrivate.contains(channel)
              || heard.contains(channel)
              || (channel.definition instanceof Expr.Apply form
                  && hasOwnForm.computeIfAbsent(form, it -> ownForms.contains(formOf(it))));
      return isChosen
          ? !isOwn && (mayBeData.contains(channel) || !mayBeKnown.contains(channel))
          : asksForNames || (isCaller && !isOwn && mayBeData.contains(channel));
    };
  }

  private static Set<Variable> spread(Collection<Variable> first, Predicate<Variable> mayEnter) {
    Set<Variable> all = new HashSet<>(first);
    for (Deque<Variable> due = new ArrayDeque<>(first); !due.isEmpty(); ) {
      for (Variable next : due.remove().dependents()) {
        if (mayEnter.test(next) && all.add(next)) {
          due.add(next);
        }
      }
    }
    return all;
  }

  /** Its operation and its literals, so that {@code ("slot", i)} and {@code ("slot", j)} agree. */
  private static Data formOf(Expr.Apply name) {
    List<Data> parts = new ArrayList<>(List.of(new Data.Int(name.op().ordinal())));
    for (Expr operand : name.operands()) {
      parts.add(new Data.ListOf(operand instanceof Expr.Const(Data it) ? List.of(it) : List.of()));
    }
    return new Data.Tuple(parts);
  }
}
