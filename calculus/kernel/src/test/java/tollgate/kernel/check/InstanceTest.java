package tollgate.kernel.check;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import tollgate.codec.Hash;
import tollgate.kernel.Data;
import tollgate.kernel.Limits;
import tollgate.kernel.ProgramCodec;
import tollgate.kernel.Samples;
import tollgate.kernel.check.Instance.Claim;

class InstanceTest {
  private static final Hash PAYER = Hash.ofText("payer");
  private static final Hash SPONSOR = Hash.ofText("sponsor");
  private static final List<Hash> PURSES = List.of(PAYER, SPONSOR);
  private static final Data ID = new Data.Text("7");

  private final VerifiedProgram program =
      Checker.check(ProgramCodec.encode(Samples.program())).orThrow();

  @Test
  void theDemandIsFuelAndDrawsForEachPurse() {
    Instance call = program.instantiate(List.of(rows(30, 12), ID), PURSES).instanceOrThrow();
    long argumentBytes = 7 * Limits.NODE_BYTES + Limits.NODE_BYTES + 1;
    assertThat(call.unwrapSteps()).isEqualTo((program.bytes().length + argumentBytes + 255) / 256);
    assertThat(call.fuel()).isEqualTo(call.unwrapSteps() + 500 + 4 * 2);
    assertThat(call.bound()).isEqualTo(call.fuel() + 5);
    assertThat(call.drawAmount(0)).isEqualTo(42);
    assertThat(call.labels()).containsExactly("lane/7");
    assertThat(call.demand())
        .containsExactly(new Claim(PAYER, call.fuel() + 42 + 100), new Claim(SPONSOR, 5));
  }

  @Test
  void aPurseThatIsNamedTwiceHasOneClaim() {
    Instance call =
        program.instantiate(List.of(rows(), ID), List.of(PAYER, PAYER)).instanceOrThrow();
    assertThat(call.demand()).containsExactly(new Claim(PAYER, call.bound() + 100));
  }

  @Test
  void argumentsThatDoNotFitAreRefusedByName() {
    assertThat(refusal(rows())).contains("takes 2 arguments, but got 1");
    assertThat(refusal(ID, ID)).contains("rows must be of sort list");
    assertThat(refusal(rows(5, -1), ID)).contains("rows", "row 2");
    assertThat(refusal(new Data.ListOf(List.of(ID)), ID)).contains("row 1");
    assertThat(refusal(rows(), new Data.Text("x".repeat(Limits.VALUE_BYTES_MAX))))
        .contains("weighs");
    assertThat(program.instantiate(List.of(rows(), ID), List.of(PAYER)))
        .isInstanceOf(Refusal.class);
  }

  @Test
  void aLabelMayBeExactlyAsLongAsTheLimit() {
    String suffix = "x".repeat(Limits.LABEL_BYTES_MAX - "lane/".length());
    assertThat(program.instantiate(List.of(rows(), new Data.Text(suffix)), PURSES))
        .isInstanceOf(Instance.class);
    assertThat(refusal(rows(), new Data.Text(suffix + "x"))).contains("label");
  }

  @Test
  void aDemandThatWouldWrapIsRefused() {
    assertThat(refusal(rows(Long.MAX_VALUE, Long.MAX_VALUE, 2), ID)).contains("too large");
    assertThat(refusal(rows(Long.MAX_VALUE - 10), ID)).contains("too large");
  }

  @Test
  void sitesAreFoundByIdentity() {
    assertThat(program.sites()).hasSizeGreaterThan(4);
    program
        .sites()
        .forEach(site -> assertThat(program.sites().get(program.indexOf(site))).isSameAs(site));
  }

  private String refusal(Data... arguments) {
    return ((Refusal) program.instantiate(List.of(arguments), PURSES)).message();
  }

  private static Data rows(long... amounts) {
    return new Data.ListOf(
        Arrays.stream(amounts)
            .<Data>mapToObj(amount -> new Data.Tuple(List.of(Data.NIL, new Data.Int(amount))))
            .toList());
  }
}
