package tollgate.schema;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;
import tollgate.crypto.PublicKey;
import tollgate.protocol.Handover;
import tollgate.schema.NetworkFile.Seat;

/**
 * Where validators have moved since the last handover, by an edit of the network file. A handover's
 * addresses are certified and in binary, so the file has a copy of them that can be edited.
 *
 * @param targets for each seat as it was certified, where it is now
 */
public record Moves(Map<Seat, Seat> targets) {
  public static final Moves NONE = new Moves(Map.of());

  static final String FIELD = "addresses";

  /** For those who had moved when they left. They may hold history that no member has. */
  static final String LEAVERS_FIELD = "leaversAddresses";

  /** Shows an edit of a founder's own entry, which a handover may have left behind. */
  private static final String FOUNDER_CHECK = "founderCheck";

  private static final int CHECK_DIGITS = 8;

  public Moves {
    targets = Map.copyOf(targets);
  }

  static Moves fromJson(JsonValue list, List<Seat> certified, List<Seat> founders) {
    Map<PublicKey, Seat> present = byIdentity(certified);
    Map<PublicKey, Seat> founding = byIdentity(founders);
    Map<Seat, Seat> targets = new HashMap<>();
    for (JsonValue entry : list.list(Function.identity())) {
      PublicKey identity = entry.get("identity").publicKey();
      Seat from = present.remove(identity);
      if (from == null) {
        throw entry.complaint("is listed twice, or is not in the last committee");
      }
      Seat to = movedBy(entry, from);
      Seat founder = founding.get(identity);
      if (founder != null && isEdited(founder, entry)) {
        Seat edited = new Seat(from.member(), founder.peer(), founder.api());
        if (!to.equals(from) && !to.equals(edited)) {
          throw entry.complaint("differs from the edited entry under validators. Make them agree");
        }
        to = edited;
      }
      if (!to.equals(from)) {
        targets.put(from, to);
      }
    }
    return new Moves(targets);
  }

  static Object toJson(List<Seat> present, List<Seat> founders) {
    Map<PublicKey, Seat> founding = byIdentity(founders);
    List<Map<String, @Nullable Object>> entries = new ArrayList<>();
    for (Seat seat : present) {
      Seat founder = founding.get(seat.member().identity());
      entries.add(
          Json.object(
              "identity",
              seat.member().identity(),
              "peer",
              seat.peer(),
              "api",
              seat.api(),
              FOUNDER_CHECK,
              founder == null ? null : checkOf(founder)));
    }
    return entries;
  }

  /** These moves, and those of a list of leavers. */
  Moves withLeavers(JsonValue list, NetworkFile certified) {
    Map<Seat, Seat> all = new HashMap<>(targets);
    for (JsonValue entry : list.list(Function.identity())) {
      Tenure.of(entry.get("identity").publicKey(), certified)
          .filter(Tenure::hasLeft)
          .ifPresent(last -> all.put(last.seat(), movedBy(entry, last.seat())));
    }
    return new Moves(all);
  }

  /** Null if none has moved. */
  @Nullable Object leaversToJson(NetworkFile network) {
    List<Seat> leavers =
        targets.values().stream()
            .filter(
                seat ->
                    Tenure.of(seat.member().identity(), network)
                        .filter(last -> last.hasLeft() && last.seat().equals(seat))
                        .isPresent())
            .distinct()
            .sorted(Comparator.comparing(seat -> seat.member().identity().toString()))
            .toList();
    return leavers.isEmpty() ? null : toJson(leavers, List.of());
  }

  /** Less those that a later committee has overtaken, by listing their validator otherwise. */
  Moves before(List<Handover> later) {
    Map<Seat, Seat> left = new HashMap<>(targets);
    for (Handover handover : targets.isEmpty() ? List.<Handover>of() : later) {
      Map<PublicKey, Seat> listed = byIdentity(NetworkFile.seatsOf(handover.next()));
      left.keySet()
          .removeIf(from -> !listed.getOrDefault(from.member().identity(), from).equals(from));
    }
    return new Moves(left);
  }

  Moves withoutLogins() {
    Map<Seat, Seat> shown = new HashMap<>();
    targets.forEach((from, to) -> shown.put(from.withoutLogin(), to.withoutLogin()));
    return new Moves(shown);
  }

  List<Seat> applyTo(List<Seat> certified) {
    return certified.stream().map(seat -> targets.getOrDefault(seat, seat)).toList();
  }

  private static Seat movedBy(JsonValue entry, Seat from) {
    return new Seat(
        from.member(), entry.get("peer").text(), entry.get("api").textAs(BaseUrl::parse));
  }

  private static boolean isEdited(Seat founder, JsonValue entry) {
    return entry.find(FOUNDER_CHECK).filter(it -> !it.text().equals(checkOf(founder))).isPresent();
  }

  private static String checkOf(Seat founder) {
    return Hash.ofText(founder.peer() + " " + founder.api()).toString().substring(0, CHECK_DIGITS);
  }

  private static Map<PublicKey, Seat> byIdentity(List<Seat> seats) {
    return seats.stream()
        .collect(
            Collectors.toMap(
                seat -> seat.member().identity(), seat -> seat, (first, _) -> first, HashMap::new));
  }
}
