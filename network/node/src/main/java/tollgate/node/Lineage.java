package tollgate.node;

import java.util.ArrayList;
import java.util.List;
import tollgate.crypto.Committee;
import tollgate.protocol.Handover;
import tollgate.schema.NetworkFile;

/** A network file with its last committee, so that a process verifies each handover only once. */
record Lineage(NetworkFile network, Committee committee) {
  /** As {@link NetworkFile#following}. */
  Lineage following(List<Handover> claimed) {
    List<Handover> all = new ArrayList<>(network.handovers());
    Committee last = committee;
    for (Handover handover : claimed) {
      if (handover.next().epoch() > network.currentEpoch()) {
        last = handover.follow(last);
        all.add(handover);
      }
    }
    return new Lineage(network.withHandovers(all), last);
  }

  int epochsSince(NetworkFile earlier) {
    return network.handovers().size() - earlier.handovers().size();
  }
}
