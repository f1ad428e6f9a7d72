package tollgate.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.util.Arrays;
import tollgate.schema.JsonValue;

/** One run of the command in this JVM, and all that it said. */
public record Call(int exitCode, String out, String err) {
  public static Call of(Object... args) {
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    ByteArrayOutputStream err = new ByteArrayOutputStream();
    int exitCode =
        Main.run(
            new PrintStream(out, true, UTF_8),
            new PrintStream(err, true, UTF_8),
            Arrays.stream(args).map(Object::toString).toArray(String[]::new));
    return new Call(exitCode, out.toString(UTF_8), err.toString(UTF_8));
  }

  public JsonValue json() {
    return JsonValue.parse(out);
  }

  public String errorCode() {
    return json().get("error").get("code").text();
  }
}
