package tollgate.bench.check;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.stream.LongStream;
import tollgate.codec.Invariant;
import tollgate.hostile.Family;
import tollgate.hostile.Hostile;
import tollgate.kernel.Limits;
import tollgate.kernel.check.Checker;
import tollgate.kernel.check.VerifiedProgram;

/**
 * Times decoding, checking and hashing each hostile family on one thread. The families take turns,
 * so the compiler sees them all, as it would in a flood. A round takes each program once, so the
 * processor cannot learn a small one by heart. A family's figure is its median round.
 */
public final class CheckBench {
  private static final int WARM_UP_ROUNDS = 12;
  private static final int ROUNDS = 15;
  private static final int ROUND_BYTES = 256 * 1024;

  public record Row(String family, boolean valid, int bytes, double nsPerByte) {}

  public record Report(int bytes, double worstNsPerByte, List<Row> families) {}

  private CheckBench() {}

  /** Runs on programs of up to a size, from {@link Family#BYTES_MIN} to the limit on programs. */
  public static Report run(int bytes) {
    if (bytes < Family.BYTES_MIN || bytes > Limits.PROGRAM_BYTES_MAX) {
      throw new IllegalArgumentException(
          "the size must be from "
              + Family.BYTES_MIN
              + " to "
              + Limits.PROGRAM_BYTES_MAX
              + " bytes");
    }
    Hostile[] families = Hostile.all().toArray(Hostile[]::new);
    List<List<byte[]>> programs = Arrays.stream(families).map(each -> round(each, bytes)).toList();
    double[][] nsPerByte = new double[families.length][ROUNDS];
    for (int round = -WARM_UP_ROUNDS; round < ROUNDS; round++) {
      for (int i = 0; i < families.length; i++) {
        nsPerByte[i][Math.max(round, 0)] = time(families[i], programs.get(i));
      }
    }
    List<Row> rows = new ArrayList<>();
    for (int i = 0; i < families.length; i++) {
      Arrays.sort(nsPerByte[i]);
      String name = families[i].name().toLowerCase(Locale.ROOT);
      double median = Math.round(10 * nsPerByte[i][ROUNDS / 2]) / 10.0;
      rows.add(new Row(name, families[i].isValid(), programs.get(i).getFirst().length, median));
    }
    return new Report(bytes, rows.stream().mapToDouble(Row::nsPerByte).max().orElseThrow(), rows);
  }

  private static List<byte[]> round(Hostile family, int bytes) {
    return LongStream.range(0, ROUND_BYTES / bytes)
        .parallel()
        .mapToObj(seed -> family.program(bytes, seed))
        .toList();
  }

  private static double time(Hostile family, List<byte[]> programs) {
    long bytes = 0;
    long startNs = System.nanoTime();
    for (byte[] program : programs) {
      boolean accepted = Checker.check(program) instanceof VerifiedProgram;
      Invariant.check(accepted == family.isValid(), "a hostile family gets its verdict");
      bytes += program.length;
    }
    return (double) (System.nanoTime() - startNs) / bytes;
  }
}
