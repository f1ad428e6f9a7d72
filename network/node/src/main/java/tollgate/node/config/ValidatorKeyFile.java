package tollgate.node.config;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;
import tollgate.codec.Bytes;
import tollgate.crypto.SigningKey;
import tollgate.crypto.ValidatorKey;
import tollgate.schema.Json;
import tollgate.schema.JsonValue;

/** A validator's one secret: the seed of its identity and vote keys. */
public final class ValidatorKeyFile {
  private static final String FORMAT = "tollgate-validator-key";
  private static final int VERSION = 1;

  private ValidatorKeyFile() {}

  /** Makes a key in a file that only its owner can read. It never replaces a file. */
  public static ValidatorKey create(Path file) throws IOException {
    SigningKey key = SigningKey.generate();
    Object json = Json.object("format", FORMAT, "version", VERSION, "seed", Bytes.wrap(key.seed()));
    try (FileChannel out =
        FileChannel.open(
            file,
            Set.of(CREATE_NEW, WRITE),
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")))) {
      ByteBuffer bytes = ByteBuffer.wrap(Json.toIndentedText(json).getBytes(UTF_8));
      while (bytes.hasRemaining()) {
        out.write(bytes);
      }
      out.force(/* metaData= */ true);
    }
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
