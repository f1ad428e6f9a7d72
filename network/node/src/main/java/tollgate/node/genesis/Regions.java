package tollgate.node.genesis;

import java.text.Normalizer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import tollgate.crypto.Member;
import tollgate.schema.NetworkFile.Seat;

/**
 * Gives each region one spelling, the first that was seen, whatever case, spaces, hyphens and
 * underscores people type. Validators compare names exactly, so this applies only to new seats.
 */
public final class Regions {
  private final Map<String, String> spellings = new HashMap<>();
  private final Set<String> inUse = new HashSet<>();

  /** The names of these seats stay as they are, even if two are alike. */
  public Regions(List<Seat> present) {
    for (Seat seat : present) {
      spell(seat.member().region());
      inUse.add(seat.member().region());
    }
  }

  public String spell(String typed) {
    String key =
        Normalizer.normalize(typed, Normalizer.Form.NFKC)
            .toLowerCase(Locale.ROOT)
            .replaceAll("[\\s\\p{Pd}\\p{Cf}_]", "");
    return inUse.contains(typed) ? typed : spellings.computeIfAbsent(key, _ -> typed);
  }

  public Set<String> spell(Set<String> typed) {
    return typed.stream().map(this::spell).collect(Collectors.toCollection(TreeSet::new));
  }

  public Seat spell(Seat seat) {
    Member it = seat.member();
    Member spelt = new Member(it.identity(), it.voteKey(), it.possession(), spell(it.region()));
    return new Seat(spelt, seat.peer(), seat.api());
  }
}
