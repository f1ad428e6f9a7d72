package tollgate.kernel.check;

import java.util.ArrayDeque;
import tollgate.kernel.Data;
import tollgate.kernel.Pattern;
import tollgate.kernel.Sort.Basic;
import tollgate.kernel.check.Refusal.Cause;

/** The rules for patterns: what they bind, and what a match shows about sizes. */
final class Patterns {
  private record Goal(Pattern pattern, Known value, boolean mayBind) {}

  private final Frame frame;
  private final TokenCount account;
  private final ArrayDeque<Goal> goals = new ArrayDeque<>();

  Patterns(Frame frame, TokenCount account) {
    this.frame = frame;
    this.account = account;
  }

  /**
   * Goes on as if a value has matched a pattern, which can refer to the first {@code visible}
   * slots.
   */
  void bind(Pattern pattern, Known value, int visible) {
    boolean isWhole = pattern instanceof Pattern.Bind || pattern instanceof Pattern.Wildcard;
    Refuse.unless(isWhole || !value.isStack(), Cause.LINEARITY, "a pattern looks into a stack");
    walk(pattern, value, true, visible);
  }

  /** Checks a pattern that binds nothing, and assumes nothing from it. */
  void test(Pattern pattern) {
    walk(pattern, Known.ANY, false, frame.size());
  }

  private void walk(Pattern pattern, Known value, boolean mayBind, int visible) {
    visit(pattern, value, mayBind, visible);
    for (Goal goal = goals.pollLast(); goal != null; goal = goals.pollLast()) {
      visit(goal.pattern(), goal.value(), goal.mayBind(), visible);
    }
  }

  /** Goals go on the stack from right to left, so that binders are met from left to right. */
  private void visit(Pattern pattern, Known value, boolean mayBind, int visible) {
    switch (pattern) {
      case Pattern.Bind p -> {
        Refuse.unless(mayBind, Cause.SCOPE, "a pattern binds a variable where it may not match");
        frame.bind(p.slot(), value);
      }
      case Pattern.Compound p -> {
        Known rest = rest(p, value);
        if (p.rest() != null) {
          push(p.rest(), rest, mayBind);
        }
        for (int i = p.items().size() - 1; i >= 0; i--) {
          push(p.items().get(i), Known.ANY, mayBind);
        }
      }
      case Pattern.And p -> {
        push(p.right(), value, mayBind);
        push(p.left(), value, mayBind);
      }
      case Pattern.Or p -> {
        push(p.right(), Known.ANY, false);
        push(p.left(), Known.ANY, false);
      }
      case Pattern.Not p -> push(p.negated(), Known.ANY, false);
      case Pattern.Same p -> {
        Refuse.unless(p.slot() < visible, Cause.SCOPE, "a pattern's variable is out of scope");
        frame.inspect(p.slot()).expect(false);
      }
      case Pattern.Literal(Data.Bool bool) ->
          account.assume(bool.value() ? value.ifTrue() : value.ifFalse());
      case Pattern.Literal _, Pattern.Wildcard _, Pattern.Type _ -> {}
    }
  }

  /** What is left of a collection without the pattern's items, which it is now known to have. */
  private Known rest(Pattern.Compound pattern, Known whole) {
    Basic sort =
        switch (pattern.form()) {
          case LIST -> Basic.LIST;
          case SET -> Basic.SET;
          case MAP -> Basic.MAP;
          case TUPLE, PAR, SEND, PERSISTENT_SEND -> Basic.ANY;
        };
    if (sort == Basic.ANY) {
      return Known.ANY;
    }
    int items = pattern.items().size() / (sort == Basic.MAP ? 2 : 1);
    Size size = Size.shift(whole.size(), -items);
    account.assume(account.fact(size, false));
    return Known.of(sort, size);
  }

  private void push(Pattern pattern, Known value, boolean mayBind) {
    if (!(pattern instanceof Pattern.Wildcard)) {
      goals.addLast(new Goal(pattern, value, mayBind));
    }
  }
}
