package tollgate.compiler;

import org.jspecify.annotations.Nullable;
import tollgate.kernel.service.Primitive;
import tollgate.kernel.service.Subterms;
import tollgate.kernel.service.Term;
import tollgate.syntax.service.Node;

/** Whom a call of an import speaks for, as in {@link Term.Invoke}. */
record Speaker(int purse, @Nullable Term estate) {
  static final Speaker NO_ONE = new Speaker(Term.Invoke.NO_PURSE, null);

  /** Stands for one whose error has been reported. */
  static final Speaker REFUSED = new Speaker(0, null);

  /** Compiles what follows {@code as}. */
  static Speaker of(Body body, Node node) {
    Term estate = node instanceof Node.Call ? body.value(node).term() : null;
    Node heir = node;
    Term term = estate;
    while (heir instanceof Node.Call call
        && term instanceof Term.Apply apply
        && apply.op() == Primitive.ESTATE) {
      heir = call.arguments().getLast();
      term = apply.operands().getLast();
    }

    if (!body.globals.isService && heir instanceof Node.Name name) {
      return new Speaker(body.globals.purse(name), estate);
    }
    if (term instanceof Term.Apply apply && apply.op() == Primitive.SELF) {
      return new Speaker(Term.Invoke.NO_PURSE, estate);
    }
    throw body.globals.isService
        ? Rejected.invalid(
            heir.at(),
            "a service speaks only for itself, and for what it has inherited",
            "Leave out the `as`, or write `as estate(id, height, self())`.")
        : Rejected.invalid(
            heir.at(),
            "a block speaks only for its purses, and for what they have inherited",
            "Write `as wallet`, or `as estate(id, height, wallet)`.");
  }

  /** Each call repeats the block's estate, so that must mean the same everywhere. */
  static Speaker ofBlock(Body body, Node node) {
    Speaker speaker = of(body, node);
    if (speaker.estate != null
        && !Subterms.of(speaker.estate).stream().allMatch(Speaker::isFixed)) {
      throw Rejected.invalid(
          node.at(),
          "the id and the height of a block's estate must be parameters or literals",
          "For any other, put the `as` after the call.");
    }
    return speaker;
  }

  private static boolean isFixed(Term term) {
    return term instanceof Term.Given
        || (term instanceof Term.Apply apply && apply.op() == Primitive.ESTATE);
  }
}
