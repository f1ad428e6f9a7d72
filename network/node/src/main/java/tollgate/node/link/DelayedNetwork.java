package tollgate.node.link;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import tollgate.codec.Bytes;
import tollgate.host.Loop;
import tollgate.host.Network;

/** For development: holds each frame at its sender for as long as a wide-area wire would. */
public final class DelayedNetwork implements Network {
  /** Frames due this soon leave with the one that is due, so that a broadcast takes one timer. */
  static final long SLACK_MICROS = 200;

  private record Held(long dueMicros, int peer, Bytes frame) {}

  private final Network wire;
  private final Loop loop;
  private final List<Line> lineOfPeer;

  /** Delays frames to each peer by that peer's entry in the list. */
  public DelayedNetwork(Network wire, Loop loop, List<Long> delaysMicros) {
    this.wire = wire;
    this.loop = loop;
    Map<Long, Line> lines = new HashMap<>();
    lineOfPeer = delaysMicros.stream().map(d -> lines.computeIfAbsent(d, Line::new)).toList();
  }

  @Override
  public void send(int peer, byte[] frame) {
    if (wire.isLinked(peer)) {
      lineOfPeer.get(peer).hold(peer, frame);
    }
  }

  @Override
  public boolean understands(int peer, int kind) {
    return wire.understands(peer, kind);
  }

  @Override
  public boolean isSilent(int peer) {
    return wire.isSilent(peer);
  }

  @Override
  public boolean isLinked(int peer) {
    return wire.isLinked(peer);
  }

  /** The frames under one delay, which therefore come due in the order sent. */
  private final class Line {
    private final ArrayDeque<Held> held = new ArrayDeque<>();
    private final long delayMicros;

    Line(long delayMicros) {
      this.delayMicros = delayMicros;
    }

    void hold(int peer, byte[] frame) {
      if (held.isEmpty()) {
        loop.after(delayMicros, this::release);
      }
      held.add(new Held(loop.nowMicros() + delayMicros, peer, Bytes.wrap(frame)));
    }

    private void release() {
      long now = loop.nowMicros();
      while (!held.isEmpty() && held.getFirst().dueMicros() <= now + SLACK_MICROS) {
        Held due = held.remove();
        wire.send(due.peer(), due.frame().array());
      }
      if (!held.isEmpty()) {
        loop.after(held.getFirst().dueMicros() - now, this::release);
      }
    }
  }
}
