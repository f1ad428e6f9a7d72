package tollgate.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import tollgate.crypto.PublicKey;
import tollgate.kernel.Data;
import tollgate.kernel.Tariff;
import tollgate.machine.Budget;
import tollgate.protocol.DevelopmentPurses;
import tollgate.protocol.EmptyBlock;
import tollgate.protocol.Intent;
import tollgate.protocol.KeyLimits;
import tollgate.protocol.LimitedKey;
import tollgate.protocol.Movements;
import tollgate.protocol.Owner;
import tollgate.protocol.Owners;
import tollgate.protocol.Receipt;
import tollgate.state.KeyBook.Account;
import tollgate.state.KeyBook.Approval;
import tollgate.state.KeyBook.Limit;
import tollgate.state.KeyBook.Term;

/**
 * Seeded histories in which accounts own each other, replace owners, and add and revoke limited
 * keys, while signed payments lie about or wait in the ledger. A {@link KeyBook} says what may run.
 */
class AccountHistoriesTest {
  private static final int ACCOUNTS = 5;
  private static final int KEYS = 8;
  private static final String PAY =
      "param to: Address, amount: Nat\npurse wallet\natomic { deposit(draw(wallet, amount), to) }";

  @Test
  void onlyWhatTheBookAllowsRunsAndAllOfThatDoes() {
    Set<String> seen = new TreeSet<>();
    for (long seed = 1; seed <= Long.getLong("tollgate.histories", 6); seed++) {
      new History(seed, seen).run();
    }
    assertThat(seen)
        .containsExactly(
            "beyond the allowance",
            "change",
            "dismissed while it waited",
            "dropped",
            "limited payment",
            "other payee",
            "payment",
            "payment through an account",
            "rival change");
  }

  /**
   * A change has {@code next}, and the approval of its new owners. A limited payment has a {@code
   * limit}.
   */
  private record Signed(
      CheckedCut.Entry entry,
      Approval approval,
      @Nullable Limit limit,
      int payee,
      long amount,
      @Nullable Account next,
      @Nullable Approval joining) {}

  private static final class History {
    private final Exchange exchange =
        new Exchange(Budget.DEFAULT, Exchange.FUEL, Tariff.DEVELOPMENT);
    private final KeyBook book = new KeyBook();
    private final List<Signed> unsent = new ArrayList<>();
    private final long seed;
    private final Random random;
    private final Set<String> seen;
    private List<Signed> waiting = List.of();

    History(long seed, Set<String> seen) {
      this.seed = seed;
      this.random = new Random(seed);
      this.seen = seen;
      exchange.lifetimeMs = 500_000;
    }

    void run() {
      for (int round = 0; round < 50; round++) {
        exchange.nowMs += random.nextInt(1_000);
        for (int i = 0; i < 12; i++) {
          sign(random.nextInt(ACCOUNTS));
        }
        Collections.shuffle(unsent, random);
        List<Signed> sent = List.copyOf(unsent.subList(0, unsent.size() * 2 / 3));
        unsent.subList(0, sent.size()).clear();
        List<CheckedCut.Entry> entries = sent.stream().map(Signed::entry).toList();
        int half = entries.size() / 2;
        exchange.cutOf(List.of(entries.subList(0, half), entries.subList(half, entries.size())));
        judge(sent, exchange.ledger.checkpoint().timeMs());
      }
    }

    private void judge(List<Signed> sent, long timeMs) {
      List<Signed> all = new ArrayList<>(waiting);
      all.addAll(sent);
      List<Signed> delayed = new ArrayList<>();
      List<Signed> refused = new ArrayList<>();
      Map<Integer, Account> changed = new HashMap<>();
      for (Signed each : all) {
        boolean isDelayed = exchange.ledger.isDelayed(each.entry.authorized().id());
        boolean isAllowed = isAllowed(each, timeMs);
        assertThat(isDelayed || exchange.isAnswered(each.entry))
            .as("seed %d: %s", seed, each)
            .isEqualTo(isAllowed);
        if (!isAllowed) {
          seen.add(waiting.contains(each) ? "dismissed while it waited" : "dropped");
        } else if (isDelayed) {
          delayed.add(each);
        } else if (exchange.answer(each.entry).status() != Receipt.Status.EXECUTED) {
          refused.add(each);
        } else {
          onExecuted(each, timeMs, changed);
        }
      }
      refused.forEach(it -> onNotExecuted(it, timeMs, changed));
      changed.forEach(book::put);
      waiting = delayed;
    }

    private boolean isAllowed(Signed each, long timeMs) {
      if (each.limit != null) {
        return book.holdsAsLimited(each.approval, timeMs);
      }
      return book.holds(each.approval)
          && (each.next == null
              || (each.next.changes() == book.of(each.approval.account()).changes() + 1
                  && book.standsBehind(Objects.requireNonNull(each.joining))));
    }

    private void onExecuted(Signed each, long timeMs, Map<Integer, Account> changed) {
      if (each.next != null) {
        assertThat(changed.put(each.approval.account(), each.next)).isNull();
        seen.add("change");
      } else if (each.limit != null) {
        long used = each.amount + exchange.answer(each.entry).reductions();
        assertThat(book.spend(each.approval, used, timeMs))
            .as("seed %d", seed)
            .isLessThanOrEqualTo(each.limit.allowance());
        assertThat(each.payee).isEqualTo(each.limit.payee());
        seen.add("limited payment");
      } else {
        seen.add(
            each.entry.authorized().deployment().intent().clauses().seats().isEmpty()
                ? "payment"
                : "payment through an account");
      }
    }

    private void onNotExecuted(Signed each, long timeMs, Map<Integer, Account> changed) {
      Receipt receipt = exchange.answer(each.entry);
      if (each.next != null) {
        assertThat(changed).containsKey(each.approval.account());
        seen.add("rival change");
      } else if (each.payee
          != Objects.requireNonNull(each.limit, exchange.fate(each.entry)).payee()) {
        seen.add("other payee");
      } else {
        long demand = each.amount + receipt.bound() + Tariff.DEVELOPMENT.tokensFor(1);
        assertThat(book.spend(each.approval, 0, timeMs) + demand)
            .as("seed %d", seed)
            .isGreaterThan(each.limit.allowance());
        seen.add("beyond the allowance");
      }
    }

    private void sign(int account) {
      Account now = book.of(account);
      Approval approval =
          approval(account, now.owners(), now.threshold() - (random.nextInt(12) == 0 ? 1 : 0));
      int kind = random.nextInt(10);
      if (kind < 2) {
        signChange(approval, next(account, now));
      } else if (kind < 8 && !now.limited().isEmpty()) {
        int key = List.copyOf(now.limited().keySet()).get(random.nextInt(now.limited().size()));
        Limit limit = Objects.requireNonNull(now.limited().get(key));
        signPayment(approval(account, Map.of(key, limit.since()), 1), limit);
      } else {
        signPayment(approval, null);
      }
    }

    /** Only higher keys become owners, so there is no circle, and every account can go on. */
    private Account next(int account, Account now) {
      long since = now.changes() + 1;
      Map<Integer, Limit> limited = new TreeMap<>(now.limited());
      int key = KEYS + random.nextInt(2);
      int kind = random.nextInt(4);
      if (kind < 2) {
        limited.put(
            key,
            new Limit(
                since,
                exchange.nowMs + random.nextInt(12_000),
                30 + random.nextInt(60),
                random.nextInt(ACCOUNTS)));
      } else if (kind == 2) {
        limited.remove(key);
      } else {
        Map<Integer, Long> owners = new TreeMap<>();
        random
            .ints(1 + random.nextInt(3), account, KEYS)
            .forEach(it -> owners.put(it, now.owners().getOrDefault(it, since)));
        return new Account(
            since,
            1 + random.nextInt(owners.size()),
            owners,
            random.nextBoolean() ? limited : Map.of());
      }
      return new Account(since, now.threshold(), now.owners(), limited);
    }

    /** An account that is reached twice has one seat, so its first owners are taken. */
    private Approval approval(int account, Map<Integer, Long> owners, int count) {
      List<Integer> keys = new ArrayList<>(new TreeSet<>(owners.keySet()));
      Collections.shuffle(keys, random);
      return approval(account, owners, keys.subList(0, Math.max(1, count)), random.nextInt(8) > 0);
    }

    private Approval approval(
        int account, Map<Integer, Long> owners, List<Integer> keys, boolean follows) {
      Map<Term, Approval> by = new LinkedHashMap<>();
      for (int key : keys) {
        Account own = book.of(key);
        by.put(
            new Term(key, Objects.requireNonNull(owners.get(key))),
            key == account || own.changes() == 0 || !follows
                ? Approval.SIGNATURE
                : approval(
                    key,
                    own.owners(),
                    own.owners().keySet().stream().limit(own.threshold()).toList(),
                    true));
      }
      return new Approval(account, by);
    }

    private void signPayment(Approval approval, @Nullable Limit limit) {
      int payee = limit != null && random.nextInt(8) > 0 ? limit.payee() : random.nextInt(ACCOUNTS);
      long amount = 1L + random.nextInt(limit == null ? 3 : 20);
      CheckedCut.Entry plain =
          exchange.deploy(
              approval.account(),
              PAY,
              Exchange.address(Exchange.wallet(payee)),
              new Data.Int(amount));
      PublicKey name = publicKey(approval.account());
      CheckedCut.Entry entry =
          Resigning.with(
              plain,
              it ->
                  seated(
                      limit == null
                          ? it.approvedBy(name, ownersIn(approval))
                          : it.limitedTo(name, ownersIn(approval).getFirst()),
                      approval));
      unsent.add(new Signed(entry, approval, limit, payee, amount, null, null));
    }

    private void signChange(Approval given, Account next) {
      int account = given.account();
      List<Integer> newcomers =
          next.owners().keySet().stream()
              .filter(it -> Objects.equals(next.owners().get(it), next.changes()))
              .toList();
      Approval approval =
          approval(
              account,
              book.of(account).owners(),
              given.by().keySet().stream().map(Term::key).toList(),
              true);
      Approval joining = approval(account, next.owners(), newcomers, true);
      List<LimitedKey> limited = new ArrayList<>();
      next.limited()
          .forEach(
              (key, it) ->
                  limited.add(
                      new LimitedKey(
                          new Owner(publicKey(key), it.since()),
                          new KeyLimits(
                              it.untilMs(),
                              KeyBook.PERIOD_MS,
                              List.of(new KeyLimits.Allowance(Movements.TOKEN, it.allowance())),
                              false,
                              List.of(Exchange.wallet(it.payee()).address()),
                              List.of()))));
      List<Owner> keys =
          next.owners().entrySet().stream()
              .map(it -> new Owner(publicKey(it.getKey()), it.getValue()))
              .sorted(Comparator.comparing(Owner::key))
              .toList();
      Owners owners =
          new Owners(
              publicKey(account),
              next.changes(),
              next.threshold(),
              keys,
              limited,
              Optional.empty());
      CheckedCut.Entry entry =
          Resigning.with(
              exchange.deploy(account, EmptyBlock.PROGRAM, it -> it),
              it ->
                  seated(
                      seated(
                          it.approvedBy(owners.name(), ownersIn(approval)).changingTo(owners),
                          approval),
                      joining));
      unsent.add(new Signed(entry, approval, null, 0, 0, next, joining));
    }

    private static Intent seated(Intent intent, Approval approval) {
      for (Approval behind : approval.by().values()) {
        intent =
            behind.by().isEmpty()
                ? intent
                : seated(intent.through(publicKey(behind.account()), ownersIn(behind)), behind);
      }
      return intent;
    }

    private static List<Owner> ownersIn(Approval approval) {
      return approval.by().keySet().stream()
          .map(it -> new Owner(publicKey(it.key()), it.since()))
          .toList();
    }

    private static PublicKey publicKey(int key) {
      return DevelopmentPurses.key(key).publicKey();
    }
  }
}
