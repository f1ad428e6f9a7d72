package tollgate.sim.stories;

import static org.assertj.core.api.Assertions.assertThat;
import static tollgate.sim.world.Cluster.SECOND;

import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tollgate.codec.Bytes;
import tollgate.crypto.PublicKey;
import tollgate.merge.Merge;
import tollgate.protocol.Deployment;
import tollgate.protocol.DevelopmentPurses;
import tollgate.protocol.EmptyBlock;
import tollgate.protocol.Guardians;
import tollgate.protocol.Import;
import tollgate.protocol.Intent;
import tollgate.protocol.Owner;
import tollgate.protocol.Owners;
import tollgate.protocol.Receipt;
import tollgate.protocol.Role;
import tollgate.sim.world.Cluster;
import tollgate.validator.Trail;
import tollgate.validator.answer.Unavailable;
import tollgate.validator.door.Admission;

/** An account's keys change, and a validator is killed during each step. A guardian pays. */
class KeyChangesTest {
  private static final int FIRM = 1;
  private static final int GUARDIAN = 2;
  private static final int HEIR = 3;
  private static final Owners FIRST = Owners.first(key(FIRM));

  private long nonce;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void aRecoveryIsFinishedThoughAllWereDownForItsDelay(long seed) {
    Rig rig = new Rig(seed);
    Owners guarded = FIRST.guardedBy(1, List.of(key(GUARDIAN)), Guardians.DELAY_MS_MIN);
    Owners next = guarded.recoveredBy(1, List.of(key(HEIR)));
    List<Owner> guardian = List.of(new Owner(key(GUARDIAN), 0));
    UnaryOperator<Intent> finishing =
        it -> it.changingTo(next).approvedAs(Role.SUCCESSORS, key(FIRM), next.keys());
    runUnderKill(rig, it -> it.changingTo(guarded));
    runUnderKill(rig, it -> it.changingTo(next).approvedAs(Role.GUARDIANS, key(FIRM), guardian));
    rig.wipe(3);
    assertThatNoneAdmits(rig, finishing);

    rig.members().forEach(rig::kill);
    rig.world.runFor(Guardians.DELAY_MS_MIN * 1000);
    rig.members().forEach(rig::start);
    rig.payFor(3);
    runUnderKill(rig, finishing);

    runUnderKill(rig, it -> it.approvedBy(key(FIRM), next.keys()));
    assertThatNoneAdmits(rig, it -> it);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void whatARevokedKeyHasQueuedIsRefusedAtNoCharge(long seed) {
    Rig rig = new Rig(seed);
    Deployment bell =
        rig.deployments.run(CrowdedOutTest.prove(CrowdedOutTest.BELL), 4, rig.window(60_000));
    Import ring = new Import(Deployments.address(4), "ring", bell.id());
    Bytes ringing = CrowdedOutTest.prove(CrowdedOutTest.RINGING);
    List<Deployment> calls = new ArrayList<>();
    for (int i = 0; i < Merge.DELAYED_PER_PURSE_MAX + 10; i++) {
      calls.add(rig.deployments.call(ringing, FIRM, ring, rig.window(60_000)));
      assertThat(rig.submit(0, calls.getLast())).isInstanceOf(Admission.Admitted.class);
    }
    rig.world.runFor(SECOND);

    runUnderKill(rig, it -> it.changingTo(FIRST.replacedBy(1, List.of(key(HEIR)))));
    rig.deploy(1, bell);
    rig.world.runFor(SECOND);

    for (int i = 0; i < calls.size(); i++) {
      int member = i % 4;
      Deployment call = calls.get(i);
      Trail trail = rig.given(answer -> rig.at(member).receipts().find(call.id(), answer));
      if (i >= Merge.DELAYED_PER_PURSE_MAX || !trail.receipts().isEmpty()) {
        Receipt last = trail.receipts().getLast().receipt();
        assertThat(last.refusal()).asString().contains("not authorized");
        assertThat(last.movements().debits()).isEmpty();
      }
    }
  }

  /** The client sends it again to a survivor, until that takes it. */
  private void runUnderKill(Rig rig, UnaryOperator<Intent> clauses) {
    Deployment deployment = signed(rig, clauses);
    int victim = rig.world.random().nextInt(4);
    int survivor = (victim + 1) % 4;
    rig.submit(rig.world.random().nextInt(4), deployment);
    rig.world.runFor(rig.world.random().nextLong(SECOND / 10));
    rig.kill(victim);
    while (!(rig.submit(survivor, deployment) instanceof Admission.Admitted)) {
      assertThat(rig.cluster.nowMs()).isLessThan(deployment.window().untilMs());
      rig.world.runFor(SECOND / 4);
    }
    assertThat(rig.receipt(survivor, deployment.id()).receipt().status())
        .isEqualTo(Receipt.Status.EXECUTED);
    rig.start(victim);
    rig.awaitReady(victim);
  }

  private void assertThatNoneAdmits(Rig rig, UnaryOperator<Intent> clauses) {
    rig.members().forEach(rig::awaitReady);
    rig.world.runFor(SECOND);
    assertThat(rig.members().mapToObj(it -> rig.submit(it, signed(rig, clauses))))
        .allMatch(
            it ->
                it instanceof Admission.NotAdmitted(Unavailable why)
                    && why.reason() == Unavailable.Reason.NOT_AUTHORIZED);
  }

  private Deployment signed(Rig rig, UnaryOperator<Intent> clauses) {
    Intent intent =
        clauses.apply(
            Intent.builder(Cluster.DOMAIN, EmptyBlock.PROGRAM.hash(), rig.window(30_000), nonce++)
                .signer(key(FIRM))
                .signer(key(GUARDIAN))
                .purse(DevelopmentPurses.purse(GUARDIAN, 0))
                .build());
    Deployment deployment =
        Deployment.unsigned(intent).withProgram(Bytes.wrap(EmptyBlock.PROGRAM.bytes()));
    for (int user : List.of(FIRM, GUARDIAN, HEIR)) {
      if (intent.keys().contains(key(user))) {
        deployment = deployment.fundedBy(DevelopmentPurses.key(user));
      }
    }
    return deployment;
  }

  private static PublicKey key(int user) {
    return DevelopmentPurses.key(user).publicKey();
  }
}
