package tollgate.cli.user;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tollgate.cli.Failure;
import tollgate.codec.Bytes;
import tollgate.codec.TextForm;
import tollgate.crypto.OutsideKey;
import tollgate.crypto.P256Key;
import tollgate.crypto.PublicKey;
import tollgate.crypto.SigningKey;
import tollgate.crypto.UserKey;
import tollgate.protocol.Purse;
import tollgate.schema.Json;
import tollgate.schema.JsonValue;
import tollgate.schema.TextFile;

/** A user's private key, or the program that keeps it, in a file that only its owner may read. */
final class KeyFile {
  static final String FORMAT = "tollgate-key";

  private static final int VERSION = 1;
  private static final String P256 = "p256";
  private static final String PROGRAM = "program";

  enum Kind {
    ED25519,
    P256
  }

  private KeyFile() {}

  static UserKey create(Path file, Kind kind) throws IOException {
    if (kind == Kind.P256) {
      P256Key key = P256Key.generate();
      return write(file, key, Json.object("kind", P256, "secret", Bytes.wrap(key.secret())));
    }
    SigningKey key = SigningKey.generate();
    return write(file, key, Json.object("seed", Bytes.wrap(key.seed())));
  }

  static UserKey create(Path file, SignerProgram signer) throws IOException {
    return write(
        file,
        signer,
        Json.object(
            "kind", PROGRAM, "program", signer.program().toString(), "x509", signer.key().x509()));
  }

  private static UserKey write(Path file, UserKey key, Map<String, @Nullable Object> rest)
      throws IOException {
    Map<String, @Nullable Object> json =
        Json.object(
            "format",
            FORMAT,
            "version",
            VERSION,
            "payTo",
            TextForm.ADDRESS.format(Purse.of(key.publicKey()).address()),
            "publicKey",
            key.publicKey());
    json.putAll(rest);
    TextFile.createPrivate(file, Json.toIndentedText(json));
    return key;
  }

  static UserKey read(Path file) throws IOException {
    UserKey key = JsonValue.read(file, KeyFile::fromJson);
    if (!PosixFilePermissions.toString(Files.getPosixFilePermissions(file)).endsWith("------")) {
      throw Failure.of("exposed-key", "others can read " + file + ". Run: chmod 600 " + file);
    }
    return key;
  }

  private static UserKey fromJson(JsonValue json) {
    String kind = json.checkFormat(FORMAT, VERSION).find("kind").map(JsonValue::text).orElse("");
    JsonValue source =
        json.get(
            switch (kind) {
              case "" -> "seed";
              case P256 -> "secret";
              case PROGRAM -> "x509";
              default -> throw json.get("kind").complaint("is unknown");
            });
    PublicKey named = json.get("publicKey").publicKey();
    UserKey key =
        switch (kind) {
          case P256 -> new P256Key(source.hex().array());
          case PROGRAM ->
              new SignerProgram(
                  Path.of(json.get("program").text()), new OutsideKey(source.hex()), named);
          default -> new SigningKey(source.hex().array());
        };
    if (!(key instanceof SignerProgram it ? it.key().is(named) : named.equals(key.publicKey()))) {
      throw source.complaint("does not belong to publicKey, so the file is damaged");
    }
    return key;
  }
}
