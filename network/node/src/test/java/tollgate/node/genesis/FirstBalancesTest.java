package tollgate.node.genesis;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.protocol.Amount;
import tollgate.protocol.DevelopmentPurses;
import tollgate.protocol.Genesis;
import tollgate.validator.GenesisSource;

class FirstBalancesTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 50_000})
  void aListOfAnyLengthIsStreamedInTheReleasedFormat(int count, @TempDir Path folder)
      throws IOException {
    List<Amount> balances =
        LongStream.range(0, count).mapToObj(i -> new Amount(new Hash(i, 1, 2, 3), i * i)).toList();
    Genesis genesis = Genesis.of(balances);

    var funding = FirstBalances.write(folder, genesis);

    assertThat(folder.resolve(FirstBalances.NAME))
        .hasBinaryContent(genesis.encode(new Encoder()).toArray());
    Genesis read = FirstBalances.read(folder.resolve("network.json"), funding);
    assertThat(List.copyOf(read.balances())).isEqualTo(balances);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void developmentPursesAreCountedWithTheListedOnes(int listed, @TempDir Path folder)
      throws IOException {
    DevelopmentPurses development = new DevelopmentPurses(1_000);
    var balances = List.of(new Amount(Hash.ZERO, 5)).subList(0, listed);
    var funding = FirstBalances.write(folder, new Genesis(balances, development));

    assertThat(FirstBalances.readLater(folder.resolve("network.json"), funding).purses())
        .isEqualTo(listed + 1_320);
  }

  @Test
  void aListThatIsReadLaterIsCheckedThen(@TempDir Path folder) throws IOException {
    Genesis genesis = Genesis.of(List.of(new Amount(Hash.ZERO, 5), new Amount(Hash.ZERO, 6)));
    var funding = FirstBalances.write(folder, genesis);

    GenesisSource source = FirstBalances.readLater(folder.resolve("network.json"), funding);

    assertThat(source.purses()).isEqualTo(2);
    assertThat(source.reader().get().hash()).isEqualTo(genesis.hash());
    Files.write(folder.resolve(FirstBalances.NAME), new byte[1], StandardOpenOption.APPEND);
    assertThatThrownBy(source.reader()::get).hasMessageContaining("is damaged");
  }
}
