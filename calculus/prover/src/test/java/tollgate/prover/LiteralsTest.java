package tollgate.prover;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tollgate.codec.Hash;
import tollgate.codec.MalformedException;
import tollgate.codec.TextForm;
import tollgate.kernel.Data;
import tollgate.kernel.Limits;
import tollgate.kernel.Notation;

class LiteralsTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
          2028-03-01            | nothing is worked out
          01/03/2028            | starts with 0
          555-1234              | nothing is worked out
          10/4                  | nothing is worked out
          10 // 4               | nothing is worked out
          [1 -2]                | nothing is worked out
          "a" ++ "b"            | nothing is worked out
          "abc".length()        | nothing is worked out
          --5                   | nothing is worked out
          (500)                 | only with a comma
          {500}                 | expected `:`
          007                   | starts with 0
          1,000                 | no thousands marks
          12.50                 | is whole
          1e6                   | is not a literal
          [2,050, 1,000]        | thousands or decimal mark
          [2,500]               | thousands or decimal mark
          ("a", -5,250)         | thousands or decimal mark
          [12,50, 7,25]         | thousands or decimal mark
          [1 000]               | expected `]`
          {"a": 5, "a": 7}      | "a" is twice in this map
          [Set(1, 2, 1)]        | 1 is twice in this set
          "0x12".hexToBytes()   | pairs of hexadecimal digits
          "abc".hexToBytes()    | pairs of hexadecimal digits
          9223372036854775808   | does not fit
          "open                 | never closed
          """)
  void whatCouldMeanTwoThingsIsRefusedWithItsCause(String typed, String cause) {
    assertThatThrownBy(() -> Literals.parse(typed))
        .isInstanceOf(MalformedException.class)
        .hasMessageContaining(cause);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
          [2, 50, 1000]                | [2, 50, 1000]
          [(1,70), (2,45)]             | [(1, 70), (2, 45)]
          [1,2,3,]                     | [1, 2, 3]
          -9223372036854775808         | -9223372036854775808
          {"b":Nil,"a":[true]} // rows | {"a": [true], "b": Nil}
          [/* first */ "1,000 // x"]   | ["1,000 // x"]
          "é".toUtf8Bytes()            | "c3a9".hexToBytes()
          """)
  void aLiteralIsReadAsItWasTyped(String typed, String read) {
    assertThat(Notation.of(Literals.parse(typed))).isEqualTo(read);
  }

  @Test
  void anAddressIsReadOnlyWhereItStandsAlone() {
    String address = TextForm.ADDRESS.format(Hash.ofText("payee"));
    assertThat(Literals.parse("`to:" + address + "`")).isEqualTo(new Data.Uri("to:" + address));
    assertThat(Literals.parse(address))
        .isInstanceOf(Data.Blob.class)
        .isEqualTo(Literals.parse('"' + address + '"'));
  }

  @Test
  void depthAndWeightEndAtTheLedgersLimits() {
    int depth = Limits.VALUE_DEPTH_MAX;
    assertThat(Literals.parse("[".repeat(depth) + "]".repeat(depth))).isNotNull();
    assertThatThrownBy(() -> Literals.parse("[".repeat(100_000))).hasMessageContaining("nested");
    assertThatThrownBy(() -> Literals.parse("[" + "1, ".repeat(200_000) + "]"))
        .hasMessageContaining("it weighs");
    assertThatThrownBy(() -> Literals.parse('"' + "\\a ".repeat(200_000) + '"'))
        .hasMessageContaining("it weighs");
  }
}
