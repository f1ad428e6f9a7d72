package tollgate.machine.flow;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import tollgate.kernel.Data;
import tollgate.kernel.Expr;
import tollgate.kernel.Header;
import tollgate.kernel.Op;

/**
 * Where a program's sends may reach others' code, besides its imports.
 *
 * @param ofRoot those of its first activation
 * @param later all the rest
 */
public record Outlets(Reach ofRoot, Reach later) {
  /** In order of width. */
  public enum Reach {
    NONE,
    /** The open names that its header declares. */
    DECLARED,
    /** A name that only running it would tell: computed, looked up, or answered by an import. */
    ANY;

    public Reach or(Reach other) {
      return compareTo(other) >= 0 ? this : other;
    }
  }

  /** What the {@link Tracer} notes. */
  static final class Finder {
    private static final Data NO_FAMILY = new Data.Tuple(List.of());

    private final Header header;
    private final Set<Data> declared = new TreeSet<>();
    private final List<Variable> unchanged = new ArrayList<>(0);
    private final List<Variable> known = new ArrayList<>();
    private final List<Variable> sentByRoot = new ArrayList<>();
    private final List<Variable> sentLater = new ArrayList<>();
    private final List<Variable> heard = new ArrayList<>();
    private boolean looksUp;

    Finder(Header header) {
      this.header = header;
      header.opens().forEach(open -> declared.add(open.name()));
    }

    /** A name of the header, a new one, or a console. */
    void noteKnown(Variable name) {
      known.add(name);
    }

    void noteLiteral(Variable value, Data literal) {
      if (declared.contains(literal)) {
        unchanged.add(value);
      }
    }

    /** A loop that sends on its bare counter, as in {@code @i!(x)}, fills a table. */
    void noteCounter(Variable number) {
      unchanged.add(number);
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

    void noteLookUp() {
      looksUp = true;
    }

    Outlets finish() {
      // What is built from a known name is still private, but from a literal or a counter it is
      // another name.
      Set<Variable> fromKnown = spread(known, _ -> true);
      fromKnown.addAll(spread(unchanged, it -> it.definition == null));
      Set<Data> ownFamilies = new TreeSet<>();
      heard.stream()
          .filter(it -> it.origin() instanceof Origin.Chosen && !fromKnown.contains(it))
          .forEach(it -> ownFamilies.add(familyOf(it)));
      return new Outlets(
          reachOf(sentByRoot, fromKnown, ownFamilies), reachOf(sentLater, fromKnown, ownFamilies));
    }

    private static Set<Variable> spread(List<Variable> first, Predicate<Variable> mayEnter) {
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

    /**
     * A contract's answers to its callers are no calls, nor is what it computes and hears itself.
     */
    private Reach reachOf(List<Variable> sent, Set<Variable> fromKnown, Set<Data> own) {
      boolean asksForNames =
          looksUp || (!header.imports().isEmpty() && header.publications().isEmpty());
      for (Variable channel : sent) {
        boolean isUnknown =
            channel.origin() instanceof Origin.Chosen
                ? !fromKnown.contains(channel) && !own.contains(familyOf(channel))
                : asksForNames;
        if (isUnknown) {
          return Reach.ANY;
        }
      }
      return sent.isEmpty() || header.opens().isEmpty() ? Reach.NONE : Reach.DECLARED;
    }

    /** The literal that a computed name starts with, as in {@code @("slot", i)}. */
    private static Data familyOf(Variable name) {
      return name.definition instanceof Expr.Apply it
              && !it.operands().isEmpty()
              && it.operands().getFirst() instanceof Expr.Const(Data first)
          ? first
          : NO_FAMILY;
    }
  }
}
