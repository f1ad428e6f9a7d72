package tollgate.schema;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tollgate.codec.Bytes;
import tollgate.codec.MalformedException;

class JsonTest {
  private record Sample(ErrorCode code, Bytes bytes, Optional<String> absent, List<?> numbers) {}

  @Test
  void halfACharacterIsNotTakenForAnother() {
    for (String half : List.of("\"ann\\ud83d\"", "[{\"uri\": \"\\ude00a\"}]")) {
      assertThatThrownBy(() -> DataJson.parse(JsonValue.parse(half))).hasMessageContaining("half");
    }
    assertThatThrownBy(() -> JsonValue.parse(new byte[] {'"', 'a', (byte) 0xf0, (byte) 0x9f, '"'}))
        .hasMessageContaining("UTF-8");
    assertThat(JsonValue.parse("\"\\ud83d\\ude00\"").text()).isEqualTo("😀");
  }

  @Test
  void writesRecordsByTheirComponents() {
    Sample sample =
        new Sample(
            ErrorCode.NOT_READY,
            Bytes.ofText("a"),
            Optional.empty(),
            List.of(7L, 0.5, Double.POSITIVE_INFINITY));
    assertThat(Json.toText(sample))
        .isEqualTo(
            """
            {"code":"not-ready","bytes":"61","numbers":[7,0.5,"Infinity"]}\
            """);
  }

  @Test
  void anyTextSurvives() {
    String text = "\"貨物\" \\ \n\0 \uD83D\uDE9A </script>";
    assertThat(JsonValue.parse(Json.toBytes(text)).text()).isEqualTo(text);
    assertThat(Json.toText(text)).doesNotContain("\n");
  }

  @Test
  void aComplaintNamesTheField() {
    JsonValue json = JsonValue.parse("{\"rows\": [{\"n\": 1}, {\"n\": \"two\"}]}");
    assertThatThrownBy(() -> json.get("rows").list(row -> row.get("n").nat()))
        .hasMessage("rows[1].n must be a whole number");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"", "{", "[1,", "{} {}", "{\"a\":1,\"a\":2}", "9223372036854775808", "nul", "]"})
  void refusesWhatIsNotOneValue(String text) {
    assertThatThrownBy(() -> JsonValue.parse(text)).isInstanceOf(MalformedException.class);
  }

  @ParameterizedTest
  @ValueSource(strings = {"{", "[1}", "NaN", "// note"})
  void aComplaintDoesNotNameTheParsersSettings(String text) {
    assertThatThrownBy(() -> JsonValue.parse(text))
        .hasMessageStartingWith("bad JSON at line 1")
        .hasMessageNotContaining("Feature");
  }

  @Test
  void nestingHasACeiling() {
    String deepest = "[".repeat(Json.DEPTH_MAX) + "]".repeat(Json.DEPTH_MAX);
    assertThat(JsonValue.parse(deepest)).hasToString(deepest);
    assertThatThrownBy(() -> JsonValue.parse("[" + deepest + "]"))
        .isInstanceOf(MalformedException.class);
  }

  @Test
  void fieldsWithNumbersThatJavaScriptWouldRoundAreRepeatedInDigits() {
    long safe = (1L << 53) - 1;
    assertThat(Json.toText(Json.object("a", safe, "b", -safe))).doesNotContain("exact");
    assertThat(
            Json.toText(
                Json.object("a", 1, "b", List.of(2, Map.of("c", safe + 1)), "d", Long.MIN_VALUE)))
        .isEqualTo(
            """
            {"a":1,"b":[2,{"c":9007199254740992}],"d":-9223372036854775808,\
            "exact":{"b":[2,{"c":"9007199254740992"}],"d":"-9223372036854775808"}}""");
  }

  @Test
  void aComplaintDoesNotQuoteASecret() {
    for (String seed : List.of("abcdef01".repeat(8), "12345678".repeat(8))) {
      assertThatThrownBy(() -> JsonValue.parse("{\"seed\": " + seed + "}"))
          .hasMessageContaining("line 1")
          .hasMessageNotContaining(seed.substring(0, 8));
    }
  }
}
