package tollgate.state;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Who may sign for whom, as the manual says it. It knows keys by number, and none of the ledger.
 */
final class KeyBook {
  /** A key's term as an owner, or as a limited key. Each new term has a new number. */
  record Term(int key, long since) {}

  record Limit(long since, long untilMs, long allowance, int payee) {}

  record Account(
      long changes, int threshold, Map<Integer, Long> owners, Map<Integer, Limit> limited) {}

  /** Some owners of an account. Each has signed with its own key, or by such an approval itself. */
  record Approval(int account, Map<Term, Approval> by) {
    static final Approval SIGNATURE = new Approval(-1, Map.of());
  }

  private record Spending(int account, Term term, long period) {}

  static final long PERIOD_MS = 5_000;

  private final Map<Integer, Account> accounts = new HashMap<>();
  private final Map<Spending, Long> spent = new HashMap<>();

  Account of(int account) {
    return accounts.getOrDefault(
        account, new Account(0, 1, new TreeMap<>(Map.of(account, 0L)), Map.of()));
  }

  void put(int account, Account next) {
    accounts.put(account, next);
  }

  boolean holds(Approval approval) {
    Account account = of(approval.account);
    return approval.by.size() >= account.threshold
        && approval.by.keySet().stream()
            .allMatch(it -> account.owners.getOrDefault(it.key, -1L) == it.since)
        && standsBehind(approval);
  }

  /** Whether those who have signed are, today, the ones that it lists. */
  boolean standsBehind(Approval approval) {
    List<Approval> inner = new ArrayList<>();
    approval.by.forEach(
        (term, behind) -> {
          if (term.key != approval.account) {
            inner.add(
                behind.by.isEmpty()
                    ? new Approval(term.key, Map.of(new Term(term.key, 0), Approval.SIGNATURE))
                    : behind);
          }
        });
    return inner.stream().allMatch(this::holds);
  }

  boolean holdsAsLimited(Approval approval, long timeMs) {
    Term term = approval.by.keySet().iterator().next();
    Limit limit = of(approval.account).limited.get(term.key);
    return limit != null
        && limit.since == term.since
        && timeMs <= limit.untilMs
        && standsBehind(approval);
  }

  /** Adds to what a limited key has spent in the period of a time, and gives the sum. */
  long spend(Approval approval, long amount, long timeMs) {
    return spent.merge(
        new Spending(approval.account, approval.by.keySet().iterator().next(), timeMs / PERIOD_MS),
        amount,
        Long::sum);
  }
}
