package tollgate.machine.flow;

/** Who chose a value. */
public sealed interface Origin {
  /** The program: it is built from its literals, arguments, imports and new names. */
  record Chosen() implements Origin {}

  /** Someone else may have: a part of it came in a message that another program could send. */
  record Handed() implements Origin {}

  /** Whoever registered the value that the program looked up by a literal URI. */
  record LookedUp(String uri) implements Origin {}

  /** The origin of a value that may come from here or from there. */
  default Origin or(Origin other) {
    if (other instanceof Chosen || equals(other)) {
      return this;
    }
    return this instanceof Chosen ? other : new Handed();
  }
}
