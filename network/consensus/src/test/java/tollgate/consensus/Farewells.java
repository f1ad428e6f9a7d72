package tollgate.consensus;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import tollgate.host.Network;

/**
 * One member's end of links that outlive a handover. As a node's do, they keep the frames of a peer
 * that has moved on until we have too, and drop those of a peer that we have left behind.
 */
final class Farewells implements Network.Receiver {
  /** Of no kind that consensus reads. */
  static final byte[] FRAME = {Byte.MAX_VALUE};

  private final Network.Receiver receiver;
  private final BitSet moved = new BitSet();
  private final List<Runnable> early = new ArrayList<>();
  private boolean hasMoved;

  Farewells(Network.Receiver receiver) {
    this.receiver = receiver;
  }

  static boolean isOne(byte[] frame) {
    return Arrays.equals(frame, FRAME);
  }

  @Override
  public void onFrame(int peer, byte[] frame) {
    if (isOne(frame)) {
      moved.set(peer);
    } else if (moved.get(peer) == hasMoved) {
      receiver.onFrame(peer, frame);
    } else if (!hasMoved) {
      early.add(() -> onFrame(peer, frame));
    }
  }

  /** Returns the readings of the frames that have waited. */
  List<Runnable> moveOn() {
    hasMoved = true;
    return early;
  }
}
