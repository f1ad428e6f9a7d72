package tollgate.consensus;

import tollgate.crypto.Committee;
import tollgate.crypto.Signer;
import tollgate.host.Loop;

/** What every part of one validator's consensus shares. */
record Context(
    Loop loop,
    Committee committee,
    Signer signer,
    Tuning tuning,
    Terms terms,
    Groups groups,
    Peers peers,
    Pace pace,
    Counters counters) {
  /** The committee for which the timeouts were chosen. */
  private static final int USUAL_SIZE = 300;

  int self() {
    return peers.self();
  }

  int ownGroup() {
    return groups.of(self());
  }

  long nowMicros() {
    return loop.nowMicros();
  }

  long microsSince(long momentMicros) {
    return loop.nowMicros() - momentMicros;
  }

  /** Lengthens a wait for what is sent to everyone, which takes longer in a larger committee. */
  long forCommittee(long micros) {
    return micros * Math.max(USUAL_SIZE, committee.size()) / USUAL_SIZE;
  }

  /** In a small committee, sending to everyone is cheaper than a relay's extra hop. */
  boolean usesRelays() {
    return committee.size() >= tuning.relayedSizeMin();
  }
}
