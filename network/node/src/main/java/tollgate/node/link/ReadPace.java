package tollgate.node.link;

import io.netty.channel.Channel;
import io.netty.channel.MaxMessagesRecvByteBufAllocator;
import tollgate.validator.peers.Message;

/**
 * Reads a link faster while it owes us bulk that we asked for. A link usually gets one read in each
 * turn of the loop, which on a starved machine is slower than the state changes. No peer can earn
 * more by itself, and its {@link Allowances allowance} holds all the same.
 */
final class ReadPace {
  private static final int READS_PER_TURN = 16;
  private static final int BYTES_PER_REQUEST = 512 << 10;
  private static final int OWED_BYTES_MAX = 4 << 20;

  private final Channel channel;
  private int owedBytes;

  ReadPace(Channel channel) {
    this.channel = channel;
  }

  void onSending(byte[] frame) {
    if (frame.length > 0 && Message.asksForState(frame[0])) {
      setOwed(Math.min(OWED_BYTES_MAX, owedBytes + BYTES_PER_REQUEST));
    }
  }

  void onRead(int bytes) {
    if (owedBytes > 0) {
      setOwed(Math.max(0, owedBytes - bytes));
    }
  }

  private void setOwed(int bytes) {
    owedBytes = bytes;
    if (channel.config().getRecvByteBufAllocator() instanceof MaxMessagesRecvByteBufAllocator it) {
      it.maxMessagesPerRead(bytes > 0 ? READS_PER_TURN : 1);
    }
  }
}
