package tollgate.machine.state;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;
import tollgate.codec.Invariant;
import tollgate.machine.state.TableKey.Part;
import tollgate.machine.value.Stack;

/**
 * The runs that wait for room and have no place in memory. Waiting is free, so there can be any
 * number of them. Each still has a task, which was paid for or lent, and that bounds the disk.
 *
 * <p>While there are none, no question here reads a page.
 */
final class ShelvedRuns {
  /** A run's place in the order in which room is lent. */
  record Turn(long turn, long serial) {
    boolean isBefore(Run run) {
      return turn != run.turn() ? turn < run.turn() : serial < run.serial();
    }
  }

  private final Pager pager;
  private final Tally tally;

  ShelvedRuns(Pager pager, Tally tally) {
    this.pager = pager;
    this.tally = tally;
  }

  long runsOf(Hash payer) {
    return tally.shelvedRuns == 0 ? 0 : numberAt(Pager.SHELVED_PAYERS, keyOf(payer));
  }

  /** The serial of a deployment's first run if that is here, or else {@link Term#NO_RUN}. */
  long firstRunOf(Hash deployment) {
    return tally.shelvedRuns == 0 ? Term.NO_RUN : numberAt(Pager.SHELVED_IDS, keyOf(deployment));
  }

  @Nullable Turn firstTurn() {
    if (tally.shelvedRuns == 0) {
      return null;
    }
    Table.Entry first = pager.table(Pager.SHELVED_TURNS).first(Part.KEPT.first(), 0);
    TableKey key = Objects.requireNonNull(first, "a shelved run has a turn").key();
    return new Turn(key.a(), key.b());
  }

  void add(Run run, Stack deposit) {
    pager.table(Pager.SHELVED_RUNS).put(Part.KEPT.at(run.serial()), new Stored(run, deposit));
    index(run, true);
  }

  /** Takes a run off the shelf, if it is there. */
  @Nullable Run take(long serial) {
    if (tally.shelvedRuns == 0
        || !(pager.table(Pager.SHELVED_RUNS).remove(Part.KEPT.at(serial))
            instanceof Stored stored)) {
      return null;
    }
    Invariant.check(tally.firstSerial != Long.MAX_VALUE, "only a cut brings a run back");
    Run run = (Run) stored.term();
    run.deposit = stored.depositOrNone();
    run.isStored = false;
    index(run, false);
    return run;
  }

  private void index(Run run, boolean isAdded) {
    int sign = isAdded ? 1 : -1;
    pager.table(Pager.SHELVED_TURNS).file(Part.KEPT.at(run.turn(), run.serial()), 0, isAdded);
    if (run.account() != null) {
      pager.table(Pager.SHELVED_IDS).file(keyOf(run.deployment()), run.serial(), isAdded);
    }
    long ofPayer = numberAt(Pager.SHELVED_PAYERS, keyOf(run.payer())) + sign;
    pager.table(Pager.SHELVED_PAYERS).file(keyOf(run.payer()), ofPayer, ofPayer > 0);
    tally.shelvedRuns += sign;
    tally.shelvedTasks += sign * run.tasks();
  }

  private long numberAt(long table, TableKey key) {
    return pager.table(table).get(key) instanceof Long number ? number : 0;
  }

  private static TableKey keyOf(Hash hash) {
    return Part.SOLE.at(hash.w0(), hash.w1(), hash.w2(), hash.w3());
  }
}
