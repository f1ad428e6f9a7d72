package tollgate.prover.check;

import java.util.function.Predicate;

/** What is known of the programs that one imports from. */
public interface Publishers {
  /** For a built program whose imports are not at hand. Its prover has judged those. */
  Publishers JUDGED = (_, _) -> false;

  /** For imports that may be any programs. */
  Publishers ANY = (_, _) -> true;

  /** Whether the publisher of an import's variable may pass a test. */
  boolean mayBe(int imported, Predicate<Publisher> test);

  /** Whether it is known, and passes. */
  default boolean is(int imported, Predicate<Publisher> test) {
    return mayBe(imported, test) && !mayBe(imported, test.negate());
  }
}
