package tollgate.validator.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import tollgate.validator.peers.Peers;

class PieceWindowTest {
  private final PieceWindow window = new PieceWindow();

  @Test
  void farServersThatArePromptGetThreeQuartersOfTheRequestsThatTheyKeep() {
    receive(240_000, 0);
    assertThat(window.piecesEach()).isEqualTo(Peers.UPLOADS_PER_PEER_MAX * 3 / 4);
  }

  @Test
  void aQueueOnTheWayShrinksIt() {
    receive(240_000, 0);
    receive(800_000, 0);
    assertThat(window.pieces()).isEqualTo(16);
  }

  @Test
  void aQueueHereKeepsItFromGrowing() {
    receive(2_000, 100);
    assertThat(window.pieces()).isEqualTo(16);
  }

  private void receive(long tookMicros, int unchecked) {
    for (int i = 0; i < 200; i++) {
      window.onPiece(tookMicros, unchecked);
    }
  }
}
