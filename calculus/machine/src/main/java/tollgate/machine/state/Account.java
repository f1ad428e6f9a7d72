package tollgate.machine.state;

import java.util.Arrays;
import java.util.List;
import java.util.function.ObjLongConsumer;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.kernel.check.Instance;

/** What has become of the tokens that were debited for one deployment. */
public final class Account {
  /** The ways in which tokens stop being the deployment's. */
  public enum Fate {
    SPENT,
    RETURNED,
    PAID
  }

  private static final int FATES = Fate.values().length;

  private final Hash[] purses;
  private final long[] held;
  private final long[] settled;

  private Account(Hash[] purses, long[] held, long[] settled) {
    this.purses = purses;
    this.held = held;
    this.settled = settled;
  }

  /** An account that holds all that was demanded. */
  public static Account of(List<Instance.Claim> demand) {
    Account account = empty(demand.size());
    for (int i = 0; i < demand.size(); i++) {
      account.purses[i] = demand.get(i).purse();
      account.held[i] = demand.get(i).amount();
    }
    return account;
  }

  static Account read(Decoder in) {
    Account account = empty(in.count(in.remaining()));
    for (int i = 0; i < account.purses.length; i++) {
      account.purses[i] = in.hash();
      account.held[i] = in.nat();
    }
    Arrays.setAll(account.settled, _ -> in.nat());
    return account;
  }

  private static Account empty(int purses) {
    return new Account(new Hash[purses], new long[purses], new long[FATES]);
  }

  void write(Encoder out) {
    out.nat(purses.length);
    for (int i = 0; i < purses.length; i++) {
      out.hash(purses[i]).nat(held[i]);
    }
    Arrays.stream(settled).forEach(out::nat);
  }

  /** The purse that pays its fuel. */
  Hash payer() {
    return purses[0];
  }

  /** The purses that were debited, the payer first. */
  public List<Hash> purses() {
    return List.of(purses);
  }

  public Account copy() {
    return new Account(purses, held.clone(), settled.clone());
  }

  public void settle(Hash home, long count, Fate fate) {
    held[Arrays.asList(purses).indexOf(home)] -= count;
    settled[fate.ordinal()] += count;
  }

  /**
   * The deposit for a queued deployment's id was debited before its run began, yet rules 8 settle
   * its refund here. This takes that back, if the payer's part would otherwise be negative.
   */
  public void dropForeignRefund() {
    if (held.length > 0 && held[0] < 0) {
      settled[Fate.RETURNED.ordinal()] += held[0];
      held[0] = 0;
    }
  }

  public long total(Fate fate) {
    return settled[fate.ordinal()];
  }

  public long held() {
    long total = 0;
    for (long count : held) {
      total += count;
    }
    return total;
  }

  /** Reports how many it still holds from each purse. */
  public void forEachHeld(ObjLongConsumer<Hash> action) {
    for (int i = 0; i < purses.length; i++) {
      action.accept(purses[i], held[i]);
    }
  }
}
