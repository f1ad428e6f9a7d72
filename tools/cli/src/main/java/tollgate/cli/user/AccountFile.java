package tollgate.cli.user;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import tollgate.cli.Failure;
import tollgate.client.Signatory;
import tollgate.codec.TextForm;
import tollgate.crypto.PublicKey;
import tollgate.protocol.Guardians;
import tollgate.protocol.Owner;
import tollgate.protocol.Owners;
import tollgate.protocol.Role;
import tollgate.protocol.Seat;
import tollgate.schema.CertifiedOwners;
import tollgate.schema.Json;
import tollgate.schema.JsonValue;
import tollgate.schema.TextFile;

/**
 * Names an account, its owners, and the files of those whose keys are here. It holds no secret, and
 * works wherever a key file does.
 */
final class AccountFile {
  static final String FORMAT = "tollgate-account";
  private static final int VERSION = 1;

  private AccountFile() {}

  /**
   * {@code references} are key files, account files or {@code dev:N}. A file's path is kept
   * relative to this one.
   */
  static void create(Path file, Owners owners, List<String> references) throws IOException {
    create(file, owners, references, false);
  }

  /** For one of the account's limited keys. */
  static void createLimited(Path file, Owners owners, String key) throws IOException {
    create(
        file,
        Signatory.asSeenBy(References.publicKey(key), owners),
        References.isPasted(key) ? List.of() : List.of(key),
        true);
  }

  /** Checked before a change is sent, since its file is written afterwards. */
  static void requireFree(Path file) {
    if (Files.exists(file) || !Files.isDirectory(file.toAbsolutePath().resolve("..").normalize())) {
      throw Failure.usage("--save needs a file that does not exist yet, in a folder that does");
    }
  }

  private static void create(Path file, Owners owners, List<String> references, boolean isLimited)
      throws IOException {
    Map<PublicKey, String> places = new HashMap<>();
    for (String reference : references) {
      Path folder = file.toAbsolutePath().resolve("..").normalize();
      places.put(
          References.publicKey(reference),
          References.isDeveloper(reference)
              ? reference
              : folder.relativize(Path.of(reference).toAbsolutePath().normalize()).toString());
    }
    Object json =
        Json.object(
            "format",
            FORMAT,
            "version",
            VERSION,
            "payTo",
            TextForm.ADDRESS.format(owners.address()),
            "name",
            owners.name(),
            "changes",
            owners.version(),
            "limited",
            isLimited,
            "guardians",
            owners.guardians().map(CertifiedOwners::toJson),
            "threshold",
            owners.threshold(),
            "owners",
            Json.each(
                owners.keys(),
                it ->
                    Json.object(
                        "publicKey",
                        it.key(),
                        "serial",
                        it.serial(),
                        "keyFile",
                        places.get(it.key()))));
    TextFile.create(file, Json.toIndentedText(json));
  }

  static Owners ownersIn(Path file) throws IOException {
    return JsonValue.read(
        file,
        json ->
            new Owners(
                json.checkFormat(FORMAT, VERSION).get("name").publicKey(),
                json.get("changes").nat(),
                (int) Math.min(json.get("threshold").nat(), Integer.MAX_VALUE),
                json.get("owners")
                    .list(it -> new Owner(it.get("publicKey").publicKey(), it.get("serial").nat())),
                List.of(),
                json.find("guardians").map(AccountFile::guardiansIn)));
  }

  /** They are kept, or a change that is written offline would drop them. */
  private static Guardians guardiansIn(JsonValue json) {
    return new Guardians(
        json.get("serial").nat(),
        (int) Math.min(json.get("threshold").nat(), Integer.MAX_VALUE),
        json.get("delayMs").nat(),
        json.get("keys").list(it -> PublicKey.parse(it.text())));
  }

  /** A key whose file is gone is not at hand, so that the other owners can go on. */
  static Signatory read(Path file) throws IOException {
    return read(file, 0);
  }

  private static Signatory read(Path file, int depth) throws IOException {
    if (depth > Seat.COUNT_MAX) {
      throw Failure.usage(file + " leads through too many account files, or back to itself");
    }
    Owners owners = ownersIn(file);
    List<Signatory> keys = new ArrayList<>();
    for (JsonValue owner : JsonValue.read(file, json -> json.get("owners").list(it -> it))) {
      String place = owner.find("keyFile").map(JsonValue::text).orElse(null);
      if (place != null && References.isDeveloper(place)) {
        keys.add(References.signatory(place));
      } else if (place != null && Files.exists(file.resolveSibling(place))) {
        Path found = file.resolveSibling(place);
        keys.add(
            References.isAccount(found.toString())
                ? read(found, depth + 1)
                : Signatory.of(KeyFile.read(found)));
      }
    }
    boolean isLimited =
        JsonValue.read(file, json -> json.find("limited").map(JsonValue::bool).orElse(false));
    return Signatory.of(owners, keys).as(isLimited ? Role.LIMITED : Role.OWNERS);
  }
}
