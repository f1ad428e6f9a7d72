package tollgate.client.http;

import io.netty.buffer.ByteBuf;

/** Hears one response, on the transport's thread. Exactly one of its two ends is called. */
public interface Listener {
  /**
   * More of a successful response has arrived. Bytes left unread are offered again with the next
   * piece, and at the end. Throwing fails the call.
   */
  default void onData(ByteBuf received) {}

  /** The response is complete. Its body is what {@link #onData} left unread. */
  void onEnd(Response response);

  void onFailure(Throwable cause);
}
