package tollgate.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.protocol.Amount;
import tollgate.protocol.BalanceProof;
import tollgate.protocol.CertifiedBalance;
import tollgate.protocol.CertifiedCheckpoint;
import tollgate.protocol.CertifiedReceipt;
import tollgate.protocol.Charge;
import tollgate.protocol.Effects;
import tollgate.protocol.Movements;
import tollgate.protocol.Notes;
import tollgate.protocol.Receipt;
import tollgate.protocol.StateTree;
import tollgate.protocol.WholeRun;
import tollgate.schema.Balances;
import tollgate.schema.ErrorCode;
import tollgate.schema.History;
import tollgate.schema.Json;
import tollgate.schema.Problem;
import tollgate.schema.Shapes;

@Timeout(60)
class ReadTest {
  private static final Hash PURSE = Hash.ofText("purse");

  private final MockNetwork network = new MockNetwork(4);
  private final Client client = network.open(Options.DEFAULT);

  @AfterEach
  void close() {
    client.close();
    network.close();
  }

  @Test
  void aBalanceMustBeProvedRecentAndTheOneAskedFor() {
    long nowMs = System.currentTimeMillis();
    CertifiedCheckpoint current = certify(proof(PURSE, 70), nowMs, network.quorum());

    answer(0, proof(PURSE, 71), current);
    assertThat(problemOf(askFirst(0))).isEqualTo(ErrorCode.FALSE_ANSWER);
    answer(0, proof(PURSE, 71), certify(proof(PURSE, 71), nowMs, network.quorum() - 1));
    assertThat(problemOf(askFirst(0))).isEqualTo(ErrorCode.FALSE_ANSWER);
    answer(0, proof(Hash.ofText("another purse"), 70), current);
    assertThat(problemOf(askFirst(0))).isEqualTo(ErrorCode.FALSE_ANSWER);
    answer(0, proof(PURSE, 71), certify(proof(PURSE, 71), nowMs - 60_000, network.quorum()));
    assertThat(problemOf(askFirst(0))).isEqualTo(ErrorCode.NOT_READY);

    answer(0, proof(PURSE, 70), current);
    assertThat(problemOf(askFirst(10))).isEqualTo(ErrorCode.FALSE_ANSWER);
    assertThat(askFirst(9).join().proof().balance()).isEqualTo(70);
  }

  @Test
  void whatOneValidatorsAnswerTakesHoldsUpNoOther() {
    long nowMs = System.currentTimeMillis();
    CertifiedCheckpoint current = certify(proof(PURSE, 70), nowMs, network.quorum());
    answer(0, proof(PURSE, 70), current);
    answer(1, proof(PURSE, 70), current);
    Thread asker = Thread.currentThread();
    var mayGoOn = new CompletableFuture<Void>();
    var isHeld = new CompletableFuture<Boolean>();
    try {
      // A step that is added too late runs here, and not on the thread that read the answer.
      while (!isHeld.getNow(false)) {
        var read = client.validator(0).balance(PURSE, 0);
        var held = read.thenRun(() -> holdUnlessOn(asker, isHeld, mayGoOn));
        CompletableFuture.anyOf(held, isHeld).join();
      }
      assertThat(client.validator(1).balance(PURSE, 0)).succeedsWithin(Duration.ofSeconds(40));
    } finally {
      mayGoOn.complete(null);
    }
  }

  private static void holdUnlessOn(
      Thread asker, CompletableFuture<Boolean> isHeld, CompletableFuture<Void> mayGoOn) {
    if (!Thread.currentThread().equals(asker)) {
      isHeld.complete(true);
      mayGoOn.join();
    }
  }

  @Test
  void answersThatWaitToBeReadAreBounded() {
    var desk = new Desk();
    var mayGoOn = new CompletableFuture<Integer>();
    byte[] half = new byte[Desk.WAITING_BYTES_MAX / 2];
    var reads = Stream.generate(() -> desk.read(half, _ -> mayGoOn.join())).limit(3).toList();
    assertThat(problemOf(reads.get(2))).isEqualTo(ErrorCode.BUSY);
    mayGoOn.complete(1);
    reads.get(1).join();
    assertThat(desk.read(half, bytes -> bytes.length).join()).isEqualTo(half.length);
  }

  @Test
  void anAnswerWithMoreItemsThanAnyTrueOneIsNotBuilt() {
    int lines = History.ANSWER_ITEMS_MAX + 1;
    Encoder out = new Encoder().u8(1).u8(1).hash(PURSE).u8(0).nat(1).nat(1).hash(PURSE);
    network.get(0).onRead = out.raw(new byte[9]).nat(lines).raw(new byte[lines + 5]).toArray();
    Throwable thrown = client.validator(0).receipt(PURSE, 0).handle((_, it) -> it).join();
    assertThat(ApiException.problemOf(thrown).message()).contains("too many items");
  }

  @Test
  void aReadFindsTheOneHonestValidator() {
    network.get(0).stop();
    network.get(1).onRead = new byte[] {1, 2, 3};
    CertifiedCheckpoint current =
        certify(proof(PURSE, 70), System.currentTimeMillis(), network.quorum());
    answer(2, proof(PURSE, 1_000_000), current);
    answer(3, proof(PURSE, 70), current);
    CertifiedBalance balance =
        client.read(List.of(0, 1, 2, 3), validator -> validator.balance(PURSE, 0)).join();
    assertThat(balance.proof().balance()).isEqualTo(70);
  }

  @Test
  void aTrueReceiptAboutSomethingElseIsNotTakenForHistory() {
    History.Item stranger = new History.Item("1.0", network.receipt(PURSE, network.quorum()));
    network.get(0).onRead =
        new History(List.of(stranger), "1", false, 0).encode(new Encoder()).toArray();
    assertThat(problemOf(client.validator(0).history(Subject.purse(PURSE), "", 10)))
        .isEqualTo(ErrorCode.FALSE_ANSWER);
  }

  @Test
  void anOldReceiptIsFoundAtTheOneArchiveWithOrWithoutWaiting() {
    try (MockNetwork many = new MockNetwork(13)) {
      CertifiedReceipt proof = many.receipt(PURSE, many.quorum());
      for (int i = 1; i < 12; i++) {
        many.get(i).refuseReads(new Problem(ErrorCode.UNKNOWN, Problem.MAYBE_PRUNED, "not here"));
      }
      many.get(0).onRead =
          many.receipt(PURSE, Receipt.Status.FOLLOW_UP, many.quorum())
              .encode(new Encoder())
              .toArray();
      many.get(12).onRead = proof.encode(new Encoder()).toArray();
      for (int waitMs = 0; waitMs < 6; waitMs++) {
        try (Client fresh = many.open(Options.DEFAULT)) {
          assertThat(fresh.receipt(PURSE, waitMs).join().receipt()).isEqualTo(proof.receipt());
        }
      }
    }
  }

  @Test
  void aRunIsWholeOrNotGivenAtAll() {
    List<CertifiedReceipt> parts = IntStream.rangeClosed(1, 3).mapToObj(this::part).toList();
    IntStream.range(0, 4).forEach(liar -> network.get(liar).onRead = page(parts.get(0)));
    assertThat(problemOf(client.run(parts.getLast()))).isEqualTo(ErrorCode.PRUNED);

    network.get(3).onRead = page(parts.get(1), parts.get(0));
    WholeRun run = client.run(parts.getLast()).join().whole();
    assertThat(run.credits()).containsExactly(new Amount(PURSE, 21));
    assertThat(run.debits()).containsExactly(new Amount(PURSE, 30));
  }

  /** One of a run of three cuts. The second takes no step, so only its height shows it missing. */
  private CertifiedReceipt part(int height) {
    List<Amount> debits = height == 1 ? List.of(new Amount(PURSE, 30)) : List.of();
    Movements moved = new Movements(debits, List.of(new Amount(PURSE, 7)), height == 1 ? 9 : 0);
    Effects effects =
        new Effects(
            List.of(), List.of(), List.of(), List.of(), List.of(), new Notes(false, height - 1L));
    Receipt.Status status = height < 3 ? Receipt.Status.RUNNING : Receipt.Status.EXECUTED;
    return network.certify(
        new Receipt(PURSE, status, height, 1, PURSE, 9, 9, Charge.NONE, moved, effects, null),
        network.quorum());
  }

  private static byte[] page(CertifiedReceipt... receipts) {
    List<History.Item> items =
        Stream.of(receipts).map(each -> new History.Item("1.0", each)).toList();
    return new History(items, "1.0", false, 0).encode(new Encoder()).toArray();
  }

  @Test
  void aReadFailsOnceEveryValidatorHasForAllItsPatience() {
    IntStream.range(0, 4).forEach(i -> network.get(i).stop());
    try (Client hasty = network.open(Options.DEFAULT.withPatienceMs(300))) {
      assertThat(problemOf(hasty.balance(PURSE, 0))).isEqualTo(ErrorCode.UNREACHABLE);
    }
  }

  @Test
  void aLiarDoesNotPairWhatIsHeldWithAnOlderBalance() {
    for (long held : List.of(900L, 0L)) {
      for (int i = 0; i < 4; i++) {
        network.get(i).onRead = i == 0 ? holdings(8, 1_000, held) : holdings(9, 100, held);
      }
      assertThat(IntStream.range(0, 40).mapToObj(_ -> client.holdings(PURSE, 0).join()))
          .allMatch(it -> it.balance().proof().balance() == 100);
    }
  }

  @Test
  void norWithANewerOneThatHasItBack() {
    for (int i = 0; i < 4; i++) {
      network.get(i).onRead = i == 0 ? holdings(10, 1_000, 900) : holdings(9, 100, 900);
    }
    assertThat(IntStream.range(0, 40).mapToObj(_ -> client.holdings(PURSE, 0).join()))
        .allMatch(it -> it.balance().proof().balance() == 100);
  }

  @Test
  void aPurseThatHoldsNothingIsReadThoughEachCutChangesIt() {
    IntStream.range(0, 4).forEach(i -> network.get(i).onRead = holdings(9 + i, 100 + i, 0));
    assertThat(client.holdings(PURSE, 0).join().balance().proof().balance()).isBetween(101L, 103L);
  }

  private byte[] holdings(long height, long tokens, long held) {
    BalanceProof proof = proof(PURSE, tokens);
    long timeMs = System.currentTimeMillis();
    CertifiedCheckpoint certified =
        network.certify(height, timeMs, proof.stateRoot(), Hash.ZERO, network.quorum());
    var json = Shapes.of(new CertifiedBalance(proof, certified));
    json.putAll(Json.object("held", held, "holdings", List.of()));
    return Json.toBytes(json);
  }

  private CompletableFuture<CertifiedBalance> askFirst(long minHeight) {
    return client.validator(0).balance(PURSE, minHeight);
  }

  private void answer(int validator, BalanceProof proof, CertifiedCheckpoint certified) {
    network.get(validator).onRead =
        new Balances(List.of(proof), certified).encode(new Encoder()).toArray();
  }

  private CertifiedCheckpoint certify(BalanceProof proof, long timeMs, int voters) {
    return network.certify(9, timeMs, proof.stateRoot(), Hash.ZERO, voters);
  }

  private static BalanceProof proof(Hash address, long tokens) {
    BalanceProof.Branch root = new BalanceProof.Branch(0, List.of(Hash.ZERO, Hash.ZERO, Hash.ZERO));
    return new BalanceProof(
        address, List.of(root), List.of(new BalanceProof.Entry(StateTree.purseKey(PURSE), tokens)));
  }

  private static ErrorCode problemOf(CompletableFuture<?> read) {
    return read.handle((_, thrown) -> ApiException.problemOf(thrown).code()).join();
  }
}
