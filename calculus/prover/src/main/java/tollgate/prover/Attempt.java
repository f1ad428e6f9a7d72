package tollgate.prover;

/** What came of trying to prove a program. */
public sealed interface Attempt permits Proof, Unproved {
  /** The proof, for a caller whose source is its own and must be right. */
  default Proof orThrow() {
    return switch (this) {
      case Proof proof -> proof;
      case Unproved unproved -> throw new IllegalArgumentException(unproved.toString());
    };
  }
}
