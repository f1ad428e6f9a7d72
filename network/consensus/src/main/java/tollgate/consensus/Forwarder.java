package tollgate.consensus;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import tollgate.codec.Recent;
import tollgate.consensus.Message.Blocks;
import tollgate.consensus.Message.Hop;

/**
 * Our part in {@link Crews}: passes blocks on to our group, in bundles, since a message costs far
 * more than its bytes. A crew's first member gathers for a moment and then sends. Each later one
 * waits a little longer, and sends only what no neighbour has sent it by then. The first takes no
 * one's word for that, or any liar in the crew could silence it by writing to the crew alone.
 */
final class Forwarder {
  /** A bundle goes to 74 in turn, so a larger one would keep the last of them waiting. */
  private static final int BYTES_MAX = 32 << 10;

  /** Longer than it takes to write a bundle to a whole group. */
  private static final long TURN_MICROS = 20_000;

  /** While it stands by for more than this, a member verifies what comes at once. */
  private static final int UNVERIFIED_BYTES_MAX = 8 * BYTES_MAX;

  private final Context context;
  private final UnaryOperator<List<Block>> verify;
  private final IntSupplier leader;
  private final Map<Block.Id, Block> owed = new LinkedHashMap<>();

  /** Those in whose crew we have a later place. Some are not yet verified. */
  private final Map<Block.Id, Block> standingBy = new LinkedHashMap<>();

  /** Those that we have lately taken in the first place, each of which goes once. */
  private final Recent<Block.Id, Boolean> taken = new Recent<>(Cut.BLOCKS_MAX);

  private int ownTurnBytes;
  private int unverifiedBytes;
  private long hurriedMicros = Peers.LONG_AGO;

  /** {@code verify} takes blocks that came from their own lanes, and gives our sound copies. */
  Forwarder(Context context, IntSupplier leader, UnaryOperator<List<Block>> verify) {
    this.verify = verify;
    this.context = context;
    this.leader = leader;
  }

  /** Takes verified blocks, news or not, of whose crew we are the first. */
  void takeFirst(List<Block> blocks) {
    take(0, blocks.stream().filter(block -> taken.get(block.id()) == null).toList());
  }

  /**
   * Takes, if it can, a new block from its own lane without verifying it. As a rule it comes again
   * in a bundle before our turn, and a signature costs a fifth as much among others.
   */
  boolean takeUnverified(int place, Block block) {
    if (place == 0
        || leader.getAsInt() == context.self()
        || unverifiedBytes + block.sizeBytes() > UNVERIFIED_BYTES_MAX) {
      return false;
    }
    unverifiedBytes += block.sizeBytes();
    standingBy.putIfAbsent(block.id(), block);
    context
        .loop()
        .after(
            turnMicros(place),
            () -> {
              unverifiedBytes -= block.sizeBytes();
              sendIfAnyWaits(place, List.of(block));
            });
    return true;
  }

  private long turnMicros(int place) {
    return context.pace().stretch(context.tuning().bundleMicros() + place * TURN_MICROS);
  }

  /** Takes verified blocks that our group may lack, and our place in their crew. */
  void take(int place, List<Block> blocks) {
    if (blocks.isEmpty()) {
      return;
    }
    blocks.forEach(block -> waitingIn(place).put(block.id(), block));
    if (place == 0) {
      blocks.forEach(block -> taken.put(block.id(), true));
      ownTurnBytes += blocks.stream().mapToInt(Block::sizeBytes).sum();
    }
    long waitMicros = place == 0 && ownTurnBytes >= BYTES_MAX ? 0 : turnMicros(place);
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

  /**
   * Takes blocks that a neighbour has sent us, and so presumably to all the group. An id does not
   * cover the signature, so a copy counts only if a sound one is now held.
   */
  void onPassedOn(List<Block> blocks, Predicate<Block.Id> isHeld) {
    if (!standingBy.isEmpty()) {
      blocks.stream().map(Block::id).filter(isHeld).forEach(standingBy::remove);
    }
  }

  private Map<Block.Id, Block> waitingIn(int place) {
    return place == 0 ? owed : standingBy;
  }

  private void sendIfAnyWaits(int place, List<Block> due) {
    Map<Block.Id, Block> waiting = waitingIn(place);
    if (!holdsAny(waiting, due)) {
      return;
    }
    List<Block> all = new ArrayList<>(waiting.values());
    waiting.clear();
    ownTurnBytes = place == 0 ? 0 : ownTurnBytes;
    context.counters().count(place == 0 ? "bundles_passed_on" : "bundles_stood_in_for");
    List<Block> bundle = new ArrayList<>();
    int bytes = 0;
    for (Block block : place == 0 ? all : verify.apply(all)) {
      if (!bundle.isEmpty() && bytes + block.sizeBytes() > 2 * BYTES_MAX) {
        send(bundle);
        bundle = new ArrayList<>();
        bytes = 0;
      }
      bundle.add(block);
      bytes += block.sizeBytes();
    }
    if (!bundle.isEmpty()) {
      send(bundle);
    }
  }

  private static boolean holdsAny(Map<Block.Id, Block> waiting, List<Block> blocks) {
    for (Block block : blocks) {
      if (waiting.containsKey(block.id())) {
        return true;
      }
    }
    return false;
  }

  private void send(List<Block> bundle) {
    context.peers().sendToGroupFrom(leader.getAsInt(), new Blocks(Hop.LAST, bundle));
  }
}
