package tollgate.client;

import java.util.concurrent.TimeUnit;
import tollgate.codec.Bytes;

/** One copy of a deployment, or a question about it, on its way to one validator. */
record Attempt(
    Delivery delivery, Peer peer, Kind kind, Bytes bytes, boolean hasProgram, long sentNanos) {
  /** Each kind travels in requests of its own. */
  enum Kind {
    SUBMISSION,
    /** Of one that has been refused room again and again. A busy door takes new ones first. */
    RETRY,
    /** Waits for the receipt by id. Its age is that of the submission that it backs up. */
    WATCH
  }

  long ageMs() {
    return TimeUnit.NANOSECONDS.toMillis(peer.api().clock().nanos() - sentNanos);
  }
}
