package tollgate.prover.lower;

import org.jspecify.annotations.Nullable;
import tollgate.kernel.Expr;
import tollgate.prover.draft.Objection;
import tollgate.prover.draft.Variables;

/** The identifiers in sight at one place in the source, and what encloses that place. */
record Scope(@Nullable Entry innermost, Place place, @Nullable Caller caller, boolean isUnrolling) {
  static final Scope ROOT = new Scope(null, Place.ONCE, null, false);

  /** Bounds the cost of a lookup, and the depth of the {@code New}s in a draft. */
  static final int IDENTIFIERS_MAX = 1024;

  record Entry(String name, Binding binding, @Nullable Entry outer, int count) {}

  /** How often the code at a place may run. */
  enum Place {
    ONCE,
    /** Under a contract. */
    REPEATED,
    /** Under a quote, where patterns can see it. */
    QUOTED
  }

  /**
   * The receive whose sender {@code caller()} names. An inner one of a lower rank does not.
   *
   * @param forwarded the field that holds it, in an upgrade
   * @param contract the place of the innermost contract: that receive's own, or one inside it
   */
  record Caller(Rank rank, int variable, @Nullable Expr forwarded, int contract) {
    enum Rank {
      ONE_SHOT,
      CONTRACT,
      PUBLISHED
    }
  }

  Scope with(String name, Binding binding, int at) {
    int count = innermost == null ? 1 : innermost.count() + 1;
    if (count > IDENTIFIERS_MAX) {
      throw new Objection(
          "too-large",
          at,
          "more than " + IDENTIFIERS_MAX + " variables are in scope here",
          "Declare names nearer to where they are used.");
    }
    return new Scope(new Entry(name, binding, innermost, count), place, caller, isUnrolling);
  }

  Scope repeated() {
    return place == Place.QUOTED ? this : new Scope(innermost, Place.REPEATED, caller, isUnrolling);
  }

  Scope quoted() {
    return new Scope(innermost, Place.QUOTED, caller, isUnrolling);
  }

  Scope unrolling() {
    return new Scope(innermost, place, caller, true);
  }

  Scope calledBy(Caller inner) {
    boolean outranked = caller != null && caller.rank().compareTo(inner.rank()) > 0;
    if (!outranked || caller == null) {
      return new Scope(innermost, place, inner, isUnrolling);
    }
    return inner.rank() == Caller.Rank.ONE_SHOT
        ? this
        : new Scope(
            innermost,
            place,
            new Caller(caller.rank(), caller.variable(), caller.forwarded(), inner.contract()),
            isUnrolling);
  }

  @Nullable Binding find(String name) {
    for (Entry entry = innermost; entry != null; entry = entry.outer()) {
      if (entry.name().equals(name)) {
        return entry.binding();
      }
    }
    return null;
  }

  /** The innermost variable bound at a position. A lifted copy has its original's position. */
  Expr.@Nullable Var boundAt(int at, Variables variables) {
    for (Entry entry = innermost; entry != null; entry = entry.outer()) {
      if (entry.binding() instanceof Binding.Value(Expr.Var variable)
          && variables.at(variable.slot()) == at) {
        return variable;
      }
    }
    return null;
  }

  /** The scope in which {@code copy} stands for the variable that it is a lifted copy of. */
  Scope withCopy(int copy, Variables variables) {
    int at = variables.at(copy);
    Scope result = with("", Binding.of(copy), at);
    for (Entry entry = innermost; entry != null; entry = entry.outer()) {
      if (entry.binding() instanceof Binding.Value(Expr.Var variable)
          && variables.at(variable.slot()) == at
          && entry.binding().equals(find(entry.name()))) {
        result = result.with(entry.name(), Binding.of(copy), at);
      }
    }
    return result;
  }
}
