package tollgate.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static tollgate.client.MockNetwork.says;

import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tollgate.client.http.Call;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.codec.MalformedException;
import tollgate.kernel.ChannelType;
import tollgate.kernel.Data;
import tollgate.protocol.Deployment;
import tollgate.protocol.DevelopmentPurses;
import tollgate.protocol.Name;
import tollgate.protocol.Purse;
import tollgate.protocol.ReceiptForm;
import tollgate.schema.Answer;
import tollgate.schema.ErrorCode;
import tollgate.schema.Json;
import tollgate.schema.Problem;
import tollgate.schema.ServiceQuery;

/** What a client hands to one validator, and what it takes from one. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class OneValidatorsWordTest {
  private static final Name NAME = new Name(Hash.ofText("seller"), "bid");
  private static final Hash TRUE_PIN = Hash.ofText("true");

  private final MockNetwork network = new MockNetwork(4);
  private Client client = network.open(Options.DEFAULT);

  @AfterEach
  void close() {
    client.close();
    network.close();
  }

  @Test
  void aDryRunCarriesNoSignature() {
    Deployment signed = network.deployment().build();
    client.validator(0).dryRun(signed).exceptionally(_ -> null).join();
    Deployment seen = Deployment.read(network.get(0).lastBody).orThrow();
    assertThat(seen.id()).isEqualTo(signed.id());
    assertThat(seen.programBytes()).isEqualTo(signed.programBytes());
    assertThat(seen.awaitedSigners()).isEqualTo(signed.intent().signers());
  }

  @Test
  void theFullFormIsTheDefault() {
    network.get(0).onSubmit =
        MockNetwork.gives(each -> network.shortReceipt(each.id(), each.window().fromMs(), 2, 3));
    Fate fate = client.submit(network.deployment().build(), List.of(0)).join().fate();
    assertThat(((Fate.Final) fate).proof().form()).isEqualTo(ReceiptForm.FULL);
  }

  /** These are the words of release 0.4.0. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "malformed | under this network's rules 3 a validity window lasts at most 10 minutes",
        "bad-program | it has version 2, and this network's rules 3 run none after version 1",
        "bad-program | the program has version 3, but this release reads version 2"
      })
  void whatLaterRulesMayTakeIsNotInvalid(String reason, String message) {
    reopen(Options.DEFAULT.withRebuffsMax(6));
    Problem problem = new Problem(ErrorCode.INVALID, reason, message);
    network.all(_ -> Optional.of(index -> new Answer.Rejected(index, problem)));
    assertThat(client.submit(network.deployment().build()).join().fate())
        .isEqualTo(new Fate.Unknown(new Problem(ErrorCode.NOT_ADMITTED, "later-rules", message)));
  }

  @Test
  void oneValidatorCannotSayThatItWillNotRunNow() {
    reopen(Options.DEFAULT.withPatienceMs(1_000).withOnly(List.of(0)));
    network.all(says(ErrorCode.PRUNED));
    Fate.Unknown fate = (Fate.Unknown) client.submit(network.deployment().build()).join().fate();
    assertThat(fate.lastProblem().code()).isNotEqualTo(ErrorCode.PRUNED);
  }

  @ParameterizedTest
  @CsvSource({"PRUNED, pruned", "UNKNOWN, unknown", "UNKNOWN, maybe-pruned", "BEHIND, behind"})
  void oneValidatorDoesNotChooseTheErrorOfARead(ErrorCode code, String reason) {
    IntStream.range(1, 4).forEach(i -> network.get(i).refuseReads(new Problem(code, reason, "")));
    // An honest archive says these too, and what it keeps is not pruned.
    Set<ErrorCode> cannotSay =
        Set.of(ErrorCode.BUSY, ErrorCode.NOT_READY, ErrorCode.INTERNAL, ErrorCode.BEHIND);
    for (ErrorCode lie : ErrorCode.values()) {
      boolean mayBeKept = code == ErrorCode.PRUNED && cannotSay.contains(lie);
      for (String finer : List.of("pending", Problem.MAYBE_PRUNED, Problem.GAP)) {
        reopen(Options.DEFAULT.withPatienceMs(1_000));
        network.get(0).refuseReads(new Problem(lie, finer, "so I say"));
        for (List<Integer> order : List.of(List.of(0), List.of(1, 0), List.of(1, 2, 3))) {
          assertThat(errorOf(client.read(order, validator -> validator.balance(TRUE_PIN, 0))))
              .as("%s, %s, %s", lie, finer, order)
              .isEqualTo(mayBeKept ? ErrorCode.NOT_READY : code);
        }
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"EXPIRED", "INVALID"})
  void noLookUpSaysThatAPaymentNeverRan(ErrorCode lie) {
    IntStream.range(0, 4).forEach(i -> network.get(i).refuseReads(new Problem(lie, "so I say")));
    assertThat(errorOf(client.receipt(TRUE_PIN, 0))).isEqualTo(ErrorCode.FALSE_ANSWER);
  }

  @Test
  void oneValidatorCannotSayThatAContractHasRetired() {
    reopen(Options.DEFAULT.withPatienceMs(1_000));
    network.get(0).refuseReads(new Problem(ErrorCode.UNKNOWN, "it has been retired"));
    Problem busy = new Problem(ErrorCode.BUSY, "later");
    IntStream.range(1, 4).forEach(i -> network.get(i).refuseReads(busy));
    assertThat(errorOf(client.state(StateQuery.of(NAME), 0))).isNotEqualTo(ErrorCode.UNKNOWN);
  }

  private static ErrorCode errorOf(CompletableFuture<?> read) {
    return read.handle((_, thrown) -> ApiException.problemOf(thrown).code()).join();
  }

  @Test
  void aLedgerWhoseTimeLagsIsWaitedFor() {
    reopen(Options.DEFAULT.withRebuffsMax(1));
    Problem early = new Problem(ErrorCode.NOT_ADMITTED, "too-early", "not open");
    network.get(0).onSubmit = _ -> Optional.of(index -> new Answer.Rejected(index, early));
    Result result = client.submit(network.deployment().build(), List.of(0)).join();
    assertThat(result.fate()).isInstanceOf(Fate.Final.class);
  }

  @Test
  void aFloodOfAnswersIsAFalseAnswer() {
    reopen(Options.DEFAULT.withHedgeMs(600_000).withSilenceMs(600_000));
    network.get(0).onSubmit = _ -> Optional.of(Answer.Pending::new);
    network.get(0).repeats = 3;
    Result result = client.submit(network.deployment().build(), List.of(0)).join();
    assertThat(result.fate()).isInstanceOf(Fate.Final.class);
    assertThat(client.submit(network.deployment().build(), List.of(0)).join().attempts()).isOne();
  }

  @Test
  void aPinIsNotOneValidatorsToChoose() {
    IntStream.range(0, 4).forEach(i -> publish(i, i == 0 ? Hash.ofText("to come") : TRUE_PIN));
    for (int i = 0; i < 32; i++) {
      assertThat(client.published(NAME).join().deployment()).isEqualTo(TRUE_PIN);
    }
    reopen(Options.DEFAULT.withOnly(List.of(0)));
    assertThatThrownBy(client.published(NAME)::join).hasCauseInstanceOf(ApiException.class);
  }

  @Test
  void aFollowerThatIsTrustedNeedsNoReceiptForAPin() {
    publish(0, TRUE_PIN);
    reopen(Options.DEFAULT.withFollowers(List.of(client.validator(0).base())).withOnlyFollowers());
    assertThat(client.published(NAME).join().deployment()).isEqualTo(TRUE_PIN);
  }

  @Test
  void anAnswerWithMillionsOfValuesIsFalse() {
    network.get(0).onRead =
        Json.toBytes(Json.object("more", Collections.nCopies(2_000_000, List.of())));
    assertThat(errorOf(client.validator(0).json(Call.get("/v1/names"))))
        .isEqualTo(ErrorCode.FALSE_ANSWER);
  }

  @Test
  void aContractsStateIsNotOneValidatorsToChoose() {
    for (int i = 0; i < 4; i++) {
      network.get(i).onRead = stateOf(i == 0 ? Hash.ofText("false") : TRUE_PIN);
    }
    assertThat(IntStream.range(0, 100).mapToObj(_ -> client.state(StateQuery.of(NAME), 0).join()))
        .allMatch(state -> state.deployment().equals(TRUE_PIN));
  }

  @Test
  void aLiarDoesNotRaiseTheHeightOfAPageOfState() {
    IntStream.range(1, 4).forEach(i -> network.get(i).onRead = stateOf(TRUE_PIN));
    network.get(0).onRead =
        Json.toBytes(Json.object("height", 999, "deployment", TRUE_PIN, "messages", List.of()));
    assertThat(IntStream.range(0, 100).mapToObj(_ -> client.state(StateQuery.of(NAME), 0).join()))
        .allMatch(state -> state.height() == 1);
  }

  @Test
  void norLowerItPastTheLeastThatWasAskedFor() {
    IntStream.range(1, 4).forEach(i -> network.get(i).onRead = stateOf(TRUE_PIN));
    network.get(0).onRead =
        Json.toBytes(Json.object("height", 0, "deployment", TRUE_PIN, "messages", List.of()));
    assertThat(IntStream.range(0, 100).mapToObj(_ -> client.state(StateQuery.of(NAME), 1).join()))
        .allMatch(state -> state.height() == 1);
  }

  @ParameterizedTest
  @CsvSource({"1", "999"})
  void anAgreedHeightLiesBetweenHonestOnes(int lie) {
    for (int i = 0; i < 4; i++) {
      network.get(i).onRead = answerAt(i == 0 ? lie : 50 + i);
    }
    for (int i = 0; i < 32; i++) {
      assertThat(client.state(StateQuery.of(NAME), 0).join().height()).isBetween(51L, 53L);
      assertThat(client.query(NAME, new ServiceQuery.Cells(List.of()), 0).join().height())
          .isBetween(51L, 53L);
    }
  }

  @Test
  void twoThatAreNeverAtOneHeightStillAgree() {
    reopen(Options.DEFAULT.withOnly(List.of(0, 1)));
    AtomicInteger height = new AtomicInteger(50);
    for (int i = 0; i < 2; i++) {
      network.get(i).routes =
          uri ->
              Optional.of(uri)
                  .filter(_ -> uri.getPath().endsWith("/state"))
                  .map(_ -> answerAt(height.incrementAndGet()));
    }
    assertThat(client.state(StateQuery.of(NAME), 0).join().height()).isBetween(51L, 53L);
  }

  /** It reads as a page of state, and as a service's answer. */
  private static byte[] answerAt(int height) {
    return Json.toBytes(
        Json.object(
            "height",
            height,
            "deployment",
            TRUE_PIN,
            "messages",
            List.of(),
            "value",
            true,
            "more",
            false));
  }

  @Test
  void stateThatKeepsChangingIsAskedForUntilTwoAgree() {
    for (int i = 0; i < 4; i++) {
      Hash own = Hash.ofText("as of validator " + i);
      AtomicInteger asked = new AtomicInteger();
      network.get(i).routes =
          uri ->
              Optional.of(uri)
                  .filter(_ -> uri.getPath().endsWith("/state"))
                  .map(_ -> stateOf(asked.incrementAndGet() < 3 ? own : TRUE_PIN));
    }
    assertThat(client.state(StateQuery.of(NAME), 0).join().deployment()).isEqualTo(TRUE_PIN);
  }

  @Test
  void halfASurrogatePairIsNotSigned() {
    String cut = "load \uD83D\uDE9A".substring(0, 6);
    Data inner = new Data.ListOf(List.of(new Data.Text(cut)));
    assertThatThrownBy(() -> network.deployment().argument("feeMax", inner))
        .isInstanceOf(MalformedException.class);
    assertThatThrownBy(() -> Draft.address(new Purse(DevelopmentPurses.purse(0, 0).policy(), cut)))
        .isInstanceOf(MalformedException.class);
  }

  private static byte[] stateOf(Hash deployment) {
    return Json.toBytes(Json.object("height", 1, "deployment", deployment, "messages", List.of()));
  }

  private void publish(int validator, Hash pin) {
    Encoder type = new Encoder();
    ChannelType.PLAIN.write(type);
    network.get(validator).onRead =
        Json.toBytes(
            Json.object(
                "deployment", pin, "type", Base64.getEncoder().encodeToString(type.toArray())));
  }

  private void reopen(Options options) {
    client.close();
    client = network.open(options);
  }
}
