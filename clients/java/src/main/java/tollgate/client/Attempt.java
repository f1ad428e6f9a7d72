package tollgate.client;

import java.util.concurrent.TimeUnit;
import tollgate.codec.Bytes;

/** One copy of a deployment, on its way to one validator. */
record Attempt(Delivery delivery, Peer peer, Bytes bytes, boolean hasProgram, long sentNanos) {
  long ageMs() {
    return TimeUnit.NANOSECONDS.toMillis(peer.api().clock().nanos() - sentNanos);
  }
}
