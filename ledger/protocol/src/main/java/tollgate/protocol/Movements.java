package tollgate.protocol;

import java.util.List;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;

/**
 * What one receipt's work did to the supply, in its own cut alone. Replaying these over the genesis
 * gives every balance.
 *
 * @param debits the demand, in the cut that accepted the deployment
 * @param credits all that the work put into purses, whoever's tokens they were
 * @param burnt one token for each reduction
 */
public record Movements(List<Amount> debits, List<Amount> credits, long burnt) {
  public static final Movements NONE = new Movements(List.of(), List.of(), 0);

  static Movements decode(Decoder in) {
    return new Movements(
        in.list(Intent.PURSES_MAX, Amount::decode),
        in.list(in.remaining(), Amount::decode),
        in.nat());
  }

  Encoder encode(Encoder out) {
    return out.list(debits, Amount::encode).list(credits, Amount::encode).nat(burnt);
  }
}
