package tollgate.validator.history;

import static java.lang.System.Logger.Level.WARNING;

import java.util.HashSet;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tollgate.host.Host;
import tollgate.host.Loop;

/**
 * Whose silence keeps a gap open. An archive may be the last chance for old receipts, so it
 * remembers through restarts which leavers have served it, and for which gaps it has heard
 * everyone.
 */
final class Patience {
  private static final System.Logger LOG = System.getLogger(Patience.class.getName());
  private static final String AWAITS = "awaits-leaver-";
  private static final String FORGONE = "forgone-";
  private static final Pattern RANGE = Pattern.compile("(\\d{1,18})-(\\d{1,18})");

  /** From when it first needs them, an archive waits so long for leavers that never answer. */
  private static final long LEAVER_WAIT_MICROS = 600_000_000;

  private static final long WARNING_GAP_MICROS = 60_000_000;

  private final Loop loop;
  private final History history;
  private final Set<String> servers = new HashSet<>();
  private final Notes earlierServers;
  private final Notes forgone;
  private long waitEndMicros = Long.MAX_VALUE;
  private long nextWarningMicros = Long.MIN_VALUE;

  Patience(Host host, History history) {
    this.loop = host.loop();
    this.history = history;
    this.earlierServers = new Notes(host, AWAITS);
    this.forgone = new Notes(host, FORGONE);
  }

  /** A follower has heard only its sources, so what it gave up is open again once it has joined. */
  void onEpochBegun(boolean hasJoined) {
    waitEndMicros = Long.MAX_VALUE;
    if (hasJoined) {
      forgone.removeIf(_ -> true);
    }
  }

  /** Whether every member must deny a height. An archive waits for everyone once. */
  boolean needsAll(long height) {
    return isArchive() && !forgone.anyMatch(range -> holds(range, height));
  }

  boolean hasBeenServedBy(String leaver) {
    return servers.contains(leaver) || (isArchive() && earlierServers.anyMatch(leaver::equals));
  }

  /** For a leaver that has not denied a height which no member has. */
  boolean awaits(Leaver leaver, long height) {
    if (leaver.isNamed()) {
      if (needsAll(height)) {
        warn(leaver, "If it is gone for good, take it out of the config's sources");
      }
      return needsAll(height);
    }
    if (hasBeenServedBy(leaver.name())) {
      warn(
          leaver, "If it is gone for good, delete any " + AWAITS + leaver.name() + " in the store");
      return true;
    }
    if (needsAll(height) && leaver.failsHandshake()) {
      // Mending it takes a restart, during which it is silent.
      waitEndMicros = loop.nowMicros() + LEAVER_WAIT_MICROS;
      warn(
          leaver,
          "No TLS handshake with it succeeds. Mend that, or if it is gone for good, make an empty file %s0-%d in the store"
              .formatted(FORGONE, height));
      return true;
    }
    return needsAll(height) && loop.nowMicros() < waitEnd();
  }

  private void warn(Leaver leaver, String advice) {
    if (loop.nowMicros() >= nextWarningMicros) {
      nextWarningMicros = loop.nowMicros() + WARNING_GAP_MICROS;
      LOG.log(
          WARNING,
          "old receipts are awaited from the %s %s. %s, and restart"
              .formatted(leaver.isNamed() ? "source" : "former validator", leaver.name(), advice));
    }
  }

  void onServedBy(String leaver) {
    waitEnd();
    servers.add(leaver);
    if (isArchive()) {
      earlierServers.add(leaver);
    }
  }

  void onGivenUp(Gap gap) {
    if (needsAll(gap.toHeight())) {
      forgone.add(gap.fromHeight() + "-" + gap.toHeight());
    }
  }

  /** Nothing more is sought. */
  void onDone() {
    servers.clear();
    earlierServers.removeIf(_ -> true);
    forgone.removeIf(
        range -> history.coverage().spans().stream().noneMatch(it -> holds(range, it.low() - 1)));
  }

  private long waitEnd() {
    waitEndMicros = Math.min(waitEndMicros, loop.nowMicros() + LEAVER_WAIT_MICROS);
    return waitEndMicros;
  }

  private boolean isArchive() {
    return history.retention().isArchive();
  }

  private static boolean holds(String range, long height) {
    Matcher ends = RANGE.matcher(range);
    return ends.matches()
        && Long.parseLong(ends.group(1)) <= height
        && height <= Long.parseLong(ends.group(2));
  }
}
