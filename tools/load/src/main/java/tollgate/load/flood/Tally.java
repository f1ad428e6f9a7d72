package tollgate.load.flood;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Function;
import tollgate.codec.Hash;
import tollgate.schema.Json;

/** Counts what a flood's threads did. */
final class Tally {
  static final String ADMITTED = "admitted";
  static final String UNANSWERED = "no-answer";

  private static final int SAMPLE_MAX = 300;

  private final Map<String, Map<String, Long>> atTheDoor = new TreeMap<>();
  private final List<Admitted> sample = new ArrayList<>();
  private final SplittableRandom random = new SplittableRandom(0);
  private long sent;
  private long sentBytes;
  private long heldBack;
  private long skipped;
  private long admitted;

  private record Admitted(Abuse abuse, Hash id) {}

  synchronized void heldBack() {
    heldBack++;
  }

  synchronized void skipped() {
    skipped++;
  }

  synchronized void sent(Abuse abuse, Hash id, int bytes, String answer) {
    sent++;
    sentBytes += bytes;
    count(atTheDoor, abuse, answer);
    if (answer.equals(ADMITTED)) {
      // Reservoir sampling: each of the admitted is equally likely to be looked up.
      long place = random.nextLong(++admitted);
      if (sample.size() < SAMPLE_MAX) {
        sample.add(new Admitted(abuse, id));
      } else if (place < SAMPLE_MAX) {
        sample.set((int) place, new Admitted(abuse, id));
      }
    }
  }

  synchronized FloodReport report(Function<List<Hash>, List<String>> fatesOf) {
    Map<String, Map<String, Long>> sampled = new TreeMap<>();
    List<String> fates = fatesOf.apply(sample.stream().map(Admitted::id).toList());
    for (int i = 0; i < sample.size(); i++) {
      count(sampled, sample.get(i).abuse(), fates.get(i));
    }
    long offered = sent + heldBack + skipped;
    return new FloodReport(offered, sent, sentBytes, heldBack, skipped, atTheDoor, sampled);
  }

  private static void count(Map<String, Map<String, Long>> counts, Abuse abuse, String what) {
    counts.computeIfAbsent(Json.word(abuse), _ -> new TreeMap<>()).merge(what, 1L, Long::sum);
  }
}
