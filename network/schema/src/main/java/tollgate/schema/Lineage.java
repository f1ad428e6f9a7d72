package tollgate.schema;

import java.util.ArrayList;
import java.util.List;
import tollgate.crypto.Committee;
import tollgate.protocol.Handover;

/** A network file with its last committee, so that a process verifies each handover only once. */
public record Lineage(NetworkFile network, Committee committee) {
  /**
   * With those of the handovers that are news. Throws {@link tollgate.codec.MalformedException} at
   * a false one.
   */
  public Lineage following(List<Handover> claimed) {
    List<Handover> all = new ArrayList<>(network.handovers());
    Committee last = committee;
    for (Handover handover : claimed) {
      if (handover.next().epoch() > network.currentEpoch()) {
        last = handover.follow(last);
        all.add(handover);
      }
    }
    return all.size() == network.handovers().size()
        ? this
        : new Lineage(network.withHandovers(all), last);
  }

  public int epochsSince(NetworkFile earlier) {
    return network.handovers().size() - earlier.handovers().size();
  }
}
