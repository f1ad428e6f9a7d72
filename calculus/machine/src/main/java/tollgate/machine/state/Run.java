package tollgate.machine.state;

import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;

/**
 * All that follows from accepting a deployment, or from one of its timers, until no task is left.
 * It is the only term that changes, and is stored only if it outlasts a cut.
 */
public final class Run implements Term {
  private final long serial;
  private final Hash deployment;
  private final long height;
  private final long timeMs;
  private final SortedSet<Long> retiring = new TreeSet<>();
  private @Nullable Account account;
  private long namesMade;

  // Derived from the other terms.
  final Map<Long, Term> terms = new HashMap<>();
  int tasks;

  /** Starts a deployment's first run, which has an account, or a timer's, which has none. */
  public Run(long serial, Hash deployment, long height, long timeMs, @Nullable Account account) {
    this.serial = serial;
    this.deployment = deployment;
    this.height = height;
    this.timeMs = timeMs;
    this.account = account;
  }

  static Run read(Decoder in) {
    Run run = new Run(in.nat(), in.hash(), in.nat(), in.nat(), in.bool() ? Account.read(in) : null);
    run.namesMade = in.nat();
    run.retiring.addAll(in.list(in.remaining(), Decoder::nat));
    return run;
  }

  void write(Encoder out) {
    out.nat(serial).hash(deployment).nat(height).nat(timeMs).bool(account != null);
    if (account != null) {
      account.write(out);
    }
    out.nat(namesMade).list(retiring, (author, next) -> next.nat(author));
  }

  @Override
  public long serial() {
    return serial;
  }

  /** It counts with its tasks. */
  @Override
  public long units() {
    return 0;
  }

  public Hash deployment() {
    return deployment;
  }

  public long height() {
    return height;
  }

  public long timeMs() {
    return timeMs;
  }

  /** What its fresh names derive from. */
  public Hash origin() {
    return account != null ? deployment : new Encoder().nat(serial).hash(deployment).digest();
  }

  /** The fate of the deployment's tokens as of the last cut. */
  public @Nullable Account account() {
    return account;
  }

  public void setAccount(Account account) {
    this.account = account;
  }

  public long namesMade() {
    return namesMade;
  }

  public void addNames(long count) {
    namesMade += count;
  }

  /** The serials of the retired authors whose names are to be cleared when this run ends. */
  public SortedSet<Long> retiring() {
    return retiring;
  }

  /** What it made that is still in the state, tasks aside, in no particular order. */
  public Collection<Term> terms() {
    return terms.values();
  }

  public boolean hasTasks() {
    return tasks > 0;
  }
}
