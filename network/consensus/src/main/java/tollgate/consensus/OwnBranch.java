package tollgate.consensus;

import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import tollgate.consensus.VoteLog.Entry;
import tollgate.crypto.Ballot;

/**
 * Sorts out a vote log after a fork, when operators have chosen this disk's branch. Before it
 * stopped, the validator may have taken the other branch's certificates for news, and have voted to
 * skip the views that follow them. No cut could ever join those to its own.
 */
final class OwnBranch {
  private OwnBranch() {}

  /** Of the entries before the last fork, only those stay that follow from the tip. */
  static List<Entry> of(List<Entry> entries, Cut tip, Terms terms) {
    List<Entry> before = entries.subList(0, entries.lastIndexOf(new Entry.Forked()) + 1);
    Set<Cut.Link> held = new HashSet<>();
    for (Entry entry : before) {
      if (entry instanceof Entry.Held it) {
        held.add(it.cut().link());
      }
    }
    List<Ballot> certified =
        before.stream()
            .filter(Entry.Certified.class::isInstance)
            .map(entry -> ((Entry.Certified) entry).votes().ballot())
            .sorted(Comparator.comparingLong(Ballot::number))
            .toList();
    long reached = tip.view() + 1;
    for (Ballot ballot : certified) {
      if (follows(ballot, tip, held, reached)) {
        reached = Math.max(reached, terms.viewAfter(ballot));
      }
    }
    long view = reached;
    Stream<Entry> own =
        before.stream()
            .filter(
                entry ->
                    switch (entry) {
                      case Entry.Cast it -> follows(it.ballot(), tip, held, view);
                      case Entry.Certified it -> follows(it.votes().ballot(), tip, held, view);
                      default -> true;
                    });
    return Stream.concat(own, entries.stream().skip(before.size())).toList();
  }

  private static boolean follows(Ballot ballot, Cut tip, Set<Cut.Link> held, long view) {
    return ballot.kind() == Ballot.Kind.SKIP
        ? ballot.number() <= view
        : ballot.number() <= tip.view()
            || held.contains(new Cut.Link(ballot.number(), ballot.digest()));
  }
}
