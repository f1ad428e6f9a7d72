package tollgate.soundness;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tollgate.kernel.Position;
import tollgate.kernel.ProgramCodec;
import tollgate.soundness.Judge.Objection;

/**
 * An adversary's prover. It raises an annotation only by what the checker says is missing, and
 * deletes a process only when the checker will not have it at any price.
 */
final class Fitter {
  private static final int ROUNDS_MAX = 400;
  private static final int RAISES_MAX = 10;
  private static final Pattern SHORTFALL =
      Pattern.compile("needs (\\d+) tokens(?: for each unit of measure (\\d+))?, but has (\\d+)");

  private final Draft draft = new Draft();
  private final Map<Integer, Integer> raisesAt = new HashMap<>();

  private Fitter() {}

  static Optional<Scenario> fit(long seed, Function<byte[], Optional<Objection>> checker) {
    Fitter fitter = new Fitter();
    for (int round = 0; round < ROUNDS_MAX; round++) {
      Scenario scenario = new Generator(seed, fitter.draft).scenario();
      boolean isAccepted = true;
      for (int i = 0; i < scenario.programs().size(); i++) {
        Optional<Objection> objection =
            checker.apply(ProgramCodec.encode(scenario.programs().get(i)));
        if (objection.isPresent() && !fitter.answer(objection.get(), Generator.rootOf(i))) {
          return Optional.empty();
        }
        isAccepted &= objection.isEmpty();
      }
      if (isAccepted) {
        return Optional.of(scenario);
      }
    }
    return Optional.empty();
  }

  /** Changes the draft to meet an objection, or returns false if nothing is left to try. */
  private boolean answer(Objection objection, int root) {
    int at = objection.at() == Position.NONE ? root : objection.at();
    int raises = raisesAt.merge(at, 1, Integer::sum);
    if (!objection.isUnderfunded()) {
      return draft.deleted.add(at);
    }
    Draft.Hand hand = draft.hands.get(at);
    if (hand.isContract() && raises > RAISES_MAX) {
      draft.raised.clear();
      raisesAt.clear();
      return draft.deleted.add(at);
    }
    List<Integer> termHoles = new ArrayList<>();
    for (Draft.Form form : hand.forms()) {
      for (int i = 1; i <= form.measures().size(); i++) {
        termHoles.add(form.first() + i);
      }
    }
    Matcher shortfall = SHORTFALL.matcher(objection.message());
    int hole = hand.forms().getFirst().first();
    long missing = 1;
    if (shortfall.find()) {
      missing = Long.parseLong(shortfall.group(1)) - Long.parseLong(shortfall.group(3));
      if (shortfall.group(2) != null) {
        int measure = Integer.parseInt(shortfall.group(2));
        if (measure > termHoles.size()) {
          return false; // A weakened checker has put more in hand than the body gets.
        }
        hole = termHoles.get(measure - 1);
      } else if (hand.isContract() && raises % 2 == 0 && !termHoles.isEmpty()) {
        // A loop's turn is paid by the size that it uses up, never by its toll's constant.
        hole = termHoles.getFirst();
      }
    }
    return draft.raised.merge(hole, missing, Long::sum) < Integer.MAX_VALUE;
  }
}
