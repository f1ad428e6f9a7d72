package tollgate.consensus;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import tollgate.consensus.Message.Blocks;
import tollgate.consensus.Message.Hop;
import tollgate.consensus.Roster.Duty;

/**
 * Carries blocks to everyone in bundles, since a message costs far more than its bytes.
 *
 * <p>A block goes to its group's bundler, who sends what it has collected to its own group and to
 * one member of each other group, who passes it on.
 */
final class Bundler {
  private static final int BYTES_MAX = 1 << 20;

  /** With more groups than this, bundles go less often, so that their total rate stays the same. */
  private static final int GROUPS_AT_FULL_PACE = 4;

  private final Context context;
  private final Supplier<Roster> roster;
  private List<Block> collected = new ArrayList<>();
  private int collectedBytes;
  private long sentMicros = Peers.LONG_AGO;
  private boolean isDue;

  Bundler(Context context, Supplier<Roster> roster) {
    this.context = context;
    this.roster = roster;
  }

  /** Sends blocks of ours on their way. */
  void publish(List<Block> blocks) {
    if (!context.usesRelays() || context.tuning().bundleMicros() == 0) {
      context.peers().sendToAll(new Blocks(Hop.LAST, blocks));
      return;
    }
    int bundler =
        Arrays.stream(roster.get().onDuty(context.ownGroup(), Duty.BUNDLE))
            .filter(context.peers()::isLinked)
            .findFirst()
            .orElse(context.self());
    if (bundler == context.self()) {
      blocks.forEach(this::collect);
    } else {
      context.peers().send(bundler, new Blocks(Hop.TO_BUNDLER, blocks));
    }
  }

  /** Passes on blocks that we have verified, as their sender asked. */
  void passOn(Hop hop, List<Block> blocks) {
    if (hop == Hop.TO_BUNDLER) {
      blocks.forEach(this::collect);
    } else if (hop == Hop.TO_FORWARDER && !blocks.isEmpty()) {
      context.peers().sendToGroup(new Blocks(Hop.LAST, blocks), 0);
    }
  }

  private void collect(Block block) {
    collected.add(block);
    collectedBytes += block.sizeBytes();
    if (collectedBytes >= BYTES_MAX || collected.size() >= Cut.BLOCKS_MAX) {
      send();
    } else if (!isDue) {
      isDue = true;
      long paceMicros =
          context.pace().stretch(context.tuning().bundleMicros())
              * Math.max(GROUPS_AT_FULL_PACE, context.groups().count())
              / GROUPS_AT_FULL_PACE;
      context.loop().after(Math.max(0, paceMicros - context.microsSince(sentMicros)), this::onDue);
    }
  }

  private void onDue() {
    isDue = false;
    if (!collected.isEmpty()) {
      send();
    }
  }

  private void send() {
    Roster current = roster.get();
    int[] forwarders =
        IntStream.range(0, context.groups().count())
            .filter(group -> group != context.ownGroup())
            .map(group -> context.peers().pick(current.present(group)))
            .toArray();
    context.peers().send(forwarders, new Blocks(Hop.TO_FORWARDER, collected));
    context.peers().sendToGroup(new Blocks(Hop.LAST, collected), 0);
    context.counters().count("bundles_sent");
    collected = new ArrayList<>();
    collectedBytes = 0;
    sentMicros = context.nowMicros();
  }
}
