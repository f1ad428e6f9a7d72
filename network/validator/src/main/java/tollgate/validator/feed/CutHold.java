package tollgate.validator.feed;

import java.util.HexFormat;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tollgate.host.Host;
import tollgate.host.Loop;
import tollgate.validator.history.Notes;

/**
 * Puts off the pruning of cuts that an archive could get nowhere else: for each archive that is
 * away or has a gap, and after a switch of rules, at which every follower of an older release
 * stops. A hold outlasts restarts, and ends once a budget of newer cuts has come. Anyone may ask
 * for one, and all together keep no more than one budget.
 */
public final class CutHold {
  static final long BYTES_MAX = 1L << 30;

  /** Each kept cut also takes heap, so even an empty one is charged. */
  static final int CUT_OVERHEAD_BYTES = 8 << 10;

  /** Further archives share holds that no one can move, so a crowd takes nothing from them. */
  static final int HOLDS_MAX = 64;

  /** What is left of a budget is noted in whole steps, so a restart costs it one at most. */
  static final long STEP_BYTES = 16 << 20;

  /** A hold's height is noted in steps too, so that its note seldom changes. */
  private static final long STEP_HEIGHTS = STEP_BYTES / CUT_OVERHEAD_BYTES;

  /** More than can be too young to prune. */
  private static final long YOUNG_CUTS_MAX = 4 * STEP_HEIGHTS;

  private static final long NOTE_GAP_MICROS = 1_000_000;
  private static final String SWITCH = "switch";
  private static final String SHARED = "shared";
  private static final Pattern NOTE = Pattern.compile("(\\w+)-(\\d{1,18})-(\\d{1,2})");

  /** Pruning stays at a height until so many bytes of cuts have come in this run. */
  private record Stay(long height, long untilBytes) {}

  private final NavigableMap<String, Stay> stays = new TreeMap<>();

  /** From which height each archive last said that it lacks cuts. */
  private final Map<String, Long> wanted = new TreeMap<>();

  private final Loop loop;
  private final Notes notes;
  private long bytes;
  private long agedHeight;
  private long certifiedHeight;
  private int rules;
  private boolean hasFed;
  private boolean isNoteDue;

  public CutHold(Host host) {
    loop = host.loop();
    notes = new Notes(host, "hold-");
    for (String word : notes.all()) {
      Matcher note = NOTE.matcher(word);
      if (note.matches()) {
        stays.put(
            note.group(1),
            new Stay(Long.parseLong(note.group(2)), Long.parseLong(note.group(3)) * STEP_BYTES));
      }
    }
    hasFed = !stays.isEmpty();
  }

  /** Call it often, with the height up to which cuts are old enough. Returns how far to prune. */
  public long limit(long aged) {
    agedHeight = aged;
    stays.values().removeIf(stay -> stay.untilBytes() <= bytes);
    if (hasFed && !isNoteDue) {
      isNoteDue = true;
      loop.after(NOTE_GAP_MICROS, this::note);
    }
    return stays.values().stream().mapToLong(Stay::height).reduce(aged, Math::min);
  }

  /** The lowest held cut that its holder may lack, or else {@link Long#MAX_VALUE}. */
  public long lowestHeld() {
    return stays.entrySet().stream()
        .mapToLong(it -> Math.max(it.getValue().height(), wanted.getOrDefault(it.getKey(), 0L)))
        .min()
        .orElse(Long.MAX_VALUE);
  }

  /** Only an archive that has all aged cuts moves its hold, and gets a new budget. */
  public void onRequest(HoldRequest request) {
    onFed();
    if (certifiedHeight == 0) {
      return;
    }
    String folder = HexFormat.of().toHexDigits(request.folder());
    String run = folder + HexFormat.of().toHexDigits(request.run());
    String latest = stays.floorKey(run);
    Stay held = latest != null && latest.startsWith(folder) ? stays.remove(latest) : null;
    Stay fresh = freshStay();
    if (held != null) {
      stays.put(run, request.fromHeight() > agedHeight && agedHeight > 0 ? fresh : held);
    } else if (stays.size() < HOLDS_MAX) {
      stays.put(run, fresh);
    } else if (!isSharedUntil(fresh.untilBytes() - STEP_BYTES)) {
      stays.putIfAbsent(SHARED + certifiedHeight, fresh);
    }
    wanted.put(run, request.fromHeight());
    wanted.keySet().retainAll(stays.keySet());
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
          SWITCH, freshStay(), (earlier, later) -> new Stay(earlier.height(), later.untilBytes()));
    }
    rules = Math.max(rules, itsRules);
    certifiedHeight = height;
  }

  /** Just after a start no cut has aged. Holding all would then let each restart add a budget. */
  private Stay freshStay() {
    long height = agedHeight > 0 ? agedHeight : Math.max(0, certifiedHeight - YOUNG_CUTS_MAX);
    return new Stay(height, bytes + BYTES_MAX);
  }

  private boolean isSharedUntil(long untilBytes) {
    return stays.entrySet().stream()
        .anyMatch(it -> it.getKey().startsWith(SHARED) && it.getValue().untilBytes() > untilBytes);
  }

  private void note() {
    isNoteDue = false;
    notes.replaceWith(
        stays.entrySet().stream().map(it -> wordOf(it.getKey(), it.getValue())).toList());
  }

  private String wordOf(String holder, Stay stay) {
    long steps = Math.max(0, (stay.untilBytes() - bytes - 1) / STEP_BYTES);
    return holder + "-" + stay.height() / STEP_HEIGHTS * STEP_HEIGHTS + "-" + steps;
  }
}
