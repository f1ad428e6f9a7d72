package tollgate.host.fake;

import org.jspecify.annotations.Nullable;
import tollgate.codec.Invariant;
import tollgate.host.Network;

/** The links among all validators of a world. Each keeps its frames in order, as TCP does. */
public final class FakeLinks {
  /** Decides each frame's fate. */
  public interface LinkConditions {
    long LOST = -1;

    /** How long the frame travels, or {@link #LOST}. */
    long delayMicros(int from, int to, byte[] frame);
  }

  private record Endpoint(FakeLoop loop, Network.Receiver receiver) {}

  private final World world;
  private final @Nullable Endpoint[] endpoints;
  private final long[][] lastArrivalMicros;
  private LinkConditions conditions;
  private long framesSent;

  public FakeLinks(World world, int size) {
    this.world = world;
    this.endpoints = new Endpoint[size];
    this.lastArrivalMicros = new long[size][size];
    this.conditions = (_, _, _) -> world.random().nextLong(500, 1_500);
  }

  public void setConditions(LinkConditions conditions) {
    this.conditions = conditions;
  }

  public long framesSent() {
    return framesSent;
  }

  /** Connects a process, in place of any earlier one. Frames on their way to that one are lost. */
  public void attach(int member, FakeLoop loop, Network.Receiver receiver) {
    endpoints[member] = new Endpoint(loop, receiver);
  }

  /** A member's side of its links. A peer seems linked while its process lives, cut off or not. */
  public Network networkOf(int member) {
    return new Network() {
      @Override
      public void send(int peer, byte[] frame) {
        carry(member, peer, frame);
      }

      @Override
      public boolean isLinked(int peer) {
        Endpoint endpoint = endpoints[peer];
        return endpoint != null && endpoint.loop.isAlive();
      }
    };
  }

  private void carry(int from, int to, byte[] frame) {
    Invariant.check(from != to, "a validator has no link to itself");
    Invariant.check(frame.length <= Network.FRAME_BYTES_MAX, "a frame fits the limit");
    framesSent++;
    Endpoint endpoint = endpoints[to];
    long delayMicros = conditions.delayMicros(from, to, frame);
    if (endpoint == null || delayMicros == LinkConditions.LOST) {
      return;
    }
    long arrival = Math.max(world.nowMicros() + delayMicros, lastArrivalMicros[from][to]);
    lastArrivalMicros[from][to] = arrival;
    endpoint.loop.after(arrival - world.nowMicros(), () -> endpoint.receiver.onFrame(from, frame));
  }
}
