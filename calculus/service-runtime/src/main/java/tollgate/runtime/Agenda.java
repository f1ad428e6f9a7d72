package tollgate.runtime;

import java.util.Arrays;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.kernel.service.Service;
import tollgate.machine.edition.Edition;
import tollgate.machine.edition.Gate;
import tollgate.machine.state.Cost;
import tollgate.runtime.storage.Family;
import tollgate.runtime.storage.OrderedMap;
import tollgate.runtime.storage.Records;

/**
 * The services that have a timer, an upgrade or an end to come, each once, by when its turn is. One
 * that has had a turn goes behind all others that are due, so no service's timers can hold up
 * another's. Turns are filed by weight too, so that light ones can pass a crowd of heavy ones.
 */
final class Agenda {
  /** The most ticks of a turn of each weight but the last. */
  private static final long[] TICKS_MAX = {32_000, 128_000, 400_000};

  static final int HEAVIEST = TICKS_MAX.length;

  /** Under rules 6 every turn is filed with the heaviest. */
  private static final Gate WEIGHS_TURNS = Gate.since(7);

  /** A time and a serial. A light turn's key then has its weight. */
  private static final int PLACE_BYTES = 2 * Long.BYTES;

  private final Records records;
  private final StoredPrograms programs;
  private final boolean weighsTurns;
  private final boolean mayOutlive;
  private final OrderedMap[] turns = new OrderedMap[HEAVIEST + 1];

  Agenda(Edition edition, Records records, StoredPrograms programs) {
    this.records = records;
    this.programs = programs;
    this.weighsTurns = edition.has(WEIGHS_TURNS);
    this.mayOutlive = edition.has(Outliving.IS_OWED_A_TURN);
    Arrays.setAll(turns, weight -> new OrderedMap(records, Family.AGENDA.key(HEAVIEST - weight)));
  }

  /** A service goes on for so long, or others' dear timers would leave it one cheap one a round. */
  static long quantumTicks(int weight) {
    return TICKS_MAX[Math.min(weight, HEAVIEST - 1)];
  }

  OptionalLong nextMs() {
    OrderedMap.Entry first = first(0, HEAVIEST);
    return first == null ? OptionalLong.empty() : OptionalLong.of(timeOf(first.key()));
  }

  /** The id of the service whose turn it is among those of some weights, if any is due. */
  @Nullable Hash dueAt(long timeMs, int lightest, int heaviest) {
    OrderedMap.Entry first = first(lightest, heaviest);
    return first == null || timeOf(first.key()) > timeMs ? null : Hash.read(first.value(), 0);
  }

  /** Shows a visitor the ids that are due by a time. Returns false if it had it stop. */
  boolean visitDueAt(long timeMs, Predicate<Hash> visitor) {
    for (OrderedMap each : turns) {
      for (OrderedMap.Entry turn = each.first();
          turn != null && timeOf(turn.key()) <= timeMs;
          turn = each.after(turn)) {
        if (!visitor.test(Hash.read(turn.value(), 0))) {
          return false;
        }
      }
    }
    return true;
  }

  /** When a service's turn is, or never. */
  static long turnMsOf(OrderedMap state) {
    byte[] key = state.get(Layout.TURN_KEY);
    return key == null ? Charter.NEVER : timeOf(key);
  }

  /** The weight of a service's turn, or more than any if it is not due. */
  int dueWeight(Deployed service, long timeMs) {
    byte[] key = service.state().get(Layout.TURN_KEY);
    return key != null && timeOf(key) <= timeMs ? weightOf(key) : Integer.MAX_VALUE;
  }

  /**
   * Gives a service a turn for the first thing that it has to do, but none before a time. Returns
   * when that thing is due.
   */
  long file(Deployed service, long soonestMs) {
    OrderedMap.Entry timer = Layout.firstTimer(service.state());
    long timerMs = timer == null ? Charter.NEVER : new Decoder(timer.value()).nat();
    Upgrade posted = service.posted();
    long dueMs =
        Math.min(
            Math.min(timerMs, posted == null ? Charter.NEVER : posted.dueMs()), service.endMs());
    long turnMs = Math.max(soonestMs, dueMs);
    int weight =
        weighsTurns && turnMs != Charter.NEVER
            ? weigh(
                service,
                timerMs == dueMs ? timer : null,
                posted != null && posted.dueMs() == dueMs ? posted : null)
            : HEAVIEST;
    if (mayOutlive && timer != null && timerMs > service.endMs()) {
      weight = Math.max(weight, weigh(service, timer, null));
    }
    byte[] old = service.state().get(Layout.TURN_KEY);
    byte[] place = old != null && Math.max(soonestMs, timeOf(old)) == turnMs ? old : null;
    if (place != null && weightOf(place) == weight) {
      return dueMs;
    }
    remove(service);
    if (turnMs != Charter.NEVER) {
      Encoder key = new Encoder(PLACE_BYTES + 1);
      if (place == null) {
        key.fixed64(turnMs).fixed64(records.takeSerial());
      } else {
        key.raw(place, 0, PLACE_BYTES);
      }
      byte[] bytes = (weight == HEAVIEST ? key : key.u8(weight)).toArray();
      turns[weight].put(bytes, service.id().toBytes());
      service.state().put(Layout.TURN_KEY, bytes);
    }
    return dueMs;
  }

  /** Gives a {@link KeptLabel} a light turn, for which {@link #dueAt} will give its key. */
  void fileLabel(Hash labelKey, long turnMs) {
    byte[] key = new Encoder().fixed64(turnMs).fixed64(records.takeSerial()).u8(0).toArray();
    turns[0].put(key, labelKey.toBytes());
  }

  /** Removes the turn of the label that {@link #dueAt} has just given. */
  void removeDueLabel() {
    turns[0].remove(Objects.requireNonNull(turns[0].first()).key());
  }

  void remove(Deployed service) {
    byte[] old = service.state().get(Layout.TURN_KEY);
    if (old != null) {
      turns[weightOf(old)].remove(old);
      service.state().remove(Layout.TURN_KEY);
    }
  }

  /** By what the timer declares, or else the upgrade, or else the end, with loading the code. */
  private int weigh(Deployed service, OrderedMap.@Nullable Entry timer, @Nullable Upgrade posted) {
    long ticks = Cost.ofLoadingProgram(service.program().bytes().length);
    Service.Ending ending = service.service().ending();
    if (timer != null) {
      ticks +=
          timer.value().length + service.timed(Layout.Timer.methodOf(timer.value())).cost().work();
    } else if (posted != null) {
      VerifiedProgram next = programs.get(posted.program());
      ticks +=
          Cost.ofLoadingProgram(next.bytes().length) + Scope.directOf(next).entry().cost().work();
    } else if (ending != null) {
      ticks += ending.onEnd().cost().work();
    }
    int weight = 0;
    while (weight < HEAVIEST && ticks > TICKS_MAX[weight]) {
      weight++;
    }
    return weight;
  }

  private OrderedMap.@Nullable Entry first(int lightest, int heaviest) {
    OrderedMap.Entry first = null;
    for (int weight = lightest; weight <= heaviest; weight++) {
      OrderedMap.Entry next = turns[weight].first();
      if (next != null && (first == null || Arrays.compareUnsigned(next.key(), first.key()) < 0)) {
        first = next;
      }
    }
    return first;
  }

  private static int weightOf(byte[] key) {
    return key.length > PLACE_BYTES ? key[PLACE_BYTES] : HEAVIEST;
  }

  private static long timeOf(byte[] key) {
    return new Decoder(key).fixed64();
  }
}
