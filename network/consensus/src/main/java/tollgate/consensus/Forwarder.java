package tollgate.consensus;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntSupplier;
import tollgate.consensus.Message.Blocks;
import tollgate.consensus.Message.Hop;

/**
 * Our part in {@link Crews}: passes blocks on to our group, in bundles, since a message costs far
 * more than its bytes. A crew's first member gathers for a moment and then sends. Each later one
 * waits a little longer, and sends only what no neighbour has sent it by then.
 */
final class Forwarder {
  /** A bundle goes to 74 in turn, so a larger one would keep the last of them waiting. */
  private static final int BYTES_MAX = 32 << 10;

  /** Longer than it takes to write a bundle to a whole group. */
  private static final long TURN_MICROS = 20_000;

  private final Context context;
  private final IntSupplier leader;
  private final Map<Block.Id, Block> waiting = new LinkedHashMap<>();
  private int ownTurnBytes;
  private long hurriedMicros = Peers.LONG_AGO;

  Forwarder(Context context, IntSupplier leader) {
    this.context = context;
    this.leader = leader;
  }

  /** Takes verified blocks that our group may lack, and our place in their crew. */
  void take(int place, List<Block> blocks) {
    if (blocks.isEmpty()) {
      return;
    }
    blocks.forEach(block -> waiting.put(block.id(), block));
    ownTurnBytes += place == 0 ? blocks.stream().mapToInt(Block::sizeBytes).sum() : 0;
    long waitMicros =
        ownTurnBytes >= BYTES_MAX
            ? 0
            : context.pace().stretch(context.tuning().bundleMicros() + place * TURN_MICROS);
    context.loop().after(waitMicros, () -> sendIfAnyWaits(place, blocks));
  }

  /**
   * Takes verified blocks for which a cut may be waiting. They go at once, unless others just have:
   * a liar could otherwise turn each of its frames into one for every member.
   */
  void takeLate(List<Block> blocks) {
    if (blocks.isEmpty() || context.microsSince(hurriedMicros) < TURN_MICROS) {
      take(0, blocks);
    } else {
      hurriedMicros = context.nowMicros();
      send(blocks);
    }
  }

  /** Takes blocks that a neighbour has sent us, and so presumably to all the group. */
  void onPassedOn(List<Block> blocks) {
    if (!waiting.isEmpty()) {
      blocks.forEach(block -> waiting.remove(block.id()));
      ownTurnBytes = waiting.isEmpty() ? 0 : ownTurnBytes;
    }
  }

  private void sendIfAnyWaits(int place, List<Block> due) {
    if (due.stream().noneMatch(block -> waiting.containsKey(block.id()))) {
      return;
    }
    context.counters().count(place == 0 ? "bundles_passed_on" : "bundles_stood_in_for");
    List<Block> bundle = new ArrayList<>();
    int bytes = 0;
    for (Block block : waiting.values()) {
      if (!bundle.isEmpty() && bytes + block.sizeBytes() > 2 * BYTES_MAX) {
        send(bundle);
        bundle = new ArrayList<>();
        bytes = 0;
      }
      bundle.add(block);
      bytes += block.sizeBytes();
    }
    send(bundle);
    waiting.clear();
    ownTurnBytes = 0;
  }

  private void send(List<Block> bundle) {
    context.peers().sendToGroupFrom(leader.getAsInt(), new Blocks(Hop.LAST, bundle));
  }
}
