package tollgate.client;

import java.util.List;
import tollgate.codec.Hash;
import tollgate.protocol.CertifiedBalance;
import tollgate.schema.JsonValue;

/**
 * A purse's proved balance and, by one validator's word, its tokens that wait inside programs.
 *
 * @param places the first few
 */
public record Holdings(CertifiedBalance balance, long held, List<Place> places) {
  /** Tokens that one deployment's code holds, and that go home if it drops them. */
  public record Place(Hash deployment, long tokens) {
    static Place fromJson(JsonValue json) {
      return new Place(json.get("deployment").hash(), json.get("tokens").nat());
    }
  }
}
