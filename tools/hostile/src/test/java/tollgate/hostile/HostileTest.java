package tollgate.hostile;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.io.IOException;
import java.io.Reader;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Properties;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import tollgate.codec.Hash;
import tollgate.kernel.Limits;
import tollgate.kernel.ProgramCodec;
import tollgate.kernel.check.Checker;
import tollgate.kernel.check.Refusal;
import tollgate.kernel.check.Refusal.Cause;
import tollgate.kernel.check.VerifiedProgram;

class HostileTest {
  private static final int FUZZ_ROUNDS = Integer.getInteger("tollgate.fuzzRounds", 200_000);
  private static final int SMALL_STACK_BYTES = 160 * 1024;

  /** Their walks recurse, and need 304 KiB while the first compiler's large frames are in use. */
  private static final int SERVICE_STACK_BYTES = 384 * 1024;

  private static final int ALLOCATED_PER_BYTE_MAX = 160;

  @ParameterizedTest
  @MethodSource("tollgate.hostile.Hostile#all")
  void aFamilyFillsItsSizeAndGetsItsVerdict(Hostile family) {
    for (int size : new int[] {Family.BYTES_MIN, 8192, Limits.PROGRAM_BYTES_MAX}) {
      byte[] program = family.program(size, 1);
      assertThat(program.length).isBetween(size * 9 / 10, size);
      assertThat(Checker.check(program) instanceof VerifiedProgram).isEqualTo(family.isValid());
      if (family instanceof Family plain && plain.isValid()) {
        assertThat(Checker.check(plain.depositingProgram(size, 1)).orThrow().bytes())
            .hasSizeLessThanOrEqualTo(size);
      }
      assertThat(Hash.of(Family.reseed(program, 2))).isNotEqualTo(Hash.of(program));
    }
  }

  @ParameterizedTest
  @MethodSource("tollgate.hostile.Hostile#all")
  void checkingNeedsLittleStackAndMemoryInProportion(Hostile family) throws Exception {
    byte[] program = family.program(Limits.PROGRAM_BYTES_MAX, 1);
    Checker.check(program);
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    FutureTask<Long> allocatedBytes =
        new FutureTask<>(
            () -> {
              Checker.check(program);
              return threads.getCurrentThreadAllocatedBytes();
            });
    int stackBytes = family instanceof ServiceFamily ? SERVICE_STACK_BYTES : SMALL_STACK_BYTES;
    Thread.ofPlatform().stackSize(stackBytes).start(allocatedBytes);
    assertThat(allocatedBytes.get() / program.length).isLessThan(ALLOCATED_PER_BYTE_MAX);
  }

  /**
   * A frame's size depends on how its method was compiled, so each case has a JVM of its own. Each
   * limit is within 32 KiB of the need.
   */
  @ParameterizedTest
  @CsvSource({
    "160, -XX:-TieredCompilation -Xbatch",
    "208, -Xint",
    "320, -XX:TieredStopAtLevel=3 -Xbatch -XX:CompileThresholdScaling=0.1"
  })
  void checkingAServiceNeedsLittleStackUnderEachCompiler(String stackKib, String options)
      throws Exception {
    String java = ProcessHandle.current().info().command().orElseThrow();
    ProcessBuilder command = new ProcessBuilder(java, getClass().getName(), stackKib);
    command.environment().put("CLASSPATH", System.getProperty("java.class.path"));
    command.environment().put("JDK_JAVA_OPTIONS", options);
    Process jvm = command.redirectErrorStream(true).start();
    String output = new String(jvm.getInputStream().readAllBytes(), UTF_8);
    assertThat(jvm.waitFor()).as(output).isZero();
  }

  public static void main(String[] args) throws Exception {
    for (ServiceFamily family : ServiceFamily.values()) {
      byte[] program = family.program(Limits.PROGRAM_BYTES_MAX, 1);
      Checker.check(program);
      FutureTask<?> check = new FutureTask<>(() -> Checker.check(program));
      Thread.ofPlatform().stackSize(Long.parseLong(args[0]) << 10).start(check);
      check.get();
    }
  }

  /** Mutants that are accepted breed, so the search gets past the decoder and into the rules. */
  @Test
  void anyBytesGetAVerdictAndAnAcceptedProgramHasOneEncoding() throws IOException {
    List<byte[]> pool = new ArrayList<>();
    for (Family family : Family.values()) {
      pool.add(family.program(Family.BYTES_MIN, 0));
      pool.add(
          sample(
              "calculus/kernel/src/test/resources/vectors.properties",
              pool.size() % 4 == 1 ? "program" : "nonlinear"));
    }
    assertThat(causesAmongMutants(pool))
        .contains(Cause.MALFORMED, Cause.SCOPE, Cause.LINEARITY, Cause.SHAPE, Cause.UNDERFUNDED);
  }

  @Test
  void soDoTheMutantsOfServices() throws IOException {
    List<byte[]> pool = new ArrayList<>();
    for (ServiceFamily family : ServiceFamily.values()) {
      pool.add(family.program(Family.BYTES_MIN, 0));
      pool.add(sample("vectors/services.txt", pool.size() % 8 == 1 ? "block" : "service"));
    }
    assertThat(causesAmongMutants(pool))
        .contains(Cause.SCOPE, Cause.LINEARITY, Cause.TYPE, Cause.EFFECT, Cause.UNDERFUNDED);
  }

  private static Set<Cause> causesAmongMutants(List<byte[]> pool) {
    Random random = new Random(1);
    Set<Cause> causes = EnumSet.noneOf(Cause.class);
    for (int round = 0; round < FUZZ_ROUNDS; round++) {
      int parent = random.nextInt(pool.size());
      byte[] mutant = mutate(pool.get(parent), pool.get(random.nextInt(pool.size())), random);
      switch (Checker.check(mutant)) {
        case Refusal refusal -> causes.add(refusal.cause());
        case VerifiedProgram accepted -> {
          assertThat(Arrays.equals(ProgramCodec.encode(accepted.program()), mutant))
              .as("round %d", round)
              .isTrue();
          pool.set(parent, mutant);
        }
      }
    }
    return causes;
  }

  /** One of the kernel's pinned programs, which between them use every tag of the encoding. */
  private static byte[] sample(String file, String name) throws IOException {
    Properties vectors = new Properties();
    try (Reader in = Files.newBufferedReader(Path.of(System.getProperty("tollgate.root"), file))) {
      vectors.load(in);
    }
    return HexFormat.of().parseHex(vectors.getProperty(name));
  }

  private static byte[] mutate(byte[] parent, byte[] other, Random random) {
    byte[] bytes = parent.clone();
    int at = random.nextInt(bytes.length);
    switch (random.nextInt(4)) {
      case 0 -> bytes[at] = (byte) random.nextInt(256);
      case 1 -> bytes[at] = (byte) random.nextInt(32);
      case 2 -> bytes[at] = (byte) (bytes[at] + (random.nextBoolean() ? 1 : -1));
      default -> {
        int from = random.nextInt(other.length);
        int length = Math.min(random.nextInt(12), other.length - from);
        int cut = Math.min(random.nextInt(12), parent.length - at);
        bytes = Arrays.copyOf(parent, parent.length - cut + length);
        System.arraycopy(other, from, bytes, at, length);
        System.arraycopy(parent, at + cut, bytes, at + length, parent.length - at - cut);
      }
    }
    return bytes;
  }
}
