package tollgate.cli.language;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tollgate.codec.Hash;
import tollgate.compiler.Outline;
import tollgate.kernel.service.Type;

class TypedArgumentsTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          [(true, 1), (true, -5)]           | column 2 of item 2 is negative
          [(true, "5")]                     | column 2 of item 1 is no Nat
          [(true, 1, 2)]                    | item 1 has 3 columns
          [(true, 1), (true, 2), (true, 3)] | it has 3 items
          """)
  void theFirstBadPartIsNamed(String text, String why) {
    Type rows = Type.list(Type.tuple(Type.BOOL, Type.NAT), 2);

    assertThatThrownBy(
            () ->
                TypedArguments.parse(
                    "wages", rows, () -> Outline.Named.of(rows), text, _ -> Hash.ZERO))
        .hasMessageEndingWith(why);
  }
}
