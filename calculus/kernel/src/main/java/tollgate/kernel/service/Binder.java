package tollgate.kernel.service;

import java.util.List;

/** A pattern that cannot fail. Each of its nodes takes {@link Prices#TERM_TICKS}. */
public sealed interface Binder {
  Binder SKIP = new Skip();

  /** {@code _}. */
  record Skip() implements Binder {}

  /** Takes the next free slot. The value is one stack, or holds none. */
  record Bind(int slot) implements Binder {}

  /** Takes a tuple of so many fields apart. */
  record Fields(List<Binder> fields) implements Binder {}
}
