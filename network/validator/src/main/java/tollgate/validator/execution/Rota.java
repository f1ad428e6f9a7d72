package tollgate.validator.execution;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import tollgate.codec.Hash;
import tollgate.consensus.Block;
import tollgate.host.Host;

/**
 * Shares out the checking of signatures in a small, busy committee: says which blocks are ours to
 * check, and endorses those that pass. It decides only who works, and never what is valid.
 */
final class Rota {
  /** Everyone writes to everyone, which in a larger committee costs more than it saves. */
  static final int COMMITTEE_SIZE_MAX = 32;

  static final long SILENCE_MICROS_MAX = 1_000_000;
  static final long PASSED_OVER_MICROS = 2_000_000;
  private static final long RATE_WINDOW_MICROS = 500_000;
  private static final long PACE_MICROS_PER_MEMBER = 2_500;

  private final Host host;
  private final int self;
  private final int size;
  private final int busyPerSecond;
  private final Endorsers endorsers;
  private final long[] heardUntilMicros;
  private final long[] passedOverUntilMicros;
  private final List<Hash> unsent = new ArrayList<>();
  private long windowStartMicros;
  private long windowEntries;
  private boolean isBusy;

  Rota(Host host, BlockChecks.Seat seat, Endorsers endorsers) {
    this.host = host;
    this.self = seat.self();
    this.size = seat.committee().size();
    this.busyPerSecond = seat.busyPerSecond();
    this.endorsers = endorsers;
    this.heardUntilMicros = new long[size];
    this.passedOverUntilMicros = new long[size];
    Arrays.fill(heardUntilMicros, Long.MIN_VALUE);
    Arrays.fill(passedOverUntilMicros, Long.MIN_VALUE);
    this.windowStartMicros = now();
  }

  /** Whether this committee is small enough to share at all. */
  boolean isInUse() {
    return size <= COMMITTEE_SIZE_MAX;
  }

  boolean isOurs(Block block) {
    return !isBusy || onDuty(block).get(self);
  }

  void onHeard(int peer) {
    heardUntilMicros[peer] = now() + SILENCE_MICROS_MAX;
  }

  /** For a while, expects nothing of those who should have endorsed this block by now. */
  void onOverdue(Block block) {
    onDuty(block).stream()
        .filter(peer -> !endorsers.has(peer, block.id().hash()))
        .forEach(peer -> passedOverUntilMicros[peer] = now() + PASSED_OVER_MICROS);
  }

  /** Learns the network's rate, from every block that has been checked in either way. */
  void count(int entries) {
    windowEntries += entries;
    long elapsedMicros = now() - windowStartMicros;
    if (elapsedMicros >= RATE_WINDOW_MICROS) {
      isBusy = isInUse() && windowEntries * 1_000_000 >= busyPerSecond * elapsedMicros;
      windowStartMicros = now();
      windowEntries = 0;
    }
  }

  /** Only for a block whose every signature was verified here. */
  void endorse(Block block) {
    if (!isBusy) {
      return;
    }
    unsent.add(block.id().hash());
    if (unsent.size() == Endorsement.PAYLOADS_MAX) {
      send();
    } else if (unsent.size() == 1) {
      host.loop().after(PACE_MICROS_PER_MEMBER * size, this::send);
    }
  }

  private void send() {
    if (unsent.isEmpty()) {
      return;
    }
    byte[] frame = new Endorsement(unsent).toFrame();
    unsent.clear();
    for (int peer = 0; peer < size; peer++) {
      if (peer != self) {
        host.network().send(peer, frame);
      }
    }
  }

  /** The lane's owner, whose door has done the work, and then others from where the hash says. */
  private BitSet onDuty(Block block) {
    long nowMicros = now();
    BitSet onDuty = new BitSet(size);
    onDuty.set(block.lane(), isWorking(block.lane(), nowMicros));
    int first = Math.floorMod(block.id().hash().w0(), Math.max(1, size - 1));
    for (int i = 0; i < size - 1 && onDuty.cardinality() < endorsers.needed(); i++) {
      int member = (block.lane() + 1 + (first + i) % (size - 1)) % size;
      onDuty.set(member, isWorking(member, nowMicros));
    }
    return onDuty;
  }

  private boolean isWorking(int member, long nowMicros) {
    return member == self
        || (heardUntilMicros[member] > nowMicros && passedOverUntilMicros[member] <= nowMicros);
  }

  private long now() {
    return host.loop().nowMicros();
  }
}
