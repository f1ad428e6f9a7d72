package tollgate.schema;

import java.util.List;
import java.util.Optional;
import tollgate.codec.Hash;

/**
 * What a validator says of itself. Nothing here is proved.
 *
 * @param phase {@code ready}, or why not
 * @param height of its last certified checkpoint
 * @param ageMs how long ago that checkpoint's cut was, by the validator's clock
 * @param retainedFromHeight the lowest height whose receipts it still has
 * @param gaps the heights above that which it lacks
 * @param pending deployments that it has admitted and that have no receipt yet
 * @param error present unless it is ready
 */
public record Status(
    Hash networkId,
    int validator,
    String region,
    String phase,
    boolean ready,
    long height,
    Optional<Hash> stateHash,
    long ageMs,
    long executedHeight,
    long retainedFromHeight,
    List<Gap> gaps,
    long pending,
    Optional<Problem> error) {
  /** Consecutive heights, both ends included. */
  public record Gap(long fromHeight, long toHeight) {
    private static Gap fromJson(JsonValue json) {
      return new Gap(json.get("fromHeight").nat(), json.get("toHeight").nat());
    }
  }

  public static Status fromJson(JsonValue json) {
    return new Status(
        json.get("networkId").hash(),
        (int) json.get("validator").nat(),
        json.get("region").text(),
        json.get("phase").text(),
        json.get("ready").bool(),
        json.get("height").nat(),
        json.find("stateHash").map(JsonValue::hash),
        json.get("ageMs").integer(),
        json.get("executedHeight").integer(),
        json.get("retainedFromHeight").integer(),
        json.find("gaps").map(all -> all.list(Gap::fromJson)).orElse(List.of()),
        json.get("pending").nat(),
        json.find("error").map(_ -> Problem.fromJson(json)));
  }
}
