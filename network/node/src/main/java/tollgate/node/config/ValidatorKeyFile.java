package tollgate.node.config;

import static java.nio.file.attribute.PosixFilePermission.GROUP_READ;
import static java.nio.file.attribute.PosixFilePermission.OTHERS_READ;

import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Set;
import tollgate.codec.Bytes;
import tollgate.crypto.SigningKey;
import tollgate.crypto.ValidatorKey;
import tollgate.schema.Json;
import tollgate.schema.JsonValue;
import tollgate.schema.TextFile;

/** A validator's one secret: the seed of its identity and vote keys. */
public final class ValidatorKeyFile {
  private static final String FORMAT = "tollgate-validator-key";
  private static final int VERSION = 1;

  private ValidatorKeyFile() {}

  /** Makes a key in a file that only its owner can read. It never replaces a file. */
  public static ValidatorKey create(Path file) throws IOException {
    SigningKey key = SigningKey.generate();
    Object json = Json.object("format", FORMAT, "version", VERSION, "seed", Bytes.wrap(key.seed()));
    TextFile.createPrivate(file, Json.toIndentedText(json));
    return new ValidatorKey(key);
  }

  /** Only warns of loose permissions: copying a folder can cause them, and need not stop a host. */
  public static ValidatorKey read(Path file) throws IOException {
    if (!Collections.disjoint(
        Files.getPosixFilePermissions(file), Set.of(GROUP_READ, OTHERS_READ))) {
      System.getLogger("tollgate.node")
          .log(Level.WARNING, "others can read " + file + ". Run chmod 600 on it.");
    }
    return JsonValue.read(
        file,
        json ->
            new ValidatorKey(
                new SigningKey(json.checkFormat(FORMAT, VERSION).get("seed").hex().array())));
  }
}
