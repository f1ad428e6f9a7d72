package tollgate.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tollgate.codec.Bytes;
import tollgate.crypto.PublicKey;
import tollgate.crypto.SigningKey;
import tollgate.machine.Budget;
import tollgate.protocol.Authorized;
import tollgate.protocol.Deployment;
import tollgate.protocol.DevelopmentPurses;
import tollgate.protocol.EmptyBlock;
import tollgate.protocol.Guardians;
import tollgate.protocol.Intent;
import tollgate.protocol.Owner;
import tollgate.protocol.Owners;
import tollgate.protocol.Role;

/** However accounts come to own each other, some keys can sign for each. A sponsor pays for all. */
class OwnerCirclesTest {
  private static final SigningKey SPONSOR = DevelopmentPurses.key(0);
  private static final int GUARDIAN = 49;
  private static final List<SigningKey> KEYS =
      IntStream.rangeClosed(0, GUARDIAN).mapToObj(it -> DevelopmentPurses.key(100 + it)).toList();

  private final Exchange exchange = new Exchange(Budget.DEFAULT);

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 7})
  void theLastKeyStaysWhenAllOfARingLeaveInOneCut(int size) {
    formRing(size);
    var leaving = IntStream.range(0, size).mapToObj(it -> change(it, 1, (it + 1) % size)).toList();
    exchange.cutOf(List.of(leaving));

    assertThat(leaving).filteredOn(this::wasRefusedAsACircle).hasSize(1);
    assertThatKeysSignForAll(size);
  }

  @Test
  void norDoesARingCloseOverManyCutsThoughItIsLong() {
    int size = 40;
    formRing(size);
    IntStream.range(0, size - 1).forEach(it -> assertRuns(change(it, 1, it + 1)));
    CheckedCut.Entry last = change(size - 1, 1, 0);
    exchange.cut(last);
    assertThat(wasRefusedAsACircle(last)).isTrue();

    // No deployment has seats for the whole chain, so its key takes the accounts in steps.
    for (int account : new int[] {26, 13, 0}) {
      assertRuns(change(account, 1, size - 1));
    }
    assertThatKeysSignForAll(size);
  }

  @Test
  void aThresholdCannotRiseToNeedTheAccountItself() {
    formRing(2);
    assertRuns(change(1, 1, 0));
    CheckedCut.Entry both = change(0, 2, 0, 1);
    assertThat(Exchange.faults(exchange.dryRun(both))).containsExactly("no-right");
    exchange.cut(both);
    assertThat(wasRefusedAsACircle(both)).isTrue();
  }

  @Test
  void twoAccountsCannotHandThemselvesToEachOther() {
    var handovers = List.of(change(0, 1, 1), change(1, 1, 0));
    exchange.cutOf(List.of(handovers));

    assertThat(handovers).filteredOn(this::wasRefusedAsACircle).hasSize(1);
    assertThatKeysSignForAll(2);
  }

  @Test
  void norCanTheirGuardian() {
    List<Owners> proposed = new ArrayList<>();
    for (int account = 0; account < 2; account++) {
      Owners guarded = owners(name(account)).guardedBy(1, names(GUARDIAN), Guardians.DELAY_MS_MIN);
      assertRuns(change(guarded).orElseThrow());
      proposed.add(guarded.recoveredBy(1, names(1 - account)));
      List<Owner> guardian = List.of(new Owner(name(GUARDIAN), 0));
      assertRuns(recovery(proposed.getLast(), Role.GUARDIANS, guardian));
    }
    exchange.nowMs += Guardians.DELAY_MS_MIN;
    var finishing = proposed.stream().map(it -> recovery(it, Role.SUCCESSORS, it.keys())).toList();
    exchange.cutOf(List.of(finishing));

    assertThat(finishing).filteredOn(this::wasRefusedAsACircle).hasSize(1);
    assertThatKeysSignForAll(2);
  }

  /** The owner that is looked at first has its key deeper than the ledger looks. */
  @Test
  void anOwnerWithALongChainBehindItHoldsUpNoChange() {
    int far = IntStream.range(1, 4).boxed().min((a, b) -> name(a).compareTo(name(b))).orElseThrow();
    int near = far == 1 ? 2 : 1;
    assertRuns(change(0, 1, 0, far, near));
    assertRuns(change(far, 1, 4));
    IntStream.range(4, 44).forEach(it -> assertRuns(change(it, 1, it + 1)));
    Owners present = owners(name(0));
    Intent leaving =
        sponsored(name(0))
            .approvedBy(name(0), List.of(present.find(name(0)).orElseThrow()))
            .changingTo(present.replacedBy(1, names(far, near)));
    assertRuns(signed(leaving));
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void keysSignForEveryAccountWhateverAllChangeAtOnce(long seed) {
    int size = 5;
    Random random = new Random(seed);
    int circles = 0;
    for (int round = 0; round < 20; round++) {
      List<CheckedCut.Entry> changes = new ArrayList<>();
      for (int account = 0; account < size; account++) {
        int[] next = random.ints(1 + random.nextInt(3), 0, size).distinct().toArray();
        change(owners(name(account)).replacedBy(1 + random.nextInt(next.length), names(next)))
            .ifPresent(changes::add);
      }
      Collections.shuffle(changes, random);
      assertThat(exchange.cutOf(List.of(changes)).dropped()).isEmpty();
      circles += (int) changes.stream().filter(this::wasRefusedAsACircle).count();
      assertThatKeysSignForAll(size);
    }
    assertThat(circles).isPositive();
  }

  /** Each account is owned by its own key, and by the next account. */
  private void formRing(int size) {
    exchange.cutOf(
        List.of(
            IntStream.range(0, size).mapToObj(it -> change(it, 1, it, (it + 1) % size)).toList()));
  }

  private void assertThatKeysSignForAll(int size) {
    List<CheckedCut.Entry> uses = new ArrayList<>();
    for (int account = 0; account < size; account++) {
      Optional<CheckedCut.Entry> use = byOwners(sponsored(name(account)));
      assertThat(use).as("keys for account %d", account).isPresent();
      uses.add(use.orElseThrow());
    }
    exchange.cutOf(List.of(uses));
    assertThat(uses).extracting(exchange::fate).containsOnly("EXECUTED");
  }

  private void assertRuns(CheckedCut.Entry entry) {
    exchange.cut(entry);
    assertThat(exchange.fate(entry)).isEqualTo("EXECUTED");
  }

  private boolean wasRefusedAsACircle(CheckedCut.Entry entry) {
    return exchange.isAnswered(entry)
        && exchange.answer(entry).effects().faults().toString().contains("no key could sign");
  }

  private CheckedCut.Entry change(int account, int threshold, int... next) {
    return change(owners(name(account)).replacedBy(threshold, names(next))).orElseThrow();
  }

  private Optional<CheckedCut.Entry> change(Owners next) {
    return byOwners(sponsored(next.name()).changingTo(next));
  }

  private CheckedCut.Entry recovery(Owners next, Role role, List<Owner> keys) {
    Intent intent = sponsored(next.name()).changingTo(next).approvedAs(role, next.name(), keys);
    return seated(intent, keys, approvalsWithout(next.name())).orElseThrow();
  }

  private Optional<CheckedCut.Entry> byOwners(Intent intent) {
    PublicKey name = intent.signers().getFirst();
    Map<PublicKey, List<Owner>> approvals = approvalsWithout(name);
    return approvalOf(owners(name), approvals)
        .flatMap(it -> seated(intent.approvedBy(name, it), it, approvals));
  }

  /** Who can sign for each other account, in the order in which that came out. */
  private Map<PublicKey, List<Owner>> approvalsWithout(PublicKey absent) {
    List<Owners> all = KEYS.stream().map(it -> owners(it.publicKey())).toList();
    Map<PublicKey, List<Owner>> approvals = new LinkedHashMap<>();
    for (int known = -1; known < approvals.size(); ) {
      known = approvals.size();
      for (Owners each : all) {
        if (!each.name().equals(absent)) {
          approvalOf(each, approvals).ifPresent(it -> approvals.putIfAbsent(each.name(), it));
        }
      }
    }
    return approvals;
  }

  private static Optional<List<Owner>> approvalOf(
      Owners owners, Map<PublicKey, List<Owner>> approvals) {
    List<Owner> able =
        owners.keys().stream()
            .filter(it -> it.key().equals(owners.name()) || approvals.containsKey(it.key()))
            .limit(owners.threshold())
            .toList();
    return able.size() == owners.threshold() ? Optional.of(able) : Optional.empty();
  }

  /** Absent if a new owner cannot sign but through the account that it would join. */
  private static Optional<CheckedCut.Entry> seated(
      Intent intent, List<Owner> approvers, Map<PublicKey, List<Owner>> approvals) {
    List<PublicKey> open = new ArrayList<>();
    approvers.forEach(it -> open.add(it.key()));
    intent.change().ifPresent(next -> next.newcomers().forEach(it -> open.add(it.key())));
    open.removeIf(intent.signers().getFirst()::equals);
    if (!approvals.keySet().containsAll(open)) {
      return Optional.empty();
    }
    for (PublicKey name : List.copyOf(approvals.keySet()).reversed()) {
      List<Owner> behind = Objects.requireNonNull(approvals.get(name));
      if (open.contains(name) && !behind.equals(Owners.first(name).keys())) {
        intent = intent.through(name, behind);
        behind.forEach(it -> open.add(it.key()));
      }
    }
    return Optional.of(signed(intent));
  }

  private Intent sponsored(PublicKey name) {
    Intent like =
        exchange.deploy(0, EmptyBlock.PROGRAM, it -> it).authorized().deployment().intent();
    return Intent.builder(like.domain(), like.program(), like.window(), like.nonce())
        .signer(name)
        .signer(SPONSOR.publicKey())
        .purse(Exchange.main(0))
        .build();
  }

  private static CheckedCut.Entry signed(Intent intent) {
    Deployment deployment =
        Deployment.unsigned(intent)
            .withProgram(Bytes.wrap(EmptyBlock.PROGRAM.bytes()))
            .fundedBy(SPONSOR);
    for (SigningKey key : KEYS) {
      deployment = intent.keys().contains(key.publicKey()) ? deployment.fundedBy(key) : deployment;
    }
    return new CheckedCut.Entry(
        Authorized.check(deployment, intent.domain()).orThrow(), EmptyBlock.PROGRAM);
  }

  private Owners owners(PublicKey name) {
    Owners first = Owners.first(name);
    return exchange.ledger.proveOwners(first.address()).owners().orElse(first);
  }

  private static PublicKey name(int account) {
    return KEYS.get(account).publicKey();
  }

  private static List<PublicKey> names(int... accounts) {
    return IntStream.of(accounts).mapToObj(OwnerCirclesTest::name).toList();
  }
}
