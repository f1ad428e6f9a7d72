package tollgate.sim.stories;

import static org.assertj.core.api.Assertions.assertThat;
import static tollgate.sim.world.Cluster.SECOND;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import tollgate.codec.Bytes;
import tollgate.codec.Hash;
import tollgate.kernel.Data;
import tollgate.machine.edition.Edition;
import tollgate.protocol.Deployment;
import tollgate.protocol.Import;
import tollgate.prover.Imports;
import tollgate.prover.Options;
import tollgate.prover.Prover;
import tollgate.state.GatedRules;
import tollgate.state.Rulebook;
import tollgate.validator.door.Admission;
import tollgate.validator.history.Retention;
import tollgate.validator.metrics.Count;

/** What is admitted gets a receipt, and what can still run is never called invalid. */
class AdmittedTest {
  @Test
  void everyCallOfANewProgramRunsThoughTheLedgerHasNoRoomToKeepIt() {
    Rig rig = Rig.worldwide(1, 4);
    for (int size = 60_000, user = 500; size > 400; user++) {
      Bytes filler = Deployments.payProgram(user + " ".repeat(size));
      rig.deploy(user % 4, rig.deployments.pay(filler, user, Hash.ZERO, 1, rig.window(30_000)));
      size = user < 534 ? size : size / 2;
    }
    Bytes program = Deployments.payProgram("x".repeat(1_000));
    long bytesBefore = rig.count(1, Count.ENTRY_BYTES);
    List<Hash> served = new ArrayList<>();
    for (int user = 0; user < 100; user++) {
      Deployment call = rig.deployments.pay(program, user, Hash.ZERO, 1, rig.window(30_000));
      assertThat(rig.submit(0, call)).isEqualTo(new Admission.Admitted(call.id(), true));
      rig.at(0).receipts().await(call.id(), _ -> served.add(call.id()));
      rig.world.runFor(SECOND / 100);
    }
    rig.world.runFor(10 * SECOND);

    assertThat(rig.count(0, Count.PROPOSED_AGAIN)).isPositive();
    assertThat(served).hasSize(100);
    assertThat(rig.count(1, Count.ENTRY_BYTES) - bytesBefore).isLessThan(100L * program.length());
  }

  /** Under rules 4, a call with such large imports fits only a cut that it has to itself. */
  @Test
  void oneThatCutAfterCutHasNoRoomForKeepsTryingAtNoCostToItsPayer() {
    Rig rig =
        new Rig(5, 4, Rig.SETTINGS.withRulebook(Rulebook.of(GatedRules.standard(Edition.RULES_4))));
    String bell = "new c in { publish c as \"c\" | contract c() = { Nil } | @%d!(\"%s\") }";
    List<Import> imports = new ArrayList<>();
    StringBuilder caller = new StringBuilder();
    StringBuilder calls = new StringBuilder("Nil");
    for (int user = 0; user < 14; user++) {
      Bytes program = prove(bell.formatted(user, "x".repeat(58_000)), "");
      Deployment callee = rig.deployments.run(program, user, rig.window(60_000));
      rig.deploy(0, callee);
      imports.add(new Import(Deployments.address(user), "c", callee.id()));
      caller.append("import c%d = \"c\" from \"bell.rho\"\n".formatted(user));
      calls.append(" | c%d!()".formatted(user));
      rig.world.runFor(SECOND);
    }
    Bytes program = prove(caller.append(calls).toString(), bell.formatted(0, ""));
    Deployment call = rig.deployments.call(program, 20, imports, rig.window(60_000));
    for (int ms = 0; ms < 20_000; ms += 5) {
      rig.at(0).submit(0, (ms == 500 ? call : rig.payment()).toBytes(), _ -> {});
      rig.world.runFor(5_000);
    }
    long spareCost = rig.count(0, Count.SPARE_COST);
    rig.deploy(0, rig.deployments.pay(20, Hash.ZERO, 1, rig.window(30_000)));

    assertThat(rig.count(0, Count.SPARE_COST)).as("past its share").isEqualTo(spareCost);
    assertThat(rig.receipt(0, call.id()).receipt().refusal()).isNull();
    assertThat(rig.count(0, Count.PROPOSED_AGAIN)).isGreaterThan(3);
  }

  private static Bytes prove(String source, String imported) {
    Options options = Options.DEFAULT.withImports(Imports.fromSources(_ -> imported));
    return Bytes.wrap(Prover.prove(source, options).orThrow().program().bytes());
  }

  @Test
  void aJudgedIdThatHasOutlivedItsReceiptIsNotCalledPending() {
    Rig rig = new Rig(2, 4, Rig.SETTINGS.withRetention(new Retention(16_000, 128 << 10)));
    Deployment ran = rig.deployments.pay(1, Deployments.address(2), 1, rig.window(86_400_000));
    rig.deploy(0, ran);
    rig.payFor(50);
    assertThat(rig.submit(0, ran)).isEqualTo(new Admission.Unknown(ran.id()));

    Deployment late = rig.deployments.pay(1, Deployments.address(2), 1, ran.window());
    for (int i = 0; i < 100; i++) {
      assertThat(rig.submit(0, late)).isInstanceOf(Admission.Admitted.class);
      rig.world.runFor(SECOND / 200);
    }
  }

  @Test
  void aProgramOfAVersionThatNoReleaseKnowsYetIsNotCalledInvalid() {
    Rig rig = new Rig(3);
    byte[] program = Deployments.idleProgram(1).array().clone();
    program[0] = 100;
    assertWaitsForLaterRules(
        rig.submit(0, rig.deployments.run(Bytes.wrap(program), 1, rig.window(30_000))));
  }

  @Test
  void aWideFormulaThatACutWouldDropIsNotShipped() {
    GatedRules six = GatedRules.standard(Edition.RULES_6);
    Rig rig = new Rig(6, 4, Rig.SETTINGS.withRulebook(Rulebook.of(six)));
    Deployment early = wideShare(rig);
    assertWaitsForLaterRules(rig.submit(0, early));

    Rulebook both = Rulebook.of(six, GatedRules.standard(Edition.RULES_7));
    for (int member : rig.members().toArray()) {
      rig.member(member).restartWith(Rig.SETTINGS.withRulebook(both));
      rig.awaitReady(member);
    }
    rig.payFor(15);
    assertWaitsForLaterRules(rig.submit(0, early));
    assertThat(rig.deploy(0, wideShare(rig)).receipt().refusal()).isNull();
  }

  private static Deployment wideShare(Rig rig) {
    String source =
        "param a: Nat, b: Nat, c: Nat\npurse w\natomic as w { refund(draw(w, a * b / c)) }";
    List<Data> arguments =
        List.of(new Data.Int(1000), new Data.Int(1L << 60), new Data.Int(1L << 61));
    return rig.deployments.pay(prove(source, ""), 1, arguments, rig.window(60_000));
  }

  private static void assertWaitsForLaterRules(Admission admission) {
    assertThat(admission)
        .isInstanceOfSatisfying(
            Admission.NotAdmitted.class,
            it -> assertThat(it.why().code()).isEqualTo("later-rules"));
  }

  @Test
  void aCrowdOfWaitersForOldReceiptsIsServedToTheLast() {
    Rig rig = new Rig(4);
    Deployment old = rig.payment();
    rig.deploy(0, old);
    for (int i = 0; i < 2_000; i++) {
      rig.at(0).receipts().await(Hash.ofText("never " + i), _ -> {});
    }
    assertThat(rig.receipt(0, old.id()).receipt().id()).isEqualTo(old.id());
  }
}
