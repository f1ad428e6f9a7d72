package tollgate.cli.network;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import tollgate.cli.Main;
import tollgate.cli.user.UserRehearsal;

/** What the launcher runs after a build, while the JVM records the classes for its start cache. */
public final class Rehearsal {
  private static final String PROGRAM =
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

  private Rehearsal() {}

  /** Takes further programs to prove. */
  public static void main(String[] args) throws IOException {
    Path program = Files.writeString(Files.createTempFile("tollgate", ".rho"), PROGRAM);
    try {
      Main.run(System.out, System.err, "--help");
      UserRehearsal.run();
      for (String example : args) {
        Main.run(System.out, System.err, "prove", example);
      }
      for (String command : List.of("prove", "run")) {
        Main.run(System.out, System.err, command, program.toString());
        Main.run(System.out, System.err, command, program.toString(), "--json");
      }
    } finally {
      Files.delete(program);
    }
  }
}
