package tollgate.validator;

import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.MalformedException;
import tollgate.crypto.Votes;
import tollgate.host.Disk;
import tollgate.host.Host;
import tollgate.host.Loop;

/**
 * Short certificates that clients hold on our word, until a full one bears them out.
 *
 * <p>That usually takes a round trip, and costs no write. Those that are overdue go to disk: a
 * split among the validators ends only with restarts, so its contradiction comes after one.
 */
final class ServedCertificates {
  private static final String FILE = "short-certificates";
  private static final String DRAFT = FILE + ".new";
  private static final long OVERDUE_MICROS = 1_000_000;
  private static final int COUNT_MAX = 1 << 16;

  private record Served(Votes votes, long dueMicros) {}

  private final Host host;
  private final NavigableMap<Long, Served> byHeight = new TreeMap<>();
  private List<Votes> onDisk = List.of();

  ServedCertificates(Host host) {
    this.host = host;
  }

  /** Takes up what an earlier run left. A damaged file is only evidence lost. */
  void open() {
    if (host.disk().names().contains(FILE)) {
      try (Disk.File file = host.disk().open(FILE)) {
        onDisk =
            Decoder.whole(file.read(0, (int) file.size()), in -> in.list(COUNT_MAX, Votes::decode));
      } catch (MalformedException _) {
        host.disk().delete(FILE);
      }
      onDisk.forEach(votes -> add(votes, Long.MIN_VALUE));
    }
  }

  void add(Votes votes) {
    add(votes, host.loop().nowMicros() + OVERDUE_MICROS);
  }

  List<Long> heights() {
    return List.copyOf(byHeight.keySet());
  }

  Optional<Votes> remove(long height) {
    return Optional.ofNullable(byHeight.remove(height)).map(Served::votes);
  }

  void saveOverdue() {
    long now = host.loop().nowMicros();
    List<Votes> overdue =
        byHeight.values().stream().filter(it -> it.dueMicros <= now).map(Served::votes).toList();
    if (!overdue.equals(onDisk)) {
      onDisk = overdue;
      host.loop().work(Loop.Worker.BULK, () -> write(host.disk(), overdue), () -> {});
    }
  }

  private void add(Votes votes, long dueMicros) {
    byHeight.putIfAbsent(votes.ballot().number(), new Served(votes, dueMicros));
  }

  private static void write(Disk disk, List<Votes> overdue) {
    if (overdue.isEmpty()) {
      disk.delete(FILE);
    } else {
      try (Disk.File file = disk.open(DRAFT)) {
        file.truncate(0);
        file.append(new Encoder().list(overdue, Votes::encode).toArray());
        file.sync();
      }
      disk.rename(DRAFT, FILE);
    }
    disk.syncNames();
  }
}
