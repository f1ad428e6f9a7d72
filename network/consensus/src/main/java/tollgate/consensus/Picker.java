package tollgate.consensus;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import tollgate.consensus.Application.Prospect;
import tollgate.consensus.BlockStore.Held;
import tollgate.consensus.Message.WantBlocks;

/**
 * Chooses the blocks for a leader's next cut. Each lane that has blocks waiting gets at least an
 * even share of the bytes, and can tell if it does not. This is virtual clock scheduling, in which
 * the clock counts the bytes that have been ordered.
 */
final class Picker {
  /** With this much final but not certified, the {@link Brake} may be on at others. */
  private static final long MUCH_BYTES_PER_CAPACITY = 1 << 20;

  /** Bundles can overtake each other, so a lane's missing block gets a little time. */
  private static final long GAP_MICROS = 150_000;

  /**
   * After this many terms with nothing final, cuts are empty until one is. Voters may have no room
   * for blocks, since they must keep those of every cut that they voted for.
   */
  private static final int FAILED_TERMS_MAX = 6;

  private static final int RECENT_CUTS = 8;
  private static final long DOUBT_MICROS = 3_000_000;

  /**
   * We publish a lane's blocks again once over one voter in so many has asked for them. On the word
   * of one that had paused, we would send every group all blocks again.
   */
  private static final int ASKERS_PART = 10;

  /** A lane's next block, and how much will have been ordered when its share has paid for that. */
  private record Turn(long dueBytes, Block block, Iterator<Held> rest) {}

  private final Context context;
  private final Application application;
  private final Order order;
  private final Delivery delivery;
  private final Unrun unrun;
  private final long[] fetchedMicros;
  private final Map<Integer, BitSet> askersByLane = new HashMap<>();
  private final long[] servedUntilBytes;
  private long orderedBytes;
  private int fullCutBits;

  /** When we made the first cut after a skip, until we have ordered a block. */
  private long skipMicros = Peers.LONG_AGO;

  private long askersSinceMicros = Peers.LONG_AGO;

  Picker(Context context, Application application, Order order, Delivery delivery, Unrun unrun) {
    this.unrun = unrun;
    this.context = context;
    this.application = application;
    this.order = order;
    this.delivery = delivery;
    fetchedMicros = new long[context.committee().size()];
    Arrays.fill(fetchedMicros, Peers.LONG_AGO);
    servedUntilBytes = new long[fetchedMicros.length];
  }

  /** Whether blocks may wait for room: much is left to run, or half of the last cuts were full. */
  boolean mayLackRoom() {
    return uncertifiedBytes() > MUCH_BYTES_PER_CAPACITY * application.capacity()
        || 2 * Integer.bitCount(fullCutBits) >= RECENT_CUTS;
  }

  void onFinal(Cut cut) {
    fullCutBits = (2 * fullCutBits + (isFull(cut) ? 1 : 0)) % (1 << RECENT_CUTS);
  }

  List<Block> pick(long view, List<Cut> openPath, Sequences sequences) {
    long failedTerms =
        context.terms().termOf(view) - context.terms().termOf(order.chain().tip().cut().view());
    long roomBytes = failedTerms > FAILED_TERMS_MAX ? 0 : fullBytes();
    Queue<Turn> turns = new PriorityQueue<>(Comparator.comparingLong(Turn::dueBytes));
    Allowance allowance = unrun.toPropose(openPath);
    long eldestMicros = Long.MAX_VALUE;
    int lanes = context.committee().size();
    for (int i = 0; i < lanes && order.chain().backlogCuts() < Chain.LOOKAHEAD_CUTS; i++) {
      int lane = (int) ((view + i) % lanes);
      List<Held> ready =
          application.isHeldBack(lane) ? List.of() : readyIn(lane, sequences.of(lane));
      if (ready.isEmpty()) {
        servedUntilBytes[lane] = orderedBytes;
      } else {
        servedUntilBytes[lane] = Math.min(servedUntilBytes[lane], orderedBytes);
        turns.add(nextTurn(ready.iterator()));
        if (allowance.owesNothing(lane) && ready.getFirst().arrivedMicros() < eldestMicros) {
          eldestMicros = ready.getFirst().arrivedMicros();
          allowance.favour(lane);
        }
      }
    }
    return fill(roomBytes, turns, allowance);
  }

  private List<Block> fill(long roomBytes, Queue<Turn> turns, Allowance allowance) {
    List<Block> picked = new ArrayList<>();
    long pickedBytes = 0;
    boolean isAnyLeftOut = false;
    while (!turns.isEmpty() && picked.size() < Cut.BLOCKS_MAX) {
      Turn turn = turns.remove();
      int sizeBytes = turn.block.sizeBytes();
      // In its turn one may run over, or smaller ones would keep it out for ever.
      boolean mayRunOver =
          pickedBytes < roomBytes
              && !isAnyLeftOut
              && (picked.isEmpty() || sizeBytes > Cut.FULL_BYTES / 2);
      if (pickedBytes + sizeBytes > (mayRunOver ? Cut.BYTES_MAX : roomBytes)) {
        isAnyLeftOut = true;
        continue;
      }
      if (!allowance.take(turn.block)) {
        continue;
      }
      pickedBytes += sizeBytes;
      picked.add(turn.block);
      servedUntilBytes[turn.block.lane()] = turn.dueBytes;
      if (turn.rest.hasNext()) {
        turns.add(nextTurn(turn.rest));
      }
    }
    orderedBytes += pickedBytes;
    return picked;
  }

  private Turn nextTurn(Iterator<Held> lane) {
    Block block = lane.next().block();
    long costBytes = (long) context.committee().size() * block.sizeBytes();
    return new Turn(servedUntilBytes[block.lane()] + costBytes, block, lane);
  }

  /** Whether a cut may have left blocks out for lack of room. */
  boolean isFull(Cut cut) {
    return cut.sizeBytes() > fullBytes() * 3 / 4;
  }

  /** Notes the lanes whose blocks did not reach a voter. */
  void onWantBlocks(int voter, WantBlocks want) {
    if (context.microsSince(askersSinceMicros) > DOUBT_MICROS) {
      askersSinceMicros = context.nowMicros();
      askersByLane.clear();
    }
    want.wanted().stream()
        .flatMap(wanted -> wanted.blocks().stream())
        .filter(id -> order.blocks().get(id) != null)
        .forEach(id -> onAsked(voter, id.lane()));
  }

  private void onAsked(int voter, int lane) {
    BitSet askers = askersByLane.computeIfAbsent(lane, _ -> new BitSet());
    askers.set(voter);
    if (askers.cardinality() * ASKERS_PART > context.committee().size()) {
      fetchedMicros[lane] = context.nowMicros();
    }
  }

  /**
   * The blocks of a cut that were published, but by a lane whose blocks have lately missed voters.
   * Those would add a fetch to every view. So would those that waited through a skip, whose crews
   * were drawn before anyone knew who had failed.
   */
  List<Block> toPublishAgain(Cut cut) {
    if (context.usesRelays() && cut.parent().view() + 1 < cut.view()) {
      skipMicros = context.nowMicros();
    }
    long doubtedUntilMicros = skipMicros;
    skipMicros = cut.blocks().isEmpty() ? skipMicros : Peers.LONG_AGO;
    return cut.blocks().stream()
        .filter(
            id ->
                order.blocks().cameBy(id, doubtedUntilMicros)
                    || context.microsSince(fetchedMicros[id.lane()]) < DOUBT_MICROS)
        .map(order.blocks()::get)
        .filter(block -> block != null && !order.blocks().isUnshared(block))
        .toList();
  }

  private List<Held> readyIn(int lane, long lastSequence) {
    List<Held> ready = new ArrayList<>(0);
    long previous = lastSequence;
    for (Held held : order.blocks().after(lane, lastSequence)) {
      long sequence = held.block().id().sequence();
      if (sequence - 1 != previous
          && context.microsSince(held.arrivedMicros()) < context.pace().stretch(GAP_MICROS)) {
        break;
      }
      Prospect prospect = application.prospectOf(held.block());
      if (prospect == Prospect.UNCHECKED) {
        break;
      } else if (prospect == Prospect.SOUND) {
        ready.add(held);
      }
      previous = sequence;
    }
    return ready;
  }

  /** It leaves room for a block of the largest size to run over. */
  private long fullBytes() {
    return Math.min(
        Cut.BYTES_MAX - Block.PAYLOAD_BYTES_MAX, (long) Cut.FULL_BYTES * application.capacity());
  }

  private long uncertifiedBytes() {
    return delivery.bytesAbove(order.certificates().certifiedHeight());
  }
}
