package tollgate.schema;

import java.util.Optional;
import java.util.OptionalInt;
import tollgate.crypto.PublicKey;
import tollgate.schema.NetworkFile.Seat;

/** A key's place in the last committee that held it, which is an earlier one if it has left. */
public record Tenure(int index, Seat seat, boolean hasLeft) {
  /** Empty if the file knows of no committee that held the key. */
  public static Optional<Tenure> of(PublicKey identity, NetworkFile network) {
    for (int epochs = network.handovers().size(); epochs >= 0; epochs--) {
      NetworkFile then = network.withHandovers(network.handovers().subList(0, epochs));
      OptionalInt index = then.indexOf(identity);
      if (index.isPresent()) {
        boolean hasLeft = epochs < network.handovers().size();
        return Optional.of(
            new Tenure(index.getAsInt(), then.validators().get(index.getAsInt()), hasLeft));
      }
    }
    return Optional.empty();
  }
}
