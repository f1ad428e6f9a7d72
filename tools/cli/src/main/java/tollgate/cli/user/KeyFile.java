package tollgate.cli.user;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import tollgate.cli.Failure;
import tollgate.codec.Bytes;
import tollgate.codec.TextForm;
import tollgate.crypto.SigningKey;
import tollgate.protocol.Purse;
import tollgate.schema.Json;
import tollgate.schema.JsonValue;
import tollgate.schema.TextFile;

/** A user's private key, in a file that only its owner may read. */
final class KeyFile {
  static final String FORMAT = "tollgate-key";

  private static final int VERSION = 1;

  private KeyFile() {}

  static SigningKey create(Path file) throws IOException {
    SigningKey key = SigningKey.generate();
    Object json =
        Json.object(
            "format",
            FORMAT,
            "version",
            VERSION,
            "payTo",
            TextForm.ADDRESS.format(Purse.of(key.publicKey()).address()),
            "publicKey",
            key.publicKey(),
            "seed",
            Bytes.wrap(key.seed()));
    TextFile.createPrivate(file, Json.toIndentedText(json));
    return key;
  }

  static SigningKey read(Path file) throws IOException {
    SigningKey key = JsonValue.read(file, KeyFile::fromJson);
    if (!PosixFilePermissions.toString(Files.getPosixFilePermissions(file)).endsWith("------")) {
      throw Failure.of("exposed-key", "others can read " + file + ". Run: chmod 600 " + file);
    }
    return key;
  }

  private static SigningKey fromJson(JsonValue json) {
    SigningKey key = new SigningKey(json.checkFormat(FORMAT, VERSION).get("seed").hex().array());
    if (!json.get("publicKey").publicKey().equals(key.publicKey())) {
      throw json.get("seed").complaint("does not belong to publicKey, so the file is damaged");
    }
    return key;
  }
}
