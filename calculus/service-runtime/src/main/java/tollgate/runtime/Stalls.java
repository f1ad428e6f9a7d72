package tollgate.runtime;

import java.util.ArrayList;
import java.util.List;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.runtime.storage.Family;
import tollgate.runtime.storage.Records;

/** The services whose turns have lately been too slow for what waits behind them. */
record Stalls(Records records) {
  private static final Hash KEY = Family.CUT_TIMES.key(2);

  /** One is over after so many cuts in which nothing has met it. */
  private static final int QUIET_CUTS = 64;

  /** Each takes an eighth of a cut, so few can go on at once. */
  private static final int COUNT_MAX = 64;

  private record Stall(Hash service, long sinceMs, long lastHeight) {}

  /** Notes that a cut has met one. Returns when it began, or 0 if there are too many to tell. */
  long note(Hash service, long height, long timeMs) {
    byte[] record = records.get(KEY);
    List<Stall> all = new ArrayList<>();
    if (record != null) {
      all.addAll(
          new Decoder(record).list(COUNT_MAX, in -> new Stall(in.hash(), in.nat(), in.nat())));
    }
    all.removeIf(it -> it.lastHeight() < height - QUIET_CUTS);
    long sinceMs =
        all.stream()
            .filter(it -> it.service().equals(service))
            .mapToLong(Stall::sinceMs)
            .findAny()
            .orElse(timeMs);
    all.removeIf(it -> it.service().equals(service));
    if (all.size() == COUNT_MAX) {
      return 0;
    }
    all.add(new Stall(service, sinceMs, height));
    records.put(
        KEY,
        new Encoder()
            .list(all, (it, out) -> out.hash(it.service()).nat(it.sinceMs()).nat(it.lastHeight()))
            .toArray());
    return sinceMs;
  }
}
