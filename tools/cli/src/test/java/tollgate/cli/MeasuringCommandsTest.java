package tollgate.cli;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import tollgate.schema.JsonValue;

/** Scripts read these fields by name. */
class MeasuringCommandsTest {
  @Test
  void simCountsItsSeedsAndListsItsFailures() {
    JsonValue report = Call.of("sim", "--seeds", "1..1", "--json").json();
    assertThat(report.get("seeds").nat()).isEqualTo(1);
    assertThat(report.get("failures").list(JsonValue::plain)).isEmpty();
  }

  @Test
  void theBenchesReportTheirTimes() {
    Call merge = Call.of("bench", "merge", "--blocks", 10, "--per-block", 10, "--json");
    assertThat(merge.json().get("ms").plain()).isInstanceOf(Number.class);
    Call check = Call.of("bench", "check", "--bytes", 1024, "--json");
    assertThat(check.json().get("worstNsPerByte").plain()).isInstanceOf(Number.class);
  }

  @Test
  void aNumberOutOfRangeIsABadCallThatNamesTheRange() {
    Call call = Call.of("bench", "check", "--bytes", 65_537);
    assertThat(call.exitCode()).isEqualTo(2);
    assertThat(call.err()).contains("--bytes must be from 1000 to 65536, not 65537");
  }
}
