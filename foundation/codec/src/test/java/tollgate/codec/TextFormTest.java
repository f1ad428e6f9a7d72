package tollgate.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class TextFormTest {
  private static final Hash VALUE = Hash.ofText("a purse");

  static List<String> vectors() throws IOException {
    Path file = Path.of(System.getProperty("tollgate.root"), "vectors", "addresses.txt");
    return Files.readAllLines(file).stream().filter(line -> !line.startsWith("#")).toList();
  }

  @ParameterizedTest
  @MethodSource("vectors")
  void agreesWithTheVectors(String line) {
    String[] fields = line.split(" ", 3);
    switch (fields[0]) {
      case "valid" -> assertThat(Bech32m.parse(fields[1])).isPresent();
      case "invalid" -> assertThat(Bech32m.parse(fields[1])).isEmpty();
      case "refused" ->
          assertThatThrownBy(() -> TextForm.ADDRESS.parse(fields[1]))
              .hasMessageContaining(fields[2]);
      default -> {
        Hash value = Hash.fromHex(fields[1]);
        for (TextForm form : TextForm.values()) {
          String text = form.format(value);
          assertThat(fields[2].split(" ", -1)).contains(text);
          assertThat(form.parse(text)).isEqualTo(value);
          assertThat(form.parse(text.toUpperCase(Locale.ROOT))).isEqualTo(value);
        }
      }
    }
  }

  @Test
  void everyWrongMissingOrExtraCharacterIsNoticed() {
    String text = TextForm.ADDRESS.format(VALUE);
    for (int at = 0; at < text.length(); at++) {
      String before = text.substring(0, at);
      String after = text.substring(at + 1);
      assertThat(TextForm.ADDRESS.find(before + after)).isEmpty();
      for (char c = ' '; c < 0x100; c++) {
        assertThat(TextForm.ADDRESS.find(before + c + after).isPresent())
            .isEqualTo(c == text.charAt(at));
        assertThat(TextForm.ADDRESS.find(before + c + text.substring(at))).isEmpty();
      }
    }
  }
}
