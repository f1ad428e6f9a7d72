package tollgate.prover.lower;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import tollgate.kernel.Data;
import tollgate.kernel.Expr;
import tollgate.kernel.Pattern;
import tollgate.kernel.Proc;
import tollgate.prover.draft.Terms;

/** Carries out {@link Rewrites#spell}: {@code c!(x)} becomes {@code match x { 7 => c!(7) }}. */
final class Spelling {
  /** The most branches that one send becomes. */
  private static final int BRANCHES_MAX = 16;

  private final int at;
  private final Map<Integer, List<Data>> literals;
  private final Function<List<Expr>, Proc> send;

  private Spelling(int at, Map<Integer, List<Data>> literals, Function<List<Expr>, Proc> send) {
    this.at = at;
    this.literals = literals;
    this.send = send;
  }

  /**
   * Lowers one send.
   *
   * @param literals all that some of the fields can be
   * @param send makes the send, and may change the list that it is given
   */
  static Proc of(
      int at,
      List<Expr> fields,
      Map<Integer, List<Data>> literals,
      Function<List<Expr>, Proc> send) {
    return literals.isEmpty() || !fields.stream().allMatch(Spelling::mayBeShared)
        ? send.apply(fields)
        : new Spelling(at, literals, send).from(0, fields, BRANCHES_MAX);
  }

  /** The branches share the other fields, so those may bind no variable. */
  private static boolean mayBeShared(Expr expr) {
    return switch (expr) {
      case Expr.Var _, Expr.Const _ -> true;
      case Expr.Apply apply -> apply.operands().stream().allMatch(Spelling::mayBeShared);
      case Expr.Quote _, Expr.Matches _ -> false;
    };
  }

  private Proc from(int field, List<Expr> fields, int branchesMax) {
    if (field == fields.size()) {
      return send.apply(new ArrayList<>(fields));
    }
    List<Data> choices = literals.getOrDefault(field, List.of());
    if (choices.isEmpty()
        || choices.size() > branchesMax
        || fields.get(field) instanceof Expr.Const) {
      return from(field + 1, fields, branchesMax);
    }
    List<Proc.Case> cases = new ArrayList<>();
    for (Data choice : choices) {
      List<Expr> spelt = new ArrayList<>(fields);
      spelt.set(field, new Expr.Const(choice));
      Proc body = from(field + 1, spelt, branchesMax / choices.size());
      cases.add(new Proc.Case(new Pattern.Literal(choice), body));
    }
    cases.add(new Proc.Case(Pattern.WILDCARD, Terms.unreachable(at)));
    return new Proc.Match(at, fields.get(field), cases);
  }
}
