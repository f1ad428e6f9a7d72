package tollgate.load.audit;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;
import tollgate.load.plan.Action;
import tollgate.protocol.Amount;

/** A claim takes the oldest load, and a load goes to the truck that has waited longest. */
final class LaneModel implements ServiceModel {
  private static final long WAIT_MS = 2_000;
  private static final String NOT_POSTED = "not posted: ";

  private final long closesAtMs;
  private final IntFunction<Hash> addresses;
  private final SequencedMap<String, List<Amount>> loads = new LinkedHashMap<>();
  private final SequencedMap<Hash, Truck> trucks = new LinkedHashMap<>();

  /** Its carrier is known if the record has the claim. */
  private record Truck(Hash claim, long dueMs, @Nullable Hash carrier) {
    boolean isPaid(List<Amount> price, Call call) {
      if (call.paid().size() != 1) {
        return false;
      }
      Hash payee = carrier == null ? call.paid().getFirst().purse() : carrier;
      return call.emitted(1)
          && call.executedPaying(price.stream().map(it -> new Amount(payee, it.tokens())).toList());
    }
  }

  LaneModel(long closesAtMs, IntFunction<Hash> addresses) {
    this.closesAtMs = closesAtMs;
    this.addresses = addresses;
  }

  @Override
  public boolean allows(Call call) {
    return switch (call.program()) {
      case BOARD_POST_LOAD -> post(call);
      case BOARD_CLAIM_LOAD -> claim(call);
      case BOARD_CANCEL_LOAD -> cancel(call);
      case null, default -> false;
    };
  }

  @Override
  public boolean allowsTimer(Call followUp) {
    Truck truck = trucks.remove(followUp.receipt().id());
    return followUp.paid().isEmpty()
        && followUp.emitted(truck == null ? 0 : 1)
        && (truck == null || followUp.receipt().timeMs() >= truck.dueMs());
  }

  @Override
  public List<Amount> owedAtEnd() {
    return loads.values().stream().flatMap(List::stream).toList();
  }

  private boolean post(Call call) {
    for (Truck truck : trucks.values()) {
      if (truck.dueMs() > call.nowMs()) {
        trucks.remove(truck.claim());
        return truck.isPaid(call.drawn(), call);
      }
    }
    loads.put(loadOf(call), call.drawn());
    return call.executedPaying(List.of());
  }

  private boolean claim(Call call) {
    Truck truck =
        new Truck(
            call.receipt().id(),
            Math.min(call.nowMs() + WAIT_MS, closesAtMs),
            call.action() instanceof Action.Claim it ? addresses.apply(it.carrier()) : null);
    Map.Entry<String, List<Amount>> oldest = loads.pollFirstEntry();
    if (oldest != null) {
      return truck.isPaid(oldest.getValue(), call);
    }
    trucks.put(truck.claim(), truck);
    return call.executedPaying(List.of());
  }

  private boolean cancel(Call call) {
    List<Amount> price = loads.remove(loadOf(call));
    return price != null
        ? call.executedPaying(price) && isCancelled(loadOf(call), call)
        : call.aborted(
            why ->
                why.startsWith(NOT_POSTED)
                    && !loads.containsKey(why.substring(NOT_POSTED.length()))
                    && isCancelled(why, call));
  }

  /** A load's name ends with the sequence number of its post. */
  private static boolean isCancelled(String load, Call call) {
    return !(call.action() instanceof Action.Cancel it) || load.endsWith("-" + it.load());
  }

  private static String loadOf(Call call) {
    return String.join("", call.receipt().effects().output()).replace("\"", "");
  }
}
