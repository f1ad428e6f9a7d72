package tollgate.node.config;

import java.io.IOException;
import java.nio.file.Path;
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

  public static ValidatorKey read(Path file) throws IOException {
    return JsonValue.read(
        file,
        json ->
            new ValidatorKey(
                new SigningKey(json.checkFormat(FORMAT, VERSION).get("seed").hex().array())));
  }
}
