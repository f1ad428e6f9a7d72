package tollgate.launch;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ShareTest {
  private static final long GIB = 1L << 30;

  @Test
  void validatorsDivideTheMachine() {
    assertThat(new Share(8, 24 * GIB).among(4, Cores.NONE)).isEqualTo(new Share(2, 6 * GIB));
    assertThat(new Share(2, 8 * GIB).among(16, Cores.NONE)).isEqualTo(new Share(1, GIB));
  }

  @Test
  void aCoreComesWithAtMostFourGibibytes() {
    Share machine = new Share(32, 512 * GIB);
    assertThat(machine.among(16, Cores.NONE)).isEqualTo(new Share(2, 8 * GIB));
    assertThat(machine.among(4, Cores.parse("5"))).isEqualTo(new Share(1, 4 * GIB));
  }

  @ParameterizedTest
  @CsvSource({"1, 100", "3, 100", "4, 325"})
  void onlyAValidatorWithCoresToSpareInlinesFully(int cores, int bytes) throws Exception {
    assertThat(new Share(cores, GIB).jvmOptions(/* hasTls= */ false))
        .filteredOn(option -> option.startsWith("-XX:FreqInlineSize="))
        .last()
        .isEqualTo("-XX:FreqInlineSize=" + bytes);
  }

  @ParameterizedTest
  @CsvSource({"1g, 1, 768", "4g, 2, 3072", "512g, 6, 16384"})
  void theJvmSizesItselfByItsShare(String memory, int cores, long heapMiB) throws Exception {
    Process java =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "@src/main/resources/tollgate/launch/validator.options",
                "-XX:MaxRAM=" + memory,
                "-XX:ActiveProcessorCount=" + cores,
                "-XX:+PrintFlagsFinal",
                "--version")
            .start();
    assertThat(java.inputReader().lines().collect(Collectors.joining()).replaceAll(" +", " "))
        .contains(
            " MaxHeapSize = " + (heapMiB << 20) + " ",
            " InitialHeapSize = " + (256 << 20) + " ",
            " ParallelGCThreads = " + cores + " ",
            " UseCompressedOops = true ");
  }
}
