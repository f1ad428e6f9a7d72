package tollgate.cli.user;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import tollgate.cli.Failure;
import tollgate.client.Signatory;
import tollgate.codec.MalformedException;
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

/**
 * Names an account, its owners, and the files of those whose keys are here. It holds no secret, and
 * works wherever a key file does.
 */
final class AccountFile {
  static final String FORMAT = "tollgate-account";
  private static final int VERSION = 1;

  private AccountFile() {}

  /** A file that is ready to be written. */
  record Unwritten(Path path, String text) {}

  /** A key file that an account file lists, and that was passed over. */
  record Lapse(String text, boolean isMissing) {}

  /**
   * {@code references} are key files, account files or {@code dev:N}. A file's path is kept
   * relative to this one.
   */
  static Unwritten of(Path file, Owners owners, List<String> references) throws IOException {
    return of(file, owners, references, false);
  }

  /** For one of the account's limited keys. */
  static Unwritten ofLimited(Path file, Owners owners, String key) throws IOException {
    return of(
        file,
        Signatory.asSeenBy(References.publicKey(key), owners),
        References.isPasted(key) ? List.of() : List.of(key),
        true);
  }

  /** Checked before any key is asked to sign. */
  static void requireFree(Path file) {
    if (Files.exists(file) || !Files.isDirectory(file.resolveSibling("."))) {
      throw Failure.usage("--save needs a file that does not exist yet, in a folder that does");
    }
  }

  /** With no link among its folders, since the system takes {@code ..} from where a link leads. */
  private static Path realFolderOf(Path file) throws IOException {
    return file.resolveSibling(".").toRealPath();
  }

  private static String placeOf(Path keyFile, Path file) throws IOException {
    return realFolderOf(file)
        .relativize(realFolderOf(keyFile).resolve(keyFile.getFileName()))
        .toString();
  }

  private static Unwritten of(Path file, Owners owners, List<String> references, boolean isLimited)
      throws IOException {
    requireFree(file);
    Map<PublicKey, String> places = new HashMap<>();
    for (String reference : references) {
      places.put(
          References.publicKey(reference),
          References.isDeveloper(reference) ? reference : placeOf(Path.of(reference), file));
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
    return new Unwritten(file, Json.toIndentedText(json));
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

  /** A key whose file is gone, damaged or another's is not at hand. The other owners can go on. */
  static Signatory read(Path file) throws IOException {
    return read(file, 0, new ArrayList<>());
  }

  /** What {@link #read} passes over, if the reference is to an account file. */
  static List<Lapse> lapsesIn(String reference) throws IOException {
    List<Lapse> lapses = new ArrayList<>();
    if (References.isAccount(reference)) {
      var _ = read(Path.of(reference), 0, lapses);
    }
    return lapses;
  }

  /** Beside the file itself, unless it is only beside a link to that. */
  private static Path locate(Path file, String place) throws IOException {
    Path real = file.toRealPath().resolveSibling(place);
    return Files.exists(real) || !Files.exists(file.resolveSibling(place))
        ? real
        : file.resolveSibling(place);
  }

  private static Optional<String> faultOf(Path keyFile, PublicKey listed) {
    try {
      return References.publicKey(keyFile.toAbsolutePath().toString()).equals(listed)
          ? Optional.empty()
          : Optional.of("it holds another key");
    } catch (IOException | Failure | MalformedException e) {
      return Optional.of(String.valueOf(Failure.from(e).getMessage()));
    }
  }

  private static Signatory read(Path file, int depth, List<Lapse> lapses) throws IOException {
    if (depth > Seat.COUNT_MAX) {
      throw Failure.usage(file + " leads through too many account files, or back to itself");
    }
    Owners owners = ownersIn(file);
    List<Signatory> keys = new ArrayList<>();
    for (JsonValue owner : JsonValue.read(file, json -> json.get("owners").list(it -> it))) {
      String place = owner.find("keyFile").map(JsonValue::text).orElse(null);
      if (place != null && References.isDeveloper(place)) {
        keys.add(References.signatory(place));
      } else if (place != null) {
        Path found = locate(file, place);
        boolean isMissing = !Files.exists(found);
        Optional<String> fault =
            isMissing
                ? Optional.of("it does not exist")
                : faultOf(found, owner.get("publicKey").publicKey());
        if (fault.isPresent()) {
          lapses.add(
              new Lapse(
                  "%s lists %s, which was passed over: %s".formatted(file, found, fault.get()),
                  isMissing));
        } else {
          keys.add(
              References.isAccount(found.toString())
                  ? read(found, depth + 1, lapses)
                  : Signatory.of(KeyFile.read(found)));
        }
      }
    }
    boolean isLimited =
        JsonValue.read(file, json -> json.find("limited").map(JsonValue::bool).orElse(false));
    return Signatory.of(owners, keys).as(isLimited ? Role.LIMITED : Role.OWNERS);
  }
}
