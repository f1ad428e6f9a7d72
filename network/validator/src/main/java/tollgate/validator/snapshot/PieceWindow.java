package tollgate.validator.snapshot;

import tollgate.validator.peers.Peers;

/**
 * How many pieces of a transfer may be on their way. A large state has thousands, and its changes
 * as many, so a fixed few would make a far server's round trip the limit. The window grows while
 * pieces come promptly, and shrinks when they queue on the way.
 */
final class PieceWindow {
  /** So many servers can fill the window. */
  static final int SERVERS_ENOUGH = 4;

  static final int PIECES_MIN = 16;

  /** A server of 0.6.0 drops what it has no place for, and our other requests take places too. */
  static final int PIECES_MAX = SERVERS_ENOUGH * Peers.UPLOADS_PER_PEER_MAX * 3 / 4;

  /** The longest round trip, and the turns of two busy loops. It is far from a timeout. */
  static final long PROMPT_MICROS = 750_000;

  private int pieces = PIECES_MIN;

  int pieces() {
    return pieces;
  }

  int piecesEach() {
    return pieces / SERVERS_ENOUGH;
  }

  /** A queue here stops the growth, but no more: servers let go of a view that is not asked for. */
  void onPiece(long tookMicros, int uncheckedPieces) {
    if (tookMicros > PROMPT_MICROS) {
      pieces = Math.max(PIECES_MIN, pieces - 1);
    } else if (uncheckedPieces < PIECES_MIN / 2) {
      pieces = Math.min(PIECES_MAX, pieces + 1);
    }
  }
}
