package tollgate.node.link;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static tollgate.host.Network.FRAME_BYTES_MAX;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import tollgate.codec.Bytes;
import tollgate.codec.MalformedException;

class FramingTest {
  private static final byte[] LARGEST = new byte[FRAME_BYTES_MAX];

  private final Outbox.Total outboxes = new Outbox.Total();
  private final Inbox.Total inboxes = new Inbox.Total();

  @Test
  void framesSurviveBeingCutAnywhere() {
    SplittableRandom random = new SplittableRandom(7);
    Outbox outbox = new Outbox(outboxes);
    List<Bytes> sent = new ArrayList<>();
    for (int i = 0; i < 500; i++) {
      byte[] frame = new byte[random.nextInt(i % 50 == 0 ? 200_000 : 20)];
      random.nextBytes(frame);
      assertThat(outbox.offer(frame)).isTrue();
      sent.add(Bytes.wrap(frame));
    }
    Inbox inbox = new Inbox(inboxes, () -> {});
    List<Bytes> received = new ArrayList<>();
    while (outbox.bytes() > 0) {
      int room = random.nextInt(1, 40);
      ByteBuf wire = Unpooled.buffer(room, room);
      outbox.drainTo(wire);
      while (wire.isReadable()) {
        ByteBuf piece = wire.readSlice(random.nextInt(wire.readableBytes()) + 1);
        for (byte[] frame; (frame = inbox.next(piece, FRAME_BYTES_MAX)) != null; ) {
          received.add(Bytes.wrap(frame));
        }
      }
    }
    assertThat(received).isEqualTo(sent);
  }

  @Test
  void aFrameIsItsLengthAndItsBytes() {
    Outbox outbox = new Outbox(outboxes);
    outbox.offer(new byte[] {7, 8});
    byte[] wire = new byte[outbox.bytes()];
    outbox.drainTo(Unpooled.wrappedBuffer(wire).clear());
    assertThat(Bytes.wrap(wire)).hasToString("000000020708");
  }

  @Test
  void aLengthOverTheLimitIsRefusedAtOnce() {
    assertThat(new Inbox(inboxes, () -> {}).next(Unpooled.copyInt(100), 100)).isNull();
    for (int length : List.of(101, -1)) {
      assertThatThrownBy(() -> new Inbox(inboxes, () -> {}).next(Unpooled.copyInt(length), 100))
          .isInstanceOf(MalformedException.class);
    }
  }

  @Test
  void anOutboxHoldsTwoOfTheLargestFramesAndNoMore() {
    Outbox outbox = new Outbox(outboxes);
    assertThat(outbox.offer(LARGEST)).isTrue();
    assertThat(outbox.offer(LARGEST)).isTrue();
    assertThat(outbox.offer(new byte[0])).isFalse();
  }

  @Test
  void slowPeersShareOneBudgetAndDoNotStarveThoseWhoKeepUp() {
    List<Outbox> slow = new ArrayList<>();
    while ((long) slow.size() * FRAME_BYTES_MAX < Outbox.ALL_BYTES_MAX) {
      slow.add(new Outbox(outboxes));
      assertThat(slow.getLast().offer(LARGEST)).isTrue();
    }
    assertThat(slow.getFirst().offer(new byte[1])).isFalse();
    assertThat(new Outbox(outboxes).offer(new byte[1])).isTrue();
    slow.getLast().clear();
    assertThat(slow.getFirst().offer(new byte[1])).isTrue();
  }

  @Test
  void theOldestUnfinishedFrameGivesWayWhenTheyFillTheBudget() {
    List<Integer> evicted = new ArrayList<>();
    long fit = Inbox.ALL_BYTES_MAX / FRAME_BYTES_MAX;
    for (int peer = 0; peer <= fit; peer++) {
      assertThat(evicted).isEmpty();
      int name = peer;
      ByteBuf allButOneByte =
          Unpooled.wrappedBuffer(
              Unpooled.copyInt(FRAME_BYTES_MAX),
              Unpooled.wrappedBuffer(LARGEST, 0, FRAME_BYTES_MAX - 1));
      new Inbox(inboxes, () -> evicted.add(name)).next(allButOneByte, FRAME_BYTES_MAX);
    }
    assertThat(evicted).containsExactly(0);
  }
}
