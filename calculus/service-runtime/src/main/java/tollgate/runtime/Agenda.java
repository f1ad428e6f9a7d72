package tollgate.runtime;

import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.runtime.storage.Family;
import tollgate.runtime.storage.OrderedMap;
import tollgate.runtime.storage.Records;

/**
 * The services that have a timer, an upgrade or an end to come, each once, by when its turn is. One
 * that has had a turn goes behind all others that are due, so no service's timers can hold up
 * another's.
 */
final class Agenda {
  private final Records records;
  private final OrderedMap turns;

  Agenda(Records records) {
    this.records = records;
    this.turns = new OrderedMap(records, Family.AGENDA.key());
  }

  OptionalLong nextMs() {
    OrderedMap.Entry first = turns.first();
    return first == null ? OptionalLong.empty() : OptionalLong.of(timeOf(first.key()));
  }

  /** The id of the service whose turn it is, if any is due. */
  @Nullable Hash dueAt(long timeMs) {
    OrderedMap.Entry first = turns.first();
    return first == null || timeOf(first.key()) > timeMs ? null : Hash.read(first.value(), 0);
  }

  boolean isDue(Deployed service, long timeMs) {
    byte[] key = service.state().get(Layout.TURN_KEY);
    return key != null && timeOf(key) <= timeMs;
  }

  /** Gives a service a turn for the first thing that it has to do, but none before a time. */
  void file(Deployed service, long soonestMs) {
    OrderedMap.Entry timer = Layout.firstTimer(service.state());
    long timerMs = timer == null ? Charter.NEVER : new Decoder(timer.value()).nat();
    Upgrade posted = service.posted();
    long dueMs = Math.min(timerMs, posted == null ? Charter.NEVER : posted.dueMs());
    long turnMs = Math.max(soonestMs, Math.min(dueMs, service.endMs()));
    byte[] old = service.state().get(Layout.TURN_KEY);
    if (old != null && Math.max(soonestMs, timeOf(old)) == turnMs) {
      return;
    }
    remove(service);
    if (turnMs != Charter.NEVER) {
      byte[] key = new Encoder(16).fixed64(turnMs).fixed64(records.takeSerial()).toArray();
      turns.put(key, service.id().toBytes());
      service.state().put(Layout.TURN_KEY, key);
    }
  }

  void remove(Deployed service) {
    byte[] old = service.state().get(Layout.TURN_KEY);
    if (old != null) {
      turns.remove(old);
      service.state().remove(Layout.TURN_KEY);
    }
  }

  private static long timeOf(byte[] key) {
    return new Decoder(key).fixed64();
  }
}
