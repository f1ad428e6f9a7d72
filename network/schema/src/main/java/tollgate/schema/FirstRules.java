package tollgate.schema;

import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Encoder;

/**
 * The rules that a network was founded with. Those in force are in its checkpoints. Files from
 * before rules 4 say it by the times from which rules 2 and 3 applied, 0 meaning always.
 *
 * @param reachedRules3Ms for a network from before rules 3, the time at which its operators agreed
 *     to take them up, if they did
 */
public record FirstRules(int version, Optional<Long> reachedRules3Ms) {
  public static final FirstRules CURRENT = new FirstRules(9, Optional.empty());

  static FirstRules fromJson(JsonValue file) {
    Optional<JsonValue> stated = file.find("firstRules");
    if (stated.isPresent()) {
      long version = stated.get().nat();
      if (version < 4 || version > Short.MAX_VALUE) {
        throw stated.get().complaint("is no version of the rules that a file names so");
      }
      return new FirstRules((int) version, Optional.empty());
    }
    Optional<Long> third = file.find("rules3FromMs").map(JsonValue::nat);
    if (third.equals(Optional.of(0L))) {
      return new FirstRules(3, third);
    }
    boolean hadSecond = file.find("rules2FromMs").filter(from -> from.nat() == 0).isPresent();
    return new FirstRules(hadSecond ? 2 : 1, third);
  }

  Map<String, @Nullable Object> toJson() {
    return version > 3
        ? Json.object("firstRules", version)
        : Json.object(
            "rules2FromMs", version > 1 ? 0 : null, "rules3FromMs", reachedRules3Ms.orElse(null));
  }

  /** Its part of a network's fingerprint. */
  Encoder encode(Encoder out) {
    for (int each = 2; each <= version; each++) {
      out.text("rules " + each);
    }
    return out;
  }
}
