package tollgate.cli.user;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;
import tollgate.codec.TextForm;
import tollgate.protocol.Policy;
import tollgate.protocol.Purse;
import tollgate.schema.Json;
import tollgate.schema.JsonValue;

/** A purse's policy and label. It holds no secret, but the purse cannot be spent without it. */
final class PurseFile {
  static final String FORMAT = "tollgate-purse";

  private static final int VERSION = 1;

  private PurseFile() {}

  static Map<String, @Nullable Object> toJson(Purse purse) {
    return Json.object(
        "format", FORMAT,
        "version", VERSION,
        "payTo", TextForm.ADDRESS.format(purse.address()),
        "address", purse.address(),
        "label", purse.label(),
        "threshold", purse.policy().threshold(),
        "keys", purse.policy().keys(),
        "program", purse.policy().program());
  }

  static Purse fromJson(JsonValue json) {
    json.checkFormat(FORMAT, VERSION);
    Policy policy =
        Policy.of(
            Math.clamp(json.get("threshold").nat(), 0, Integer.MAX_VALUE),
            json.get("keys").list(JsonValue::publicKey));
    Purse purse =
        new Purse(
            new Policy(
                policy.threshold(),
                policy.keys(),
                json.find("program").map(JsonValue::hash).orElse(null)),
            json.get("label").text());
    for (JsonValue said :
        List.of(json.get("address"), json.find("payTo").orElse(json.get("address")))) {
      if (!purse.address().equals(said.address())) {
        throw said.complaint("does not follow from the rest, so the file was changed");
      }
    }
    return purse;
  }

  static String describe(Purse purse) {
    Policy policy = purse.policy();
    Hash program = policy.program();
    int keys = policy.keys().size();
    return (keys == 1 ? "one owner" : policy.threshold() + " of " + keys + " keys")
        + (purse.label().isEmpty() ? "" : ", label " + Shown.quoted(purse.label()))
        + (program == null ? "" : ", only for program " + program);
  }
}
