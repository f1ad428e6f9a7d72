package tollgate.schema;

import java.net.URI;
import java.util.List;
import java.util.Optional;
import tollgate.codec.Hash;
import tollgate.crypto.PublicKey;

/**
 * What a validator says of itself. Nothing here is proved.
 *
 * @param validator its number in the committee, or -1 if it is a follower
 * @param sources present only for a follower
 * @param phase {@code ready}, or why not
 * @param height of its last certified checkpoint
 * @param ageMs how long ago that checkpoint's cut was, by the validator's clock
 * @param retainedFromHeight the lowest height whose receipts it still has
 * @param gaps the heights above that which it lacks
 * @param cutGaps the heights whose cuts a following archive lacks. Absent if there are none
 * @param unlinked the validators that it, or a follower's source, has no link to
 * @param spares how many more validators can fail at the present load. Absent if it cannot tell
 * @param regions of each member of its committee, by their numbers. Absent unless asked for
 * @param pending deployments that it has admitted and that have no receipt yet
 * @param rules the version in force, or 0 while it has yet to load its state
 * @param rulesSupported the newest version that its release has
 * @param switchAwaits while the next rules are being announced, the validators that do not
 * @param storage absent while it has yet to load its state, and under rules 3
 * @param warnings what its operator should mend, though it runs on
 * @param error present unless it is ready
 */
public record Status(
    Hash networkId,
    int validator,
    String region,
    Optional<List<Source>> sources,
    String phase,
    boolean ready,
    long height,
    Optional<Hash> stateHash,
    long ageMs,
    long executedHeight,
    long retainedFromHeight,
    List<Gap> gaps,
    Optional<List<Gap>> cutGaps,
    List<Integer> unlinked,
    Optional<Long> spares,
    Optional<List<String>> regions,
    long pending,
    long rules,
    long rulesSupported,
    List<PublicKey> switchAwaits,
    Optional<Storage> storage,
    List<Warning> warnings,
    Optional<Problem> error) {
  /** Those of a validator of release 0.3.0. */
  private static final long RULES_UNSTATED = 3;

  /** {@code state} is {@code feeding}, {@code spare}, {@code failing} or {@code lied}. */
  public record Source(URI api, String state) {
    private static Source fromJson(JsonValue json) {
      return new Source(json.get("api").textAs(BaseUrl::parse), json.get("state").text());
    }
  }

  /** Consecutive heights, both ends included. */
  public record Gap(long fromHeight, long toHeight) {
    private static Gap fromJson(JsonValue json) {
      return new Gap(json.get("fromHeight").nat(), json.get("toHeight").nat());
    }
  }

  /**
   * {@code code} is {@code twin}, {@code waiting}, {@code clock}, {@code missing-cuts} or {@code
   * false-short-receipt}, and {@code validators} are those at fault.
   */
  public record Warning(String code, String message, List<Integer> validators) {
    private static Warning fromJson(JsonValue json) {
      return new Warning(
          json.get("code").text(),
          json.get("message").text(),
          json.get("validators").list(index -> (int) index.nat()));
    }
  }

  /**
   * How full the ledger is, and the deposit for each {@code unitBytes} that it keeps.
   *
   * @param unpaidBytes the part of what is used that terms take with no deposit behind them
   * @param nearlyFullBytes past this, new programs and purses are refused
   */
  public record Storage(
      long usedBytes,
      long unpaidBytes,
      long nearlyFullBytes,
      long capacityBytes,
      long unitBytes,
      long tokensPerUnit) {
    private static Storage fromJson(JsonValue json) {
      return new Storage(
          json.get("usedBytes").nat(),
          json.get("unpaidBytes").nat(),
          json.get("nearlyFullBytes").nat(),
          json.get("capacityBytes").nat(),
          json.get("unitBytes").nat(),
          json.get("tokensPerUnit").nat());
    }
  }

  public static Status fromJson(JsonValue json) {
    return new Status(
        json.get("networkId").hash(),
        (int) json.get("validator").integer(),
        json.get("region").text(),
        json.find("sources").map(all -> all.list(Source::fromJson)),
        json.get("phase").text(),
        json.get("ready").bool(),
        json.get("height").nat(),
        json.find("stateHash").map(JsonValue::hash),
        json.get("ageMs").integer(),
        json.get("executedHeight").integer(),
        json.get("retainedFromHeight").integer(),
        json.find("gaps").map(all -> all.list(Gap::fromJson)).orElse(List.of()),
        json.find("cutGaps").map(all -> all.list(Gap::fromJson)),
        json.find("unlinked").map(all -> all.list(each -> (int) each.nat())).orElse(List.of()),
        json.find("spares").map(JsonValue::integer),
        json.find("regions").map(all -> all.list(JsonValue::text)),
        json.get("pending").nat(),
        json.find("rules").map(JsonValue::nat).orElse(RULES_UNSTATED),
        json.find("rulesSupported").map(JsonValue::nat).orElse(RULES_UNSTATED),
        json.find("switchAwaits").map(all -> all.list(JsonValue::publicKey)).orElse(List.of()),
        json.find("storage").map(Storage::fromJson),
        json.find("warnings").map(all -> all.list(Warning::fromJson)).orElse(List.of()),
        json.find("error").map(_ -> Problem.fromJson(json)));
  }
}
