package tollgate.validator.feed;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tollgate.host.Host;
import tollgate.validator.history.Notes;
import tollgate.validator.peers.Guest;

/**
 * Puts off the pruning of cuts that an archive could get nowhere else: for each listed archive that
 * is away or has a gap, and after a switch of rules, at which every follower of an older release
 * stops. A hold outlasts restarts, and ends once a budget of newer cuts has come, so no follower
 * can fill the disk.
 */
public final class CutHold {
  static final long BYTES_MAX = 1L << 30;

  /** Each kept cut also takes heap, so even an empty one is charged. */
  static final int CUT_OVERHEAD_BYTES = 8 << 10;

  static final int HOLDS_MAX = 256;

  /** What is left of a budget is noted in whole steps, so a restart costs it one at most. */
  static final long STEP_BYTES = 16 << 20;

  private static final String SWITCH = "switch";
  private static final Pattern NOTE = Pattern.compile("(\\w+)-(\\d{1,2})");

  /** Pruning stays at a height until so many bytes of cuts have come in this run. */
  private record Stay(long height, long untilBytes) {}

  private final Map<String, Stay> stays = new TreeMap<>();
  private final Notes notes;
  private long bytes;
  private long agedHeight;
  private long certifiedHeight;
  private int rules;
  private boolean hasFed;

  public CutHold(Host host) {
    notes = new Notes(host, "hold-");
    for (String word : notes.all()) {
      Matcher note = NOTE.matcher(word);
      if (note.matches()) {
        stays.put(note.group(1), new Stay(0, Long.parseLong(note.group(2)) * STEP_BYTES));
      }
    }
    hasFed = !stays.isEmpty();
  }

  /** Call it often, with the height up to which cuts are old enough. Returns how far to prune. */
  public long limit(long aged) {
    agedHeight = aged;
    stays.values().removeIf(stay -> stay.untilBytes() <= bytes);
    if (!hasFed) {
      return aged;
    }
    notes.replaceWith(words());
    return stays.values().stream().mapToLong(Stay::height).reduce(aged, Math::min);
  }

  /** Only an archive that lacks nothing moves its hold, and gets a new budget. */
  public void onRequest(Guest guest, HoldRequest request) {
    onFed();
    String archive = Long.toHexString(request.archive());
    boolean hasAll =
        request.fromHeight() > Math.max(agedHeight, certifiedHeight - FeedPage.CUTS_MAX);
    if (guest == Guest.LISTED
        && (stays.containsKey(archive) ? hasAll && agedHeight > 0 : stays.size() < HOLDS_MAX)) {
      stays.put(archive, new Stay(agedHeight, bytes + BYTES_MAX));
    }
  }

  void onFed() {
    hasFed = true;
  }

  void onFinal(long payloadBytes) {
    bytes += CUT_OVERHEAD_BYTES + payloadBytes;
  }

  void onCertified(long height, int itsRules) {
    if (rules > 0 && itsRules > rules) {
      stays.merge(
          SWITCH,
          new Stay(agedHeight, bytes + BYTES_MAX),
          (earlier, later) -> new Stay(earlier.height(), later.untilBytes()));
    }
    rules = Math.max(rules, itsRules);
    certifiedHeight = height;
  }

  private List<String> words() {
    return stays.entrySet().stream()
        .map(it -> it.getKey() + "-" + (it.getValue().untilBytes() - bytes - 1) / STEP_BYTES)
        .toList();
  }
}
