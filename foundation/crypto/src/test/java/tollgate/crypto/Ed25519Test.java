package tollgate.crypto;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tollgate.codec.Bytes;

final class Ed25519Test {
  @Test
  void signsAsTheFirstVectorOfRfc8032() {
    SigningKey key =
        new SigningKey(
            Bytes.fromHex("9d61b19deffd5a60ba844af492ec2cc44449c5697b326919703bac031cae7f60")
                .array());
    assertThat(key.publicKey())
        .hasToString("d75a980182b10ab7d54bfed3c964073a0ee172f3daa62325af021a68f707511a");
    assertThat(Bytes.wrap(key.sign(new byte[0])).toString()).startsWith("e5564300c360ac729086e2cc");
  }

  static Stream<String> vectors() throws IOException {
    Path file = Path.of(System.getProperty("tollgate.root"), "vectors", "ed25519.txt");
    return Files.readAllLines(file).stream().filter(line -> !line.startsWith("#"));
  }

  @ParameterizedTest
  @MethodSource("vectors")
  void oneRuleDecidesWhatIsValid(String line) {
    String[] fields = line.split(" ", 5);
    boolean isValid =
        new PublicKey(Bytes.fromHex(fields[1]))
            .verifies(Bytes.fromHex(fields[2]).array(), Bytes.fromHex(fields[3]).array());
    assertThat(isValid).as(fields[4]).isEqualTo(fields[0].equals("valid"));
  }
}
