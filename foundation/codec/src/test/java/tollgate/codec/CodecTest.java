package tollgate.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class CodecTest {
  @ParameterizedTest
  @ValueSource(longs = {0, 1, -1, 127, 128, Long.MAX_VALUE, Long.MIN_VALUE})
  void numbersComeBackAsTheyWent(long value) {
    Decoder in = new Decoder(new Encoder(0).signed(value).fixed64(value).toArray());
    assertThat(List.of(in.signed(), in.fixed64())).containsOnly(value);
    in.finish();
  }

  @Test
  void aWriterMayEncodeAndHashInTheMiddleOfItsOwnWriting() {
    byte[] nested =
        Encoder.bytesOf(
            out ->
                out.u8(1)
                    .hash(Encoder.hashOf(in -> in.u8(2)))
                    .raw(Encoder.bytesOf(in -> in.u8(3))));
    assertThat(nested).isEqualTo(new Encoder().u8(1).hash(Hash.of(new byte[] {2})).u8(3).toArray());
  }

  @Test
  void nothingIsLeftOfAWriterThatFailedOrWroteMuch() {
    byte[] first = Encoder.bytesOf(out -> out.u8(1));
    assertThatThrownBy(() -> Encoder.bytesOf(out -> out.u8(2).nat(-1)))
        .isInstanceOf(IllegalArgumentException.class);
    assertThat(Encoder.bytesOf(out -> out.u8(3))).containsExactly(3);
    assertThat(Encoder.bytesOf(out -> out.raw(new byte[2 << 20]))).hasSize(2 << 20);
    assertThat(Encoder.bytesOf(out -> out.u8(4))).containsExactly(4);
    assertThat(first).containsExactly(1);
  }

  @Test
  void theEncodingIsPinned() {
    Encoder out =
        new Encoder().nat(300).signed(-2).text("é").list(List.of(true), (b, to) -> to.bool(b));
    assertThat(Bytes.wrap(out.toArray())).hasToString("ac020302c3a90101");
    assertThat(Hash.ofText("abc"))
        .hasToString("ba7816bf8f01cfea414140de5dae2223b00361a396177a9cb410ff61f20015ad");
  }

  @ParameterizedTest
  @CsvSource({
    "8000, shortest form",
    "ffffffffffffffffff01, too large",
    "ffffffffffffffffff7f, too large",
    "80, end early",
    "0561, end early",
    "09616161616161616161, over the limit",
    "01ff, not UTF-8",
    "016100, follow the end"
  })
  void malformedTextIsRefusedWithItsCause(String hex, String cause) {
    assertThatThrownBy(() -> Decoder.whole(Bytes.fromHex(hex).array(), in -> in.text(8)))
        .isInstanceOf(MalformedException.class)
        .hasMessageContaining(cause);
  }
}
