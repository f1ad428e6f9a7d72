package tollgate.cli.start;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import tollgate.cli.Main;

/** Loads the classes of {@code prove}, which needs neither the network nor signatures. */
public final class ProofRehearsal {
  private static final String SAMPLE =
      """
      new sum, out(`rho:io:stdout`) in {
        contract sum(@items, @total, done) = {
          match items {
            [] => done!(total)
            [head ...rest] => sum!(rest, total + head, *done)
          }
        } |
        new result in {
          sum!([1, 2, 3], 0, *result) |
          for (@total <- result) {
            if (total > 0) { out!(("total", total, {"a": Set(1)}, "x" ++ "y")) }
          }
        }
      }
      """;

  private ProofRehearsal() {}

  /** Takes further programs to prove. */
  public static void main(String[] args) throws IOException {
    for (String example : args) {
      Main.run(System.out, System.err, "prove", example);
    }
    onSample("prove");
  }

  static void onSample(String command) throws IOException {
    Path program = Files.writeString(Files.createTempFile("tollgate", ".rho"), SAMPLE);
    try {
      Main.run(System.out, System.err, command, program.toString());
      Main.run(System.out, System.err, command, program.toString(), "--json");
    } finally {
      Files.delete(program);
    }
  }
}
