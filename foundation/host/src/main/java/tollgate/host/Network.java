package tollgate.host;

/**
 * Authenticated links to the other validators, which are named by their index in the committee.
 *
 * <p>A frame may be lost when a link breaks or its queue is full. It never arrives altered, or
 * under another sender's name. Only the loop calls these methods.
 */
public interface Network {
  int FRAME_BYTES_MAX = 4 << 20;

  /** Receives frames on the loop. */
  interface Receiver {
    void onFrame(int peer, byte[] frame);

    /** Two processes take turns to link under this peer's key, and one of them just has. */
    default void onTwin(int peer) {}
  }

  /** Queues a frame. The same array may go to many peers, so no one may change it. */
  void send(int peer, byte[] frame);

  /** Whether a link seems to be up. A paused or cut-off peer can seem linked for a while. */
  boolean isLinked(int peer);

  /**
   * Whether a peer reads frames of a kind, which is their first byte. One of another release may
   * not. A validator passes over kinds that it does not know.
   */
  default boolean understands(int peer, int kind) {
    return true;
  }

  /**
   * Says that the content of a peer's answer has failed its check. Returns whether a helper gave
   * that answer in the peer's place. The helper is then asked no more, and the peer has no blame.
   */
  default boolean disowns(int peer, byte[] content) {
    return false;
  }

  /** Whether the operator has named this source, as archives name each other. */
  default boolean isNamed(int peer) {
    return false;
  }

  /** Whether a linked peer has left a question unanswered for seconds, as a paused one does. */
  default boolean isSilent(int peer) {
    return false;
  }
}
