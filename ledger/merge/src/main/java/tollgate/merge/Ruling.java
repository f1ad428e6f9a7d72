package tollgate.merge;

import java.util.List;
import java.util.function.UnaryOperator;
import tollgate.protocol.Refusal;

/** What the merge decides for one claim. */
public sealed interface Ruling {
  enum Plain implements Ruling {
    ACCEPT,
    DELAY,
    /** The id was judged before, or comes earlier in this cut. */
    DUPLICATE,
    /** It must wait for the ledger, and takes no place among the delayed. */
    CROWDED_OUT
  }

  record Refuse(Refusal refusal) implements Ruling {}

  /** The same rulings, with each refusal put in other words. */
  static List<Ruling> reworded(List<Ruling> rulings, UnaryOperator<Refusal> words) {
    return rulings.stream()
        .map(it -> it instanceof Refuse(Refusal why) ? new Refuse(words.apply(why)) : it)
        .toList();
  }
}
