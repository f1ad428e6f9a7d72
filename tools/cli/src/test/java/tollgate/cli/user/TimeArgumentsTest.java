package tollgate.cli.user;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tollgate.cli.Call;
import tollgate.launch.Devnet;

/** A time that has passed, or is in another unit, is not signed. No validator runs. */
class TimeArgumentsTest {
  private static final long DAY_MS = 86_400_000;

  @TempDir Path folder;

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "for (<- a) { Nil } until t else { Nil }; seconds; true",
        "for (<- a) { Nil } until t else { Nil }; yesterday; true",
        "for (<- a) { Nil } until t else { Nil }; tomorrow; false",
        "a!() at t; microseconds; true",
        "a!() at t; nanoseconds; true",
        "a!() at t; 3600000; true",
        "a!() at t; 0; false",
        "a!() at t; 9000000000000000000; false",
        "b!(t) | for (@due <- b) { a!() at due }; seconds; true",
        "a!() at t + grace + 5; seconds; true",
        "a!() at t + grace; yesterday; false",
        "a!() at now() + t; 3600000; false",
        "a!() at t * 1000; seconds; false",
        "a!(now() < t); seconds; true",
        "a!(now() < t); yesterday; false",
        "a!(t); seconds; false",
        "service \"s\" ends by t to p {}; seconds; true",
        "service \"s\" ends by t + grace to p {}; seconds; true",
        "service \"s\" ends by t to p {}; tomorrow; false",
        "atomic { require now() < t }; seconds; true",
        "atomic { now() + t }; seconds; false"
      })
  void deployRefusesOnlyWhatCannotBeMeant(String body, String given, boolean isRefused)
      throws IOException {
    long tomorrowMs = System.currentTimeMillis() + DAY_MS;
    long time =
        switch (given) {
          case "tomorrow" -> tomorrowMs;
          case "yesterday" -> tomorrowMs - 2 * DAY_MS;
          case "seconds" -> tomorrowMs / 1_000;
          case "microseconds" -> tomorrowMs * 1_000;
          case "nanoseconds" -> tomorrowMs * 1_000_000;
          default -> Long.parseLong(given);
        };
    Desk desk = new Desk(folder);
    Devnet.openOrCreate(desk.net(), Devnet.Shape.SMALL);
    Files.writeString(
        folder.resolve("it.rho"),
        "param grace: Int, t: Int\n"
            + (body.matches("(service|atomic) .*")
                ? "purse p\n" + body
                : "new a, b in { " + body + " }"));
    Call call = desk.run("deploy it.rho --json --out out.json --arg grace=9 --arg t=" + time);
    assertThat(call.exitCode() == 0 ? "signed" : call.errorCode())
        .isEqualTo(isRefused ? "bad-time" : "signed");
  }
}
