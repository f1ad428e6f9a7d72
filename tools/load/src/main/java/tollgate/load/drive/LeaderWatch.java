package tollgate.load.drive;

import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tollgate.client.Client;

/** Follows who leads, by the metrics of nearby validators in turn. */
final class LeaderWatch {
  private static final long EVERY_MS = 250;
  private static final Pattern LEADER = Pattern.compile("(?m)^tollgate_leader (\\d{1,9})$");

  private final Client client;
  private final List<Integer> nearby;
  private long asked = -1;
  private volatile @Nullable Integer leader;

  LeaderWatch(Client client, List<Integer> nearby) {
    this.client = client;
    this.nearby = nearby;
  }

  /** Asks the next validator if it is time to. For one thread. */
  void onTime(long atMs) {
    if (atMs / EVERY_MS > asked) {
      asked = atMs / EVERY_MS;
      client
          .validator(nearby.get((int) (asked % nearby.size())))
          .metrics()
          .thenAccept(this::onMetrics);
    }
  }

  @Nullable Integer leader() {
    return leader;
  }

  private void onMetrics(String text) {
    Matcher found = LEADER.matcher(text);
    if (found.find()) {
      leader = Integer.valueOf(found.group(1));
    }
  }
}
