package tollgate.rules3.machine.state;

import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;
import tollgate.machine.state.SerialMap;

/** The index of reservations: by deployment, by the addresses that they pin, and by age. */
public final class Reserved {
  private final SerialMap<Term.Reservation> byAuthor = new SerialMap<>();
  private final Map<Hash, Integer> pins = new HashMap<>();
  private final TreeMap<Long, Term.Reservation> withDeposits = new TreeMap<>();

  Reserved() {}

  /** The addresses that some reservation keeps a place for. */
  public Set<Hash> pinned() {
    return Collections.unmodifiableSet(pins.keySet());
  }

  public List<Term.Reservation> oldestWithDeposits(int countMax) {
    return withDeposits.values().stream().limit(countMax).toList();
  }

  Term.@Nullable Reservation of(long author) {
    return byAuthor.get(author);
  }

  void add(Term.Reservation reservation) {
    byAuthor.put(reservation.tenant().author(), reservation);
    reservation.pinned().forEach(address -> pins.merge(address, 1, Integer::sum));
    if (reservation.tokens() > 0) {
      withDeposits.put(reservation.serial(), reservation);
    }
  }

  void remove(Term.Reservation reservation) {
    byAuthor.remove(reservation.tenant().author());
    for (Hash address : reservation.pinned()) {
      pins.computeIfPresent(address, (_, count) -> count == 1 ? null : count - 1);
    }
    withDeposits.remove(reservation.serial());
  }
}
