package tollgate.sim.stories;

import static org.assertj.core.api.Assertions.assertThat;
import static tollgate.sim.world.Cluster.SECOND;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tollgate.codec.Hash;
import tollgate.host.fake.MemoryDisk;
import tollgate.protocol.CertifiedReceipt;
import tollgate.validator.Trail;
import tollgate.validator.answer.Answer;
import tollgate.validator.history.Retention;

/** A validator that finds its history damaged must not say that a payment never ran. */
class DamagedHistoryTest {
  private final Rig rig =
      new Rig(1, 4, Rig.SETTINGS.withRetention(new Retention(3_600_000, 400_000)));
  private final List<Answer<Trail>> answers = new ArrayList<>();

  @Test
  void aReadThatWaitsBehindTheDiscoveryIsWithheld() {
    Hash paid = damageTheNewestFile();
    rig.at(0).receipts().find(paid, answers::add);
    rig.at(0).receipts().find(paid, answers::add);
    rig.world.runFor(SECOND);
    assertThat(answers).hasSize(2).allMatch(Answer.Withheld.class::isInstance);
    rig.assertHasAllSaved(0);
  }

  @Test
  void aStaleValidatorThatHasLostItsNewestHeightsAnswersNothing() {
    Hash paid = damageTheNewestFile();
    List.of(2, 3).forEach(rig::kill);
    rig.world.runFor(6 * SECOND);
    for (int attempt = 0; attempt < 2; attempt++) {
      rig.at(0).receipts().find(paid, answers::add);
      rig.world.runFor(SECOND);
    }
    assertThat(answers).hasSize(2).allMatch(Answer.Withheld.class::isInstance);
    List.of(2, 3).forEach(rig::start);
    rig.assertHasAllSaved(0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBadSectorEndsNoProcessAndIsMendedFromPeers(boolean isRestarted) {
    rig.payFor(15);
    MemoryDisk disk = rig.member(0).disk();
    for (String name : List.of(oldestFile(0), rig.files(0, "history-").getLast())) {
      disk.spoil(name, (int) disk.open(name).size() / 4);
    }
    if (isRestarted) {
      rig.start(0);
      rig.awaitReady(0);
    }
    // The last receipts may still come meanwhile.
    for (int i = 0; i < rig.saved.size(); i++) {
      CertifiedReceipt known = rig.saved.get(i);
      Answer<Trail> answer = rig.result(it -> rig.at(0).receipts().find(known.receipt().id(), it));
      assertThat(answer)
          .matches(it -> !(it instanceof Answer.Given<Trail>(var trail)) || trail.hasFinal());
    }
    rig.assertHasAllSaved(0);
    assertThat(rig.files(0, "unread-")).hasSize(2);
  }

  /** On all at once, as on a disk that they share, so that no peer can help. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void readErrorsThatPassLoseNothing(boolean isRestarted) {
    rig.payFor(15);
    Hash first = rig.saved.getFirst().receipt().id();
    rig.members().forEach(member -> rig.member(member).disk().setUnreadable("history", true));
    for (int second = 0; second < 6; second++) {
      if (isRestarted && second == 2) {
        rig.members().forEach(rig::start);
      }
      rig.members()
          .forEach(it -> rig.member(it).call(up -> up.receipts().find(first, answers::add)));
      rig.world.runFor(SECOND);
    }
    assertThat(answers).isNotEmpty().allMatch(Answer.Withheld.class::isInstance);

    rig.members().forEach(member -> rig.member(member).disk().setUnreadable("history", false));
    rig.world.runFor(20 * SECOND);
    rig.members().forEach(rig::assertHasAllSaved);
    assertThat(rig.files(0, "unread-")).isEmpty();
  }

  @Test
  void aDiskThatGoesOnFailingReadsHaltsItsValidatorAndLosesNothing() {
    rig.payFor(5);
    for (int second = 0; second < 900 && rig.member(0).isUp(); second++) {
      rig.member(0).disk().setUnreadable("history", true);
      rig.at(0).receipts().checkpoint(rig.at(0).status().height(), _ -> {});
      rig.world.runFor(SECOND);
    }
    assertThat(rig.member(0).isUp()).as("up, with %d", rig.files(0, "unread-").size()).isFalse();

    rig.member(0).disk().setUnreadable("history", false);
    rig.start(0);
    rig.assertHasAllSaved(0);
    assertThat(rig.files(0, "unread-")).isEmpty();
  }

  @Test
  void aHeightThatRotsOnEveryValidatorInTurnIsMendedThoughNoOneReadsIt() {
    rig.payFor(15);
    for (int member = 0; member < 4; member++) {
      for (int at = 0; at < 30_000; at += 100) {
        rig.member(member).disk().corrupt(oldestFile(member), at);
      }
      rig.start(member);
      rig.awaitReady(member);
      rig.world.runFor(5 * SECOND);
    }
    rig.members().forEach(rig::assertHasAllSaved);
  }

  private String oldestFile(int member) {
    return rig.files(member, "history-").getFirst();
  }

  /** Returns a payment whose receipt is in it. */
  private Hash damageTheNewestFile() {
    rig.payFor(15);
    int files = rig.files(0, "history-").size();
    while (rig.files(0, "history-").size() == files) {
      rig.payFor(1);
    }
    Hash paid = rig.deploy(1, rig.payment()).receipt().id();
    rig.world.runFor(SECOND);
    MemoryDisk disk = rig.member(0).disk();
    String newest = rig.files(0, "history-").getLast();
    for (int at = 0; at < disk.open(newest).size(); at += 20) {
      disk.corrupt(newest, at);
    }
    return paid;
  }
}
