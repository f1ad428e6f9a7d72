package tollgate.kernel;

import static java.util.Collections.nCopies;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.List;
import java.util.Properties;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tollgate.codec.Bytes;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.MalformedException;
import tollgate.kernel.check.Checker;

class CodecTest {
  @Test
  void bytesHashesAndStepsAreThoseOfTheCommittedVectors() throws IOException {
    Properties vectors = new Properties();
    try (InputStream in = getClass().getResourceAsStream("/vectors.properties")) {
      vectors.load(in);
    }
    byte[] program = ProgramCodec.encode(Samples.program());
    assertThat(Bytes.wrap(encode(Samples.data()))).hasToString(vectors.getProperty("data"));
    assertThat(Bytes.wrap(program)).hasToString(vectors.getProperty("program"));
    assertThat(Checker.check(program).orThrow().hash()).hasToString(vectors.getProperty("hash"));
    assertThat(
            Arrays.stream(Op.values())
                .map(op -> op + ":" + Steps.primitiveMax(op))
                .collect(Collectors.joining(" ")))
        .isEqualTo(vectors.getProperty("primitives"));
    assertThat(
            Checker.check(Bytes.fromHex(vectors.getProperty("nonlinear")).array())
                .orThrow()
                .program())
        .extracting(
            it -> Notation.of(it.fuel(), it.header()),
            it -> Notation.of(it.header().publications().getFirst().type()))
        .containsExactly(
            "15 + 11*|turns((end - now()) by a)|", "(Nat, Nat) toll 3 + 9*|#1| + 5*|#1|*|#2|");
  }

  @Test
  void programsAndDataComeBackEqual() {
    assertThat(ProgramCodec.decode(ProgramCodec.encode(Samples.program())))
        .isEqualTo(Samples.program());
    assertThat(decode(encode(Samples.data()))).isEqualTo(Samples.data());
  }

  @Test
  void everyPrefixOfAProgramIsMalformed() {
    byte[] whole = ProgramCodec.encode(Samples.program());
    for (int length = 0; length < whole.length; length++) {
      byte[] prefix = Arrays.copyOf(whole, length);
      assertThatThrownBy(() -> ProgramCodec.decode(prefix)).isInstanceOf(MalformedException.class);
    }
  }

  @Test
  void anotherVersionIsNamed() {
    byte[] bytes = ProgramCodec.encode(Samples.program());
    bytes[0] = 5;
    assertThatThrownBy(() -> ProgramCodec.decode(bytes)).hasMessageContaining("version 5");
  }

  @Test
  void codeComparesWithoutPositions() {
    assertThat(ProgramCodec.code(new Proc.Retire(Position.of(1, 2))))
        .isEqualTo(ProgramCodec.code(new Proc.Retire(Position.of(3, 4))));
  }

  @Test
  void setsAndMapsHaveOneForm() {
    Data one = new Data.Int(1);
    Data two = new Data.Int(2);
    assertThat(new Data.SetOf(List.of(two, one, two)).items()).containsExactly(one, two);
    assertThat(
            new Data.MapOf(List.of(new Data.Entry(one, one), new Data.Entry(one, two))).entries())
        .containsExactly(new Data.Entry(one, two));
    for (String hex : List.of("080202040202", "080202020202", "0904020400020200")) {
      assertThatThrownBy(() -> decode(Bytes.fromHex(hex).array())).hasMessageContaining("order");
    }
  }

  /**
   * The decoder skips parts whose bytes are the same, and must still agree with the plain order.
   */
  @Test
  void aSetOfTwoDecodesExactlyWhenTheyAscend() {
    Random random = new Random(1);
    for (int i = 0; i < 20_000; i++) {
      Data first = small(random, 3);
      Data second = small(random, 3);
      byte[] bytes = encode(new Data.ListOf(List.of(first, second)));
      bytes[0] = (byte) DataCodec.Kind.SET.ordinal();
      boolean decodes = catchThrowable(() -> decode(bytes)) == null;
      assertThat(decodes).as("%s, %s", first, second).isEqualTo(first.compareTo(second) < 0);
    }
  }

  /** The decoder works a blob's weight out from its encoding, whose length prefix varies. */
  @ParameterizedTest
  @ValueSource(ints = {0, 127, 128, 16383, 16384})
  void aValueMayWeighExactlyTheLimit(int firstBytes) {
    int restBytes = Limits.VALUE_BYTES_MAX - 3 * Limits.NODE_BYTES - firstBytes;
    Data full = new Data.ListOf(List.of(blob(firstBytes), blob(restBytes)));
    Data over = new Data.ListOf(List.of(blob(firstBytes), blob(restBytes + 1)));
    assertThat(full.weightBytes()).isEqualTo(Limits.VALUE_BYTES_MAX);
    assertThat(decode(encode(full))).isEqualTo(full);
    assertThatThrownBy(() -> decode(encode(over))).hasMessageContaining("weighs");
  }

  @Test
  void aValueMayBeExactlyAsDeepAsTheLimit() {
    Data deepest = Data.NIL;
    for (int depth = 1; depth < Limits.VALUE_DEPTH_MAX; depth++) {
      deepest = new Data.ListOf(List.of(deepest));
    }
    byte[] over = encode(new Data.ListOf(List.of(deepest)));
    assertThat(decode(encode(deepest))).isEqualTo(deepest);
    assertThatThrownBy(() -> decode(over)).hasMessageContaining("nested");
  }

  @Test
  void noCollectionWithinTheWeightHasMoreItemsThanProofsReserveFor() {
    assertThat(new Data.ListOf(nCopies(Limits.ITEMS_MAX + 1, Data.NIL)).weightBytes())
        .isGreaterThan(Limits.VALUE_BYTES_MAX);
  }

  private static Data small(Random random, int depth) {
    if (depth == 0) {
      return new Data.Int(random.nextInt(2));
    }
    List<Data> items =
        Stream.generate(() -> small(random, depth - 1)).limit(random.nextInt(3)).toList();
    return switch (random.nextInt(5)) {
      case 0 -> new Data.SetOf(items);
      case 1 ->
          new Data.MapOf(items.stream().map(key -> new Data.Entry(key, small(random, 0))).toList());
      default -> new Data.ListOf(items);
    };
  }

  private static Data blob(int length) {
    return new Data.Blob(Bytes.wrap(new byte[length]));
  }

  private static byte[] encode(Data data) {
    Encoder out = new Encoder();
    data.write(out);
    return out.toArray();
  }

  private static Data decode(byte[] bytes) {
    return Decoder.whole(bytes, Data::read);
  }
}
