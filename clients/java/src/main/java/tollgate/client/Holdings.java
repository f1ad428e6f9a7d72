package tollgate.client;

import java.util.List;
import tollgate.codec.Hash;
import tollgate.protocol.CertifiedBalance;
import tollgate.schema.JsonValue;

/**
 * A purse's proved balance and, by validators' word, its tokens that wait inside programs.
 *
 * @param places the first few
 */
public record Holdings(CertifiedBalance balance, long held, List<Place> places) {
  /** What is held in other places than those, since a validator looks only in recent ones. */
  public long unlisted() {
    return Math.max(0, held - places.stream().mapToLong(Place::amount).sum());
  }

  /**
   * A message, continuation or timer that holds tokens, the deployment that drew them, and its
   * source.
   */
  public record Place(
      long amount, String kind, Hash deployment, Hash program, long line, long column) {
    static Place fromJson(JsonValue json) {
      return new Place(
          json.get("amount").nat(),
          json.get("kind").text(),
          json.get("deployment").hash(),
          json.get("program").hash(),
          json.get("line").nat(),
          json.get("column").nat());
    }
  }
}
