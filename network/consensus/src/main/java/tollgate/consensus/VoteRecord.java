package tollgate.consensus;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import tollgate.crypto.Ballot;
import tollgate.crypto.Votes;

/**
 * The votes that we know we cast. Any other with our signature was cast by an earlier run that our
 * disk has forgotten, or by another process with our key.
 */
final class VoteRecord {
  private final int self;
  private final Set<Ballot> cast;
  private final Consumer<Ballot> trace;

  /** The record is whole above this view. */
  private long floorView;

  private long syncedView;

  VoteRecord(int self, long finalView, List<Ballot> restored, Consumer<Ballot> trace) {
    this.trace = trace;
    this.self = self;
    this.floorView = finalView;
    this.cast = new HashSet<>(restored);
  }

  void onCast(Ballot ballot) {
    cast.add(ballot);
  }

  void onSynced(Ballot ballot) {
    syncedView = Math.max(syncedView, ballot.number());
    trace.accept(ballot);
  }

  /** The highest view of this run's votes that are on disk. */
  long syncedView() {
    return syncedView;
  }

  void forgetUpTo(long view) {
    floorView = Math.max(floorView, view);
    cast.removeIf(ballot -> ballot.number() <= floorView);
  }

  /** Whether these name us for a ballot that we do not remember. */
  boolean lacks(Votes votes) {
    return votes.voters().get(self) && lacks(votes.ballot());
  }

  boolean lacks(Ballot ballot) {
    return ballot.kind() != Ballot.Kind.CHECKPOINT
        && ballot.number() > floorView
        && !cast.contains(ballot);
  }

  /** Whether we remember nothing of a view or any later one. */
  boolean endsBelow(long view) {
    return view > floorView && cast.stream().allMatch(ballot -> ballot.number() < view);
  }
}
