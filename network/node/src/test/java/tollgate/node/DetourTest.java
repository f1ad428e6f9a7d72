package tollgate.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tollgate.codec.Bytes;
import tollgate.host.Network;
import tollgate.host.fake.FakeLoop;
import tollgate.host.fake.World;
import tollgate.validator.peers.Message;

class DetourTest implements Network, Detour.Helpers {
  private static final Message REQUEST = new Message.PieceRequest(9, 1, 0);
  private static final Message PIECE = new Message.Piece(9, 1, Bytes.wrap(new byte[] {1}));

  private final World world = new World(1);
  private final Detour detour = new Detour(this, new FakeLoop(world), this);
  private final List<String> events = new ArrayList<>();
  private byte[] followersAnswer = PIECE.toFrame();

  @BeforeEach
  void start() {
    detour.start((peer, _) -> events.add("answer of " + peer));
  }

  @Test
  void aPieceThatAFollowerHasCostsThePeerNothing() {
    detour.send(2, REQUEST.toFrame());

    assertThat(events).containsExactly("answer of 2");
  }

  @Test
  void aFollowerSaysNothingElseInAPeersName() {
    for (byte[] other :
        List.of(
            new Message.Piece(9, 1, Bytes.EMPTY).toFrame(),
            new Message.Piece(9, 2, Bytes.wrap(new byte[] {1})).toFrame(),
            new Message.HistorySlice(9, 0, 0, Bytes.EMPTY).toFrame(),
            new tollgate.consensus.Message.Decline(1).toFrame(),
            new byte[0])) {
      followersAnswer = other;
      detour.send(2, REQUEST.toFrame());
      detour.send(2, new Message.HistoryRequest(9, 0).toFrame());
    }

    assertThat(events).hasSize(10).containsOnly("request to 2");
  }

  @Test
  void aFalseAnswerIsLaidToWhoeverGaveIt() {
    detour.send(2, REQUEST.toFrame());

    assertThat(detour.disowns(3, new byte[] {1})).isFalse();
    assertThat(detour.disowns(2, new byte[] {2})).isFalse();
    assertThat(detour.disowns(2, new byte[] {1})).isTrue();
    assertThat(events).containsExactly("answer of 2", "shunned 7");
  }

  @Override
  public void shun(int helper) {
    events.add("shunned " + helper);
  }

  @Override
  public void send(int peer, byte[] frame) {
    events.add("request to " + peer);
  }

  @Override
  public boolean isLinked(int peer) {
    return true;
  }

  @Override
  public void ask(byte[] frame, Consumer<Optional<Detour.Help>> reply) {
    reply.accept(Optional.of(new Detour.Help(7, Bytes.wrap(followersAnswer))));
  }

  @Override
  public void tellAll(byte[] frame) {}
}
