package tollgate.machine.value;

import org.jspecify.annotations.Nullable;
import tollgate.machine.edition.Gate;

/**
 * Whose the tokens of a rehomed run were when the receipt's work began. It is never stored, and to
 * any other receipt they are their home's.
 *
 * <p>Nothing here takes time for each run of a long stack. So the runs that it refers to may have
 * origins of their own.
 *
 * @param before a stack that had the same tokens in the same order, from an offset on
 */
public record Origins(Scope scope, Stack before, long offset) {
  /** A payment is from whoever had the money when its receipt began, and not from its last home. */
  public static final Gate ARE_TRACED = Gate.since(7);

  /** So many runs are looked at one by one, however little is left of a slice. */
  public static final int FEW_RUNS = 16;

  /** Stands for one receipt. */
  public static final class Scope {
    private boolean isServed;

    /** Says whether the machine is doing that receipt's work. */
    public void setServed(boolean served) {
      isServed = served;
    }
  }

  /** Those of the one run that a stack becomes. */
  public static Origins of(Stack stack, Scope scope) {
    if (stack.runCount() == 1 || stack.runCount() > FEW_RUNS) {
      return new Origins(scope, stack.runCount() == 1 ? partsOf(stack.run(0)) : stack, 0);
    }
    Rope parts = Rope.EMPTY;
    for (int i = 0; i < stack.runCount(); i++) {
      parts = parts.concat(partsOf(stack.run(i)).runs());
    }
    return new Origins(scope, new Stack(parts), 0);
  }

  /** Whether the receipt that is being served has rehomed some of these tokens. */
  public static boolean areKnownOf(Stack.Tokens run) {
    return known(run) != null;
  }

  /** The same tokens, with the homes that they had. */
  public static Stack partsOf(Stack.Tokens run) {
    Origins origins = known(run);
    return origins == null
        ? Stack.of(run.source(), run.home(), run.count())
        : origins.before.split(origins.offset).rest().split(run.count()).first();
  }

  static @Nullable Origins ofJoined(Stack.Tokens first, Stack.Tokens second) {
    Origins either = known(areKnownOf(first) ? first : second);
    return either == null ? null : of(new Stack(Rope.of(first, second)), either.scope);
  }

  Origins after(long count) {
    return new Origins(scope, before, offset + count);
  }

  private static @Nullable Origins known(Stack.Tokens run) {
    Origins origins = run.origins();
    return origins != null && origins.scope.isServed ? origins : null;
  }
}
