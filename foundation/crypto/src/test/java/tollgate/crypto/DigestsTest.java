package tollgate.crypto;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tollgate.codec.Hash;

/** Vectors are used for any number of busy lanes, for most, only for all, and never. */
class DigestsTest {
  private final Random random = new Random(1);
  private final Digests digests = new Digests();

  @ParameterizedTest
  @ValueSource(doubles = {0.5, 10.5, 16, Double.POSITIVE_INFINITY})
  void agreeWithTheLibraryAtEveryLength(double lanesMin) {
    check(IntStream.range(0, 1400).toArray(), lanesMin);
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.5, 10.5, 16, Double.POSITIVE_INFINITY})
  void agreeWithTheLibraryOnBatchesOfAnySizeAndMixture(double lanesMin) {
    for (int count : new int[] {0, 1, 15, 16, 17, 255, 256, 257, 600}) {
      check(random.ints(count, 0, 200).toArray(), lanesMin);
      check(
          random.ints(count, 0, 300).map(it -> it < 3 ? 70_000 * it + 1300 : it).toArray(),
          lanesMin);
    }
  }

  @Test
  void aTrialChangesNoResult() {
    new Digests.Trial().run();
    assertThat(Digests.ofEach(20, (out, _) -> out.raw(new byte[] {'a', 'b', 'c'})))
        .containsOnly(
            Hash.fromHex("ba7816bf8f01cfea414140de5dae2223b00361a396177a9cb410ff61f20015ad"));
  }

  private void check(int[] lengths, double lanesMin) {
    List<byte[]> messages = Arrays.stream(lengths).mapToObj(byte[]::new).toList();
    messages.forEach(random::nextBytes);
    Hash[] hashes = new Hash[lengths.length];
    digests.hash(
        lengths.length,
        (out, i) -> out.raw(messages.get(i)),
        (hash, i) -> {
          assertThat(hashes[i]).isNull();
          hashes[i] = Hash.read(hash, 0);
        },
        lanesMin);
    assertThat(Arrays.asList(hashes)).isEqualTo(messages.stream().map(Hash::of).toList());
  }
}
