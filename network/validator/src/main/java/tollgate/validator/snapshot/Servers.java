package tollgate.validator.snapshot;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.function.IntUnaryOperator;
import java.util.random.RandomGenerator;

/**
 * Whom a transfer asks. The nearest few take turns, which keeps each one's live snapshot from going
 * idle. A replacement is drawn at random, since the next nearest may be a region of liars.
 */
final class Servers {
  private static final int ACTIVE_MAX = 8;
  private static final int PIECES_EACH_MAX = 4;

  private final RandomGenerator random;
  private final BitSet known = new BitSet();
  private final SequencedSet<Integer> activeInTurn = new LinkedHashSet<>();
  private final List<Integer> reserve = new ArrayList<>();

  Servers(RandomGenerator random) {
    this.random = random;
  }

  /** A peer stays once it is added, since it still serves what it no longer offers. */
  void add(List<Integer> nearestFirst) {
    for (int server : nearestFirst) {
      if (!known.get(server)) {
        known.set(server);
        (activeInTurn.size() < ACTIVE_MAX ? activeInTurn : reserve).add(server);
      }
    }
  }

  /** Those who have not been dropped. */
  int count() {
    return activeInTurn.size() + reserve.size();
  }

  /** The first in turn of those who owe the fewest pieces, unless all are busy. */
  Optional<Integer> next(IntUnaryOperator piecesOwed) {
    Optional<Integer> next =
        activeInTurn.stream()
            .filter(server -> piecesOwed.applyAsInt(server) < PIECES_EACH_MAX)
            .min(Comparator.comparingInt(piecesOwed::applyAsInt));
    next.ifPresent(activeInTurn::addLast);
    return next;
  }

  /** It is not asked again. */
  void drop(int server) {
    reserve.removeIf(each -> each == server);
    if (activeInTurn.remove(server) && !reserve.isEmpty()) {
      activeInTurn.addFirst(reserve.remove(/* index */ random.nextInt(reserve.size())));
    }
  }

  /** It gives way to another, and may be drawn again: the slowness could be our own link's. */
  void relieve(int server) {
    if (!reserve.isEmpty() && activeInTurn.contains(server)) {
      drop(server);
      reserve.add(server);
    }
  }
}
