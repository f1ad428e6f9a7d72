package tollgate.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tollgate.codec.Bytes;
import tollgate.codec.Hash;
import tollgate.crypto.P256Key;
import tollgate.crypto.PublicKey;
import tollgate.crypto.SigningKey;
import tollgate.kernel.Data;
import tollgate.kernel.Tariff;
import tollgate.kernel.service.SignerRecord;
import tollgate.machine.Budget;
import tollgate.machine.edition.Edition;
import tollgate.protocol.Authorized;
import tollgate.protocol.Deployment;
import tollgate.protocol.DevelopmentPurses;
import tollgate.protocol.EmptyBlock;
import tollgate.protocol.Intent;
import tollgate.protocol.Owner;
import tollgate.protocol.Owners;
import tollgate.protocol.OwnersProof;
import tollgate.protocol.Receipt;
import tollgate.protocol.Seat;

/** An account keeps its address while its owners change. Each cut also runs on a restored copy. */
class RotationTest {
  private static final int USER = 1;
  private static final Owners FIRST = Owners.first(key(USER).publicKey());
  private static final String DEAR =
      "new go in { go!(99) | contract go(@n) = { if (n > 0) { go!(n - 1) } } }";

  private final Exchange exchange =
      new Exchange(Edition.RULES_8, Budget.DEFAULT, Exchange.FUEL, Tariff.DEVELOPMENT);

  @Test
  void theNewKeySpendsAndTheOldOneCannot() {
    Owners next = to(FIRST, 1, 10);
    CheckedCut.Entry signedBefore = payment(FIRST.keys());
    CheckedCut.Entry change = change(FIRST.keys(), next);
    assertThat(dropped(exchange.cut(change, payment(next.keys()))))
        .containsExactly(Dropped.Reason.UNAUTHORIZED);
    assertThat(exchange.answer(change).charge().held()).isEqualTo(SignerRecord.UNITS);

    Glimpse glimpse = exchange.ledger.glimpse().orElseThrow();
    assertThat(glimpse.isNew(signedBefore.authorized().deployment())).isFalse();

    CheckedCut.Entry byNewKey = payment(next.keys());
    Applied applied = exchange.cut(signedBefore, change, byNewKey);
    assertThat(dropped(applied))
        .containsExactly(Dropped.Reason.UNAUTHORIZED, Dropped.Reason.DUPLICATE);
    assertThat(applied.receipts())
        .extracting(Receipt::id)
        .containsExactly(byNewKey.authorized().id());
    assertThat(exchange.fate(byNewKey)).isEqualTo("EXECUTED");
    assertThat(exchange.dryRun(signedBefore).status()).isEqualTo(Receipt.Status.REFUSED);
  }

  @Test
  void aRevokedKeyCannotChainASecondChangeBehindTheFirst() {
    Owners next = to(FIRST, 1, 10);
    CheckedCut.Entry rival = change(FIRST.keys(), to(FIRST, 1, 11));
    Applied applied =
        exchange.cut(change(FIRST.keys(), next), rival, change(FIRST.keys(), to(next, 1, 12)));
    assertThat(dropped(applied)).containsExactly(Dropped.Reason.UNAUTHORIZED);
    assertThat(applied.receipts())
        .extracting(Receipt::status)
        .containsExactlyInAnyOrder(Receipt.Status.EXECUTED, Receipt.Status.FAULTED);
  }

  @Test
  void aKeyThatNeverSignedCannotBePassedOffAsKept() {
    Owners locked = new Owners(FIRST.name(), 1, 1, List.of(new Owner(key(10).publicKey(), 0)));
    assertThat(dropped(exchange.cut(change(FIRST.keys(), locked))))
        .containsExactly(Dropped.Reason.UNAUTHORIZED);
  }

  @Test
  void aKeyThatIsReplacedInItsOwnAccountIsReplacedInThoseThatListIt() {
    Owners firm = to(FIRST, 1, 10);
    exchange.cut(change(FIRST.keys(), firm));
    Owners ann = to(Owners.first(key(10).publicKey()), 2, 11, 12);
    replaceFirstKey(10, ann);
    CheckedCut.Entry byOldKey = payment(firm.keys());
    CheckedCut.Entry byBoth = through(payment(firm.keys()), new Seat(ann.name(), ann.keys()));
    assertThat(
            dropped(
                exchange.cut(
                    byOldKey,
                    change(firm.keys(), to(firm, 1, 13)),
                    through(payment(firm.keys()), new Seat(ann.name(), ann.keys().subList(0, 1))),
                    through(
                        payment(firm.keys()), new Seat(ann.name(), to(FIRST, 2, 13, 14).keys())),
                    byBoth)))
        .hasSize(4)
        .containsOnly(Dropped.Reason.UNAUTHORIZED);
    assertThat(exchange.fate(byBoth)).isEqualTo("EXECUTED");

    Owners ben = to(Owners.first(key(11).publicKey()), 1, 13);
    replaceFirstKey(11, ben);
    CheckedCut.Entry stale = through(payment(firm.keys()), new Seat(ann.name(), ann.keys()));
    CheckedCut.Entry deeper = through(stale, new Seat(ben.name(), ben.keys()));
    assertThat(dropped(exchange.cut(stale, deeper))).containsExactly(Dropped.Reason.UNAUTHORIZED);
    assertThat(exchange.fate(deeper)).isEqualTo("EXECUTED");
  }

  @Test
  void aReplacedKeyJoinsOnlyByItsOwnersAndNeverInACircle() {
    Owners ann = to(Owners.first(key(10).publicKey()), 1, USER, 11);
    replaceFirstKey(10, ann);
    CheckedCut.Entry byOldKey = change(FIRST.keys(), to(FIRST, 1, 10));
    assertThat(dropped(exchange.cut(byOldKey))).containsExactly(Dropped.Reason.UNAUTHORIZED);
    assertThatThrownBy(
            () -> through(byOldKey, new Seat(ann.name(), List.of(new Owner(FIRST.name(), 1)))))
        .hasMessageContaining("through itself");
    CheckedCut.Entry joining =
        through(byOldKey, new Seat(ann.name(), List.of(new Owner(key(11).publicKey(), 1))));
    exchange.cut(joining);
    assertThat(exchange.fate(joining)).isEqualTo("EXECUTED");
    // The first key is still an owner of its own owner, and has been revoked all the same.
    CheckedCut.Entry round =
        through(
            payment(to(FIRST, 1, 10).keys()),
            new Seat(ann.name(), List.of(new Owner(FIRST.name(), 1))));
    assertThat(dropped(exchange.cut(round))).containsExactly(Dropped.Reason.UNAUTHORIZED);
  }

  private void replaceFirstKey(int user, Owners next) {
    exchange.cut(
        exchange.deploy(
            2,
            Exchange.example("transfer.rho"),
            Exchange.address(DevelopmentPurses.purse(user, 0)),
            new Data.Int(200)));
    CheckedCut.Entry plain = exchange.deploy(user, EmptyBlock.PROGRAM, it -> it);
    CheckedCut.Entry change = signed(plain, intentOf(plain).changingTo(next));
    exchange.cut(change);
    assertThat(exchange.fate(change)).isEqualTo("EXECUTED");
  }

  private static CheckedCut.Entry through(CheckedCut.Entry entry, Seat seat) {
    return signed(entry, intentOf(entry).through(seat.name(), seat.approvers()));
  }

  @Test
  void everyOneOfManyReplacedKeysIsKnownWheneverTheRollIsRead() {
    List<CheckedCut.Entry> stale = new ArrayList<>();
    for (int count : new int[] {1, 62, 2, 63, 130}) {
      List<CheckedCut.Entry> changes = new ArrayList<>();
      for (int i = 0; i < count; i++) {
        SigningKey first = key(100 + stale.size());
        changes.add(
            sponsored(first, it -> it.changingTo(to(Owners.first(first.publicKey()), 1, USER))));
        stale.add(sponsored(first, it -> it));
      }
      exchange.cutOf(List.of(changes));
      assertThat(dropped(exchange.cutOf(List.of(stale))))
          .hasSameSizeAs(stale)
          .containsOnly(Dropped.Reason.UNAUTHORIZED);
    }
  }

  private CheckedCut.Entry sponsored(SigningKey caller, UnaryOperator<Intent> more) {
    Intent like = intentOf(exchange.deploy(USER, EmptyBlock.PROGRAM, it -> it));
    Intent intent =
        more.apply(
            Intent.builder(like.domain(), like.program(), like.window(), like.nonce())
                .signer(caller.publicKey())
                .signer(FIRST.name())
                .purse(Exchange.main(USER))
                .build());
    Deployment signed =
        Deployment.unsigned(intent)
            .withProgram(Bytes.wrap(EmptyBlock.PROGRAM.bytes()))
            .fundedBy(caller)
            .fundedBy(key(USER));
    return new CheckedCut.Entry(
        Authorized.check(signed, like.domain()).orThrow(), EmptyBlock.PROGRAM);
  }

  @Test
  void aDelayedCallGoesWithItsKey() {
    CheckedCut.Entry auction = exchange.auction("lot", 60_000);
    CheckedCut.Entry bid = exchange.bid(USER, "lot", auction, 500);
    exchange.cut(bid);
    assertThat(exchange.ledger.delayedCount()).isOne();
    exchange.cut(change(FIRST.keys(), to(FIRST, 1, 10)));
    exchange.cut(auction);
    exchange.cut();
    assertThat(exchange.ledger.delayedCount()).isZero();
    assertThat(exchange.isAnswered(bid)).isFalse();
  }

  @Test
  void aQueuedCallIsRefusedAtNoCharge() {
    List<CheckedCut.Entry> calls =
        IntStream.range(0, 1_500).mapToObj(_ -> exchange.deploy(USER, DEAR)).toList();
    CheckedCut.Entry change = change(FIRST.keys(), to(FIRST, 1, 10));
    exchange.cutOf(List.of(List.of(change), calls));
    assertThat(exchange.fate(change)).isEqualTo("EXECUTED");
    List<CheckedCut.Entry> waiting =
        calls.stream().filter(it -> exchange.ledger.isDelayed(it.authorized().id())).toList();
    exchange.settle();
    assertThat(waiting)
        .isNotEmpty()
        .extracting(exchange::answer)
        .allMatch(it -> it.refusal() != null && it.movements().debits().isEmpty());
  }

  @Test
  void aKeyIsRevokedThoughTheLedgerIsFull() {
    Exchange small =
        new Exchange(Budget.DEFAULT, Exchange.FUEL, new Tariff(1, Tariff.CAPACITY_BYTES_MIN));
    ServiceStory story = new ServiceStory(small);
    var hoard =
        story.deploy(
            "hoard",
            "ends never { cell n: Nat\n table rows: Nat -> Nat\n method add() { n += 1; rows.put(n, 0) } }");
    Owners second = to(FIRST, 1, 10);
    small.cut(change(FIRST.keys(), second));
    for (int rows = 0;
        story.call(2, "hoard.add()", hoard).status() == Receipt.Status.EXECUTED;
        rows++) {
      assertThat(rows).isLessThan(300);
    }
    exchange.nowMs = small.nowMs;
    CheckedCut.Entry revocation = change(second.keys(), to(second, 2, 11, 12, 13));
    small.cut(revocation);
    assertThat(small.fate(revocation)).isEqualTo("EXECUTED");
  }

  @Test
  void aP256KeySignsFromRules8On() {
    P256Key key = new P256Key(Hash.ofText("phone").toBytes());
    Exchange old = new Exchange(Edition.RULES_7, Budget.DEFAULT, Exchange.FUEL, Tariff.DEVELOPMENT);
    CheckedCut.Entry plain = exchange.deploy(USER, EmptyBlock.PROGRAM, it -> it);
    Intent intent =
        Intent.builder(
                intentOf(plain).domain(), EmptyBlock.PROGRAM.hash(), intentOf(plain).window(), 0)
            .signer(FIRST.name())
            .signer(key.publicKey())
            .purse(Exchange.main(USER))
            .build();
    Deployment both =
        Deployment.unsigned(intent)
            .withProgram(Bytes.wrap(EmptyBlock.PROGRAM.bytes()))
            .signedBy(key(USER))
            .signedBy(key);
    CheckedCut.Entry entry =
        new CheckedCut.Entry(
            Authorized.check(Deployment.read(both.toBytes()).orThrow(), intent.domain()).orThrow(),
            EmptyBlock.PROGRAM);
    assertThat(dropped(old.cut(entry))).containsExactly(Dropped.Reason.INVALID);
    exchange.cut(entry);
    assertThat(exchange.fate(entry)).isEqualTo("EXECUTED");
  }

  @Test
  void earlierRulesLeaveAChangeOut() {
    Exchange old = new Exchange(Edition.RULES_7, Budget.DEFAULT, Exchange.FUEL, Tariff.DEVELOPMENT);
    assertThat(dropped(old.cut(change(FIRST.keys(), to(FIRST, 1, 10)))))
        .containsExactly(Dropped.Reason.INVALID);
  }

  @Test
  void theMostOwnersAreProvedAndSoIsTheirAbsence() {
    OwnersProof before = exchange.ledger.proveOwners(FIRST.address());
    assertThat(before.owners()).isEmpty();
    assertThat(before.isIn(exchange.ledger.checkpoint().stateRoot())).isTrue();
    Owners next = to(FIRST, 8, IntStream.range(10, 18).toArray());
    exchange.cut(change(FIRST.keys(), next));
    Hash root = exchange.ledger.checkpoint().stateRoot();
    OwnersProof after = exchange.ledger.proveOwners(FIRST.address());
    assertThat(after.owners()).contains(next);
    assertThat(after.isIn(root)).isTrue();
    assertThat(Tariff.units(after.record().length())).isLessThanOrEqualTo(SignerRecord.UNITS);
    assertThat(
            new OwnersProof(FIRST.address(), Bytes.EMPTY, after.branches(), after.leaf())
                .isIn(root))
        .isFalse();
  }

  /** The model knows only who has been an owner ever since each payment was signed. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void onlyWhatTodaysOwnersSignedSinceTheyJoinedRuns(long seed) {
    Random random = new Random(seed);
    Owners owners = FIRST;
    Map<CheckedCut.Entry, Set<PublicKey>> unsent = new LinkedHashMap<>();
    Set<CheckedCut.Entry> voided = new HashSet<>();
    for (int round = 0; round < 25; round++) {
      for (int i = 0; i < 3; i++) {
        List<Owner> some =
            owners.keys().subList(random.nextInt(owners.keys().size()), owners.keys().size());
        unsent.put(payment(some), new HashSet<>(some.stream().map(Owner::key).toList()));
      }
      int[] users = random.ints(1 + random.nextInt(4), USER, USER + 4).distinct().toArray();
      Owners next = to(owners, 1 + random.nextInt(users.length), users);
      List<CheckedCut.Entry> sent =
          new ArrayList<>(unsent.keySet().stream().filter(_ -> random.nextBoolean()).toList());
      exchange.cutOf(List.of(sent, List.of(change(owners.keys(), next))));
      for (CheckedCut.Entry entry : sent) {
        int signatures = Objects.requireNonNull(unsent.remove(entry)).size();
        assertThat(exchange.isAnswered(entry))
            .isEqualTo(!voided.contains(entry) && signatures >= owners.threshold());
      }
      List<PublicKey> staying = IntStream.of(users).mapToObj(it -> key(it).publicKey()).toList();
      unsent.keySet().stream()
          .filter(it -> !staying.containsAll(unsent.get(it)))
          .forEach(voided::add);
      owners = next;
    }
  }

  private static SigningKey key(int user) {
    return DevelopmentPurses.key(user);
  }

  private static Owners to(Owners present, int threshold, int... users) {
    return present.replacedBy(
        threshold, IntStream.of(users).mapToObj(it -> key(it).publicKey()).toList());
  }

  private static List<Dropped.Reason> dropped(Applied applied) {
    return applied.dropped().stream().map(Dropped::reason).toList();
  }

  private CheckedCut.Entry payment(List<Owner> approvers) {
    CheckedCut.Entry plain = exchange.transfer(USER, 2, 5);
    return signed(plain, intentOf(plain).approvedBy(FIRST.name(), approvers));
  }

  private CheckedCut.Entry change(List<Owner> approvers, Owners next) {
    CheckedCut.Entry plain = exchange.deploy(USER, EmptyBlock.PROGRAM, it -> it);
    return signed(plain, intentOf(plain).approvedBy(FIRST.name(), approvers).changingTo(next));
  }

  private static Intent intentOf(CheckedCut.Entry entry) {
    return entry.authorized().deployment().intent();
  }

  private static CheckedCut.Entry signed(CheckedCut.Entry like, Intent intent) {
    return Resigning.with(like, _ -> intent);
  }
}
