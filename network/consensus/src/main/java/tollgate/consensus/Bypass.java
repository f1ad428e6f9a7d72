package tollgate.consensus;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import tollgate.consensus.Message.Ask;

/**
 * Gets cuts and certificates past our group's relays. Liars can be most of a group, and can tell
 * the leader that they are all of it. So a voter that finds itself left behind asks two
 * <i>sponsors</i>, drawn from the other groups, to pass it all that they get. If it is left behind
 * again, it replaces one. What they send is verified like anyone's, so this bears on speed only.
 */
final class Bypass {
  private static final int SPONSORS = 2;

  /** Each lapse lets the liars cost us another moment. */
  private static final long KEEP_MICROS = 60_000_000;

  private static final long RENEW_MICROS = 1_000_000;
  private static final long LEASE_MICROS = 2_500_000;

  /** Time for a new sponsor to take effect. */
  private static final long TRIAL_MICROS = 2 * RoundTrips.USUAL_MICROS;

  /** An answer can overtake sound relays, but not by so much. */
  private static final int AHEAD_VIEWS = 2;

  /** More, since we {@link DeferredCheckpoint put off} verifying checkpoints. */
  private static final int AHEAD_HEIGHTS = 8;

  private final Context context;
  private final int[] candidates;
  private final List<Integer> sponsors = new ArrayList<>();
  private final Map<Integer, Long> leasedMicrosByPeer = new LinkedHashMap<>();
  private long missedMicros = Peers.LONG_AGO;
  private long drawnMicros = Peers.LONG_AGO;
  private long renewedMicros = Peers.LONG_AGO;

  Bypass(Context context) {
    this.context = context;
    Groups groups = context.groups();
    candidates =
        IntStream.range(0, context.committee().size())
            .filter(it -> groups.count() == 1 || groups.of(it) != context.ownGroup())
            .filter(it -> it != context.self())
            .toArray();
  }

  /** Takes how far a peer's answer has moved the final view and the certified height. */
  void onAnswer(long gainedViews, long gainedHeights) {
    if (gainedViews >= AHEAD_VIEWS || gainedHeights >= AHEAD_HEIGHTS) {
      onMissed();
    }
  }

  /** Says that relays have failed to bring us something. */
  void onMissed() {
    missedMicros = context.nowMicros();
  }

  /** The newest first. None while relays serve us. */
  List<Integer> sponsors() {
    return sponsors;
  }

  void onTick(boolean isVoting) {
    if (!isVoting || !context.usesRelays() || context.microsSince(missedMicros) > KEEP_MICROS) {
      missedMicros = Peers.LONG_AGO;
      sponsors.clear();
      return;
    }
    if (missedMicros - drawnMicros > TRIAL_MICROS) {
      draw();
    }
    if (context.microsSince(renewedMicros) > RENEW_MICROS) {
      renewedMicros = context.nowMicros();
      sponsors.forEach(sponsor -> context.peers().send(sponsor, Ask.FEED));
    }
  }

  private void draw() {
    drawnMicros = context.nowMicros();
    renewedMicros = Peers.LONG_AGO;
    if (!sponsors.isEmpty()) {
      sponsors.removeLast();
    }
    while (sponsors.size() < SPONSORS) {
      sponsors.addFirst(context.peers().pick(candidates));
    }
  }

  void sponsor(int peer) {
    leasedMicrosByPeer.put(peer, context.nowMicros());
  }

  /** Passes what we have verified to those whom we sponsor, out of their shares of our replies. */
  void passOn(Supplier<Message> news) {
    leasedMicrosByPeer.values().removeIf(since -> context.microsSince(since) > LEASE_MICROS);
    for (int peer : leasedMicrosByPeer.keySet()) {
      if (context.peers().mayAsk(peer)) {
        context.peers().reply(peer, news.get());
      }
    }
  }
}
