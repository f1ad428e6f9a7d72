package tollgate.load;

import java.util.List;
import tollgate.codec.Hash;
import tollgate.crypto.Domain;
import tollgate.protocol.Admitted;
import tollgate.protocol.Authorized;
import tollgate.protocol.Deployment;
import tollgate.protocol.Genesis;
import tollgate.state.Applied;
import tollgate.state.CheckedCut;
import tollgate.state.Ledger;
import tollgate.state.Rulebook;
import tollgate.state.store.Storage;

/** A ledger in memory with development purses, and a clock that the test moves. */
public final class Desk {
  public static final Domain DOMAIN = new Domain(Hash.ofText("desk"), 0);
  public static final long START_MS = 1_800_000_000_000L;
  public static final int PURSES = 400;

  private final Ledger ledger;
  private long nowMs = START_MS;

  public Desk() {
    this(Rulebook.CURRENT);
  }

  public Desk(Rulebook rules) {
    ledger = Ledger.create(Genesis.forDevelopment(PURSES), rules, Storage.MEMORY);
  }

  public Ledger ledger() {
    return ledger;
  }

  public long nowMs() {
    return nowMs;
  }

  /** Applies one cut, {@code afterMs} after the last. */
  public Applied cut(long afterMs, List<Deployment> deployments) {
    nowMs += afterMs;
    List<CheckedCut.Entry> entries = deployments.stream().map(Desk::checked).toList();
    long height = ledger.checkpoint().height() + 1;
    return ledger.apply(
        new CheckedCut(height, Hash.ZERO, nowMs, List.of(new CheckedCut.Lane(0, entries))));
  }

  private static CheckedCut.Entry checked(Deployment deployment) {
    return new CheckedCut.Entry(
        Authorized.check(deployment, DOMAIN).orThrow(), Admitted.program(deployment).orThrow());
  }
}
