package tollgate.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.InputStream;
import java.lang.reflect.AccessibleObject;
import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tollgate.sim.faults.Fault;
import tollgate.sim.faults.Lie;

/**
 * Shows that the simulator finds bugs. Each test changes one line of a copy of the source, compiles
 * it, and runs seeds on that, so the product needs no switch for them.
 */
class PlantedBugsTest {
  private static final String CONSENSUS = "network/consensus/src/main/java/tollgate/consensus/";
  private static final String SERVICES = "calculus/service-runtime/src/main/java/tollgate/runtime/";

  private static final String SUCCESSION =
      "network/validator/src/main/java/tollgate/validator/epoch/Succession.java";
  private static final String FEED = "network/validator/src/main/java/tollgate/validator/feed/";

  @TempDir Path patched;

  @Test
  void noFence() throws Exception {
    plant(
        CONSENSUS + "Recovery.java",
        "boolean mayVote() {",
        "boolean mayVote() { if (standing == Standing.LOST) return true;");
    assertThat(hunt(Fault.WIPE_IN_A_STALL, "lost disk had reached|two cuts|both skipped"))
        .isPresent();
  }

  @Test
  void noSyncBeforeAVote() throws Exception {
    plant(
        CONSENSUS + "Voter.java",
        "voteLog.whenSynced(() -> ownVotes.send(vote));",
        "ownVotes.send(vote);");
    assertThat(hunt(Fault.POWER_CUT_EVERYWHERE, "took from its disk")).isPresent();
  }

  @Test
  void aSnapshotThatIsSavedBeforeItsReceipts() throws Exception {
    plant(
        "network/validator/src/main/java/tollgate/validator/Keeper.java",
        "history.sync(() -> {});",
        "");
    assertThat(hunt(Fault.POWER_CUT_EVERYWHERE, "lacks the saved receipt")).isPresent();
  }

  @Test
  void aQuorumOneShort() throws Exception {
    plant(
        "foundation/crypto/src/main/java/tollgate/crypto/Committee.java",
        "2 * size() / 3 + 1",
        "2 * size() / 3");
    assertThat(hunt(Fault.PARTITION, "forked|halted")).isPresent();
  }

  @Test
  void aRequestThatIsNotCheckedAtItsEdge() throws Exception {
    plant(
        CONSENSUS + "Archive.java",
        "byHeight.get(height)",
        "byHeight.get((long) Math.toIntExact(height))");
    assertThat(hunt(Lie.EDGE_VALUES, "halted")).isPresent();
  }

  @Test
  void aVoterThatTakesAnyTime() throws Exception {
    plant(CONSENSUS + "Clocks.java", "timeMs - EARLY_MS <= ownMs()", "true");
    assertThat(hunt(Lie.FUTURE_TIME, "ahead of the clocks")).isPresent();
  }

  @Test
  void aMergeThatSkipsAPurse() throws Exception {
    plant(
        "ledger/merge/src/main/java/tollgate/merge/Merge.java",
        "if (totals[purse] > balances[purse]) {",
        "if (purse != 1 && totals[purse] > balances[purse]) {");
    assertThat(hunt(Fault.KILL, "invariant broken|OVERDRAFT")).isPresent();
  }

  @Test
  void anAbortThatRefundsThePayer() throws Exception {
    plant(
        SERVICES + "Accounts.java",
        "stack.copy()",
        "new Stack(stack.asset(), stack.count(), payer)");
    assertThat(hunt(Traffic.SERVICES, Fault.KILL, "RIGHT_OUTCOME, message=Bid")).isPresent();
  }

  @Test
  void aTimerThatFiresEarly() throws Exception {
    plant(SERVICES + "Timers.java", "Math.max(0, dueMs)", "Math.max(0, dueMs - 500)");
    assertThat(hunt(Traffic.UPGRADE, Fault.PAUSE, "RIGHT_OUTCOME, message=Claim")).isPresent();
  }

  @Test
  void aCallThatTheCalledServiceTakesForAStrangers() throws Exception {
    plant(
        SERVICES + "Evaluator.java",
        "Hash caller = scope.speaker(term.purse());",
        "Hash caller = scope.direct.service() == null ? scope.speaker(term.purse()) : transaction.deployment;");
    assertThat(hunt(Traffic.CLUB, Fault.KILL, "a withdrawal was not")).isPresent();
  }

  @Test
  void aCollectThatLeavesATokenBehind() throws Exception {
    plant(
        SERVICES + "ServiceCut.java",
        ": world.balance(address)",
        ": Math.max(0, world.balance(address) - 1)");
    assertThat(hunt(Traffic.CLUB, Fault.KILL, "a sweep was not")).isPresent();
  }

  @Test
  void aMergeThatLetsAFrozenPurseDraw() throws Exception {
    plant(
        "ledger/state/src/main/java/tollgate/state/AssetDraws.java", "account.isFrozen()", "false");
    assertThat(hunt(Traffic.CLUB, Fault.KILL, "left a frozen purse")).isPresent();
  }

  @Test
  void aFreezeThatHoldsInItsOwnCut() throws Exception {
    plant(SERVICES + "asset/AssetCut.java", "purse).isFrozenAt(timeMs)", "purse).isFrozen");
    assertThat(hunt(Traffic.CLUB, Fault.KILL, "coin had a wrong outcome")).isPresent();
  }

  @Test
  void aBurnThatLeavesTheSupply() throws Exception {
    plant(SERVICES + "Issuer.java", "-stack.takeAll()", "1 - stack.takeAll()");
    assertThat(hunt(Traffic.CLUB, Fault.KILL, "supply = its balances")).isPresent();
  }

  @Test
  void anAbortThatStillSends() throws Exception {
    plant(SERVICES + "Transaction.java", "      letters = List.of();", "");
    assertThat(hunt(Traffic.CLUB, Fault.KILL, "halted|invariant|owes .*WAITER")).isPresent();
  }

  @Test
  void aTimerThatRunsAnotherMethodAfterAnUpgrade() throws Exception {
    plant(
        SERVICES + "Turn.java",
        "service.timed(timer.method()),",
        "service.service().methods().get(timer.method()),");
    assertThat(hunt(Traffic.CLUB, Fault.KILL, "ended early|owes .*PROMISEE")).isPresent();
  }

  @Test
  void anEndThatPaysThePublisherInPlaceOfTheHeir() throws Exception {
    plant(
        SERVICES + "Turn.java",
        "TOKEN, charter.address(), payee",
        "TOKEN, charter.address(), charter.bindings().signer()");
    assertThat(hunt(Traffic.CLUB, Fault.KILL, "owes .HEIR")).isPresent();
  }

  @Test
  void aRemovedRowThatComesBackAtARestart() throws Exception {
    plant(
        SERVICES + "storage/Records.java",
        "changes.add(",
        "if (slot.bytes.length > 0) changes.add(");
    assertThat(hunt(Traffic.SERVICES, Fault.KILL, "forked|halted|drifted")).isPresent();
  }

  @Test
  void aCutThatRelaysKeepFromOneAnother() throws Exception {
    plant(CONSENSUS + "Proposer.java", "if (isFirstHand)", "if (false)");
    // Or sponsors would make up for it.
    disableBypass();
    assertFails("LyingLeaderTest", "aRegionThatTheLeaderShunsIsServed");
  }

  @Test
  void soundRelaysServeThatRegionWithNoSponsors() throws Exception {
    disableBypass();
    runStory("LyingLeaderTest", "aRegionThatTheLeaderShunsIsServed");
  }

  private void disableBypass() throws IOException {
    plant(CONSENSUS + "Bypass.java", "if (!isVoting ||", "if (true ||");
  }

  @Test
  void aFetchThatStartsAgainAtEachFinalization() throws Exception {
    plant(CONSENSUS + "Chain.java", "if (goal == null ||", "if (true ||");
    assertFails("LyingLeaderTest", "soDoesOneThatHasNoUsers");
  }

  @Test
  void aLeaderThatOwesNothingForUselessCuts() throws Exception {
    plant(CONSENSUS + "Pacemaker.java", "|| isUseless)", ")");
    assertFails("LyingLeaderTest", "soIsOneThatLeavesOutSomeCuts");
  }

  @Test
  void aMandateThatNeedsNoQuorum() throws Exception {
    plant(CONSENSUS + "Election.java", ">= context.committee().quorum()", "> 0");
    assertFails("StandInTest", "aLiarCannotAppointItself");
  }

  @Test
  void aTermThatAnyoneCanHandOver() throws Exception {
    plant(CONSENSUS + "Election.java", "&& votes.voters().get(terms.scheduledFor(vacant))", "");
    assertFails("StandInTest", "aLiarCannotAppointItself");
  }

  @Test
  void aMandateThatRelaysDrop() throws Exception {
    plant(CONSENSUS + "Message.java", "isToForward, mandate)", "isToForward, null)");
    assertFails("StandInTest", "oneThatRestartsFollowsAStandInAndBlamesNoOne");
  }

  @Test
  void aMandateThatIsPassedOnUnverified() throws Exception {
    plant(
        CONSENSUS + "Agreement.java",
        "forward(sender, verified(proposal),",
        "forward(sender, proposal,");
    assertFails("StandInTest", "aLeaderCannotHaveHonestRelaysBlamedForAMandate");
  }

  @Test
  void aMandateWhoseVotesAreNotVerified() throws Exception {
    plant(CONSENSUS + "Election.java", "context.committee().verifies(votes)", "true");
    assertFails("StandInTest", "aLiarCannotAppointItself");
  }

  @Test
  void anyValidatorThatCarriesOnAtAHandover() throws Exception {
    plant(SUCCESSION, "return (incumbent.isReady()", "return true || (incumbent.isReady()");
    assertFails("ChangingCommitteeTest", "anOldDiskThatRepeatsAHandoverIsNotReadyAtOnce");
  }

  @Test
  void silenceThatPassesForConsent() throws Exception {
    plant(CONSENSUS + "DiskTrust.java", "context.tuning().outwaitsSilence()", "true");
    assertFails("RestoredDisksTest", "imagesWaitForTheOneWhoKnowsBetterHoweverLongItIsSilent");
  }

  @Test
  void aLostDiskThatCountsAsAnAnswer() throws Exception {
    plant(CONSENSUS + "DiskTrust.java", "standing != Standing.LOST", "true");
    assertFails("RestoredDisksTest", "itsAnswerIsWorthNothingOnceItHasLostItsDisk");
  }

  @Test
  void aHandoverThatCountsAsARestart() throws Exception {
    plant(SUCCESSION, "return hasServed;", "return false;");
    assertFails("RestoredDisksTest", "aSlowHandoverWithAMemberDownNeedsNoOperator");
  }

  @Test
  void aFollowerThatRunsACutWhichItsCertificateDoesNotName() throws Exception {
    plant(FEED + "CheckedPage.java", "checkpoint.cutHash().equals(named)", "true");
    assertThat(hunt(Traffic.FOLLOWERS, Fault.KILL, "follower . drifted|follower . was ready"))
        .isPresent();
  }

  @Test
  void aFollowerThatKeepsForwardingToOneWhoSwallows() throws Exception {
    plant(FEED + "Forwarder.java", "() -> grudges.putLast(source, loop.nowMicros())", "() -> {}");
    assertThatThrownBy(
            () -> runStory("FollowersTest", "aSourceThatSwallowsDeploymentsIsPassedOver", true))
        .hasRootCauseMessage("no progress: waited in vain until a validator answered");
  }

  @Test
  void anyFollowerThatJoinsWithAFormattedLog() throws Exception {
    plant(
        SUCCESSION,
        "return Consensus.remembersVotes(EpochDisk.of(host.disk(), committee), 0);",
        "return true;");
    assertFails("PromotionTest", "oneThatIsWipedAfterItHasVotedArrivesLostTheSecondTime");
    assertFails("PromotionTest", "aSlowClockAndStaleSourcesDoNotMakeAWipedOneNew");
  }

  @Test
  void aVoteLogThatIsFormattedAgainAfterACrashAtAHandover() throws Exception {
    plant(SUCCESSION, "!isWhole || !Consensus.isFormatted(disk)", "true");
    assertFails(
        "RunningHandoverTest", "aPowerCutEverywhereBeforeAnySaveLosesNoReceiptOfTheNextEpoch");
  }

  @Test
  void anEpochThatIsRecordedBeforeItsFirstStateIsSaved() throws Exception {
    plant(
        "network/validator/src/main/java/tollgate/validator/Epoch.java",
        "settlement = Optional.of(record);",
        "record.run();");
    assertFails(
        "RunningHandoverTest", "aPowerCutEverywhereBeforeAnySaveLosesNoReceiptOfTheNextEpoch");
  }

  @Test
  void aLaneThatLeavesItsLastBlocksInTheOldEpoch() throws Exception {
    plant(
        "network/validator/src/main/java/tollgate/validator/door/Lane.java",
        "mempool.queueProposedAgain();",
        "");
    assertFails(
        "RunningHandoverTest", "aDoorStaysOpenAndAllThatItHasAdmittedRunsWithoutBeingSentAgain");
  }

  @Test
  void aRestartThatForgetsThatItHadMovedOn() throws Exception {
    plant(SUCCESSION, "hasGoneOn = note.exists();", "");
    assertFails("RunningHandoverTest", "aVoteLogThatIsLostBeforeTheSaveIsNotFormattedAgain");
  }

  /** Runs one scripted story on the patched code. */
  private void assertFails(String test, String story) {
    assertThatThrownBy(() -> runStory(test, story)).hasCauseInstanceOf(AssertionError.class);
  }

  private void runStory(String test, String story, Object... parameters)
      throws ReflectiveOperationException {
    Class<?> stories = new Patching().loadClass("tollgate.sim.stories." + test);
    Constructor<?> constructor = stories.getDeclaredConstructors()[0];
    Method method =
        Stream.of(stories.getDeclaredMethods())
            .filter(it -> it.getName().equals(story))
            .findAny()
            .orElseThrow();
    AccessibleObject.setAccessible(new AccessibleObject[] {constructor, method}, true);
    Object instance = constructor.newInstance(parameters);
    // A story that runs both ways needs its fetches only with leaps off.
    method.invoke(instance, Collections.nCopies(method.getParameterCount(), false).toArray());
  }

  private void plant(String file, String right, String wrong) throws IOException {
    Path original = Path.of(System.getProperty("tollgate.root"), file);
    String source = Files.readString(original);
    assertThat(source).as("the line to change is still in " + file).containsOnlyOnce(right);
    Path copy =
        Files.writeString(patched.resolve(original.getFileName()), source.replace(right, wrong));
    String[] arguments = {
      "-proc:none", "-cp", System.getProperty("java.class.path"), "-d", "" + patched, "" + copy
    };
    assertThat(ToolProvider.getSystemJavaCompiler().run(null, null, null, arguments)).isZero();
  }

  private Optional<String> hunt(Enum<?> fault, String sought) throws ReflectiveOperationException {
    return hunt(Traffic.PLAIN, fault, sought);
  }

  @SuppressWarnings("unchecked") // Hunt itself is another class in the other loader.
  private Optional<String> hunt(Traffic traffic, Enum<?> fault, String sought)
      throws ReflectiveOperationException {
    Object hunt =
        new Patching()
            .loadClass(Hunt.class.getName())
            .getConstructor(String.class)
            .newInstance(traffic.name());
    return ((BiFunction<String, String, Optional<String>>) hunt).apply(fault.name(), sought);
  }

  /** Loads all of Tollgate afresh, the patched classes in place of the real ones. */
  private final class Patching extends ClassLoader {
    Patching() {
      super(PlantedBugsTest.class.getClassLoader());
    }

    @Override
    protected synchronized Class<?> loadClass(String name, boolean resolve)
        throws ClassNotFoundException {
      if (!name.startsWith("tollgate.")) {
        return super.loadClass(name, resolve);
      }
      Class<?> loaded = findLoadedClass(name);
      return loaded != null ? loaded : findClass(name);
    }

    @Override
    protected Class<?> findClass(String name) throws ClassNotFoundException {
      String file = name.replace('.', '/') + ".class";
      try (InputStream in =
          Files.exists(patched.resolve(file))
              ? Files.newInputStream(patched.resolve(file))
              : getParent().getResourceAsStream(file)) {
        byte[] bytes = in.readAllBytes();
        return defineClass(name, bytes, 0, bytes.length);
      } catch (IOException e) {
        throw new ClassNotFoundException(name, e);
      }
    }
  }
}
