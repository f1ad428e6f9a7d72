package tollgate.node.config;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tollgate.kernel.Tariff;
import tollgate.schema.FirstRules;
import tollgate.state.Rulebook;
import tollgate.state.Rules;

class RulebooksTest {
  @ParameterizedTest
  @ValueSource(ints = {3, 4, 5})
  void aNetworkHasAllRulesFromItsFirstToThoseOfANewOne(int first) {
    Rulebook book = Rulebooks.of(new FirstRules(first, Optional.of(0L)), Tariff.DEVELOPMENT, 0);

    assertThat(book.versions().stream().map(Rules::version))
        .isEqualTo(IntStream.rangeClosed(first, FirstRules.CURRENT.version()).boxed().toList())
        .endsWith(Rulebook.CURRENT.newestVersion());
  }
}
