package tollgate.consensus;

import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import tollgate.codec.Hash;
import tollgate.crypto.Ballot;
import tollgate.crypto.Ballot.Kind;
import tollgate.crypto.Votes;

/** The voting rules, on which safety rests. Each vote is on disk before it leaves. */
final class Voter {
  private final Context context;
  private final Order order;
  private final VoteLog voteLog;
  private final OwnVotes ownVotes;
  private final VoteRecord record;
  private final Unrun unrun;
  private final NavigableMap<Long, Hash> notarizeVotes = new TreeMap<>();
  private final NavigableSet<Long> skipVotes = new TreeSet<>();
  private long lastFinalizeVote;

  Voter(
      Context context,
      Order order,
      VoteLog voteLog,
      OwnVotes ownVotes,
      VoteRecord record,
      Unrun unrun) {
    this.unrun = unrun;
    this.record = record;
    this.context = context;
    this.order = order;
    this.voteLog = voteLog;
    this.ownVotes = ownVotes;
  }

  /** Binds us to a vote, of this run or of an earlier one. */
  void remember(Ballot ballot) {
    switch (ballot.kind()) {
      case NOTARIZE -> notarizeVotes.put(ballot.number(), ballot.digest());
      case FINALIZE -> lastFinalizeVote = Math.max(lastFinalizeVote, ballot.number());
      case SKIP -> skipVotes.add(ballot.number());
      case CHECKPOINT -> {}
    }
  }

  /** A finalization shows that no skip at or below it in its term can ever be certified. */
  void onFinalization(long view) {
    notarizeVotes.headMap(view, true).clear();
    skipVotes.headSet(view, true).clear();
  }

  /** The first view, from the current one on, in which we have not voted for a cut. */
  long nextView() {
    long view = order.certificates().currentView();
    while (notarizeVotes.containsKey(view)) {
      view++;
    }
    return view;
  }

  /** Whether we may vote for a cut in {@link #nextView} now. */
  boolean isOpenToCuts() {
    long view = nextView();
    return view <= context.terms().reachOf(order.certificates().currentView())
        && view > order.chain().tip().cut().view()
        && !hasSkipped(view);
  }

  /** The cut that we voted for in a view. */
  Optional<Cut.Link> choiceIn(long view) {
    return Optional.ofNullable(notarizeVotes.get(view)).map(hash -> new Cut.Link(view, hash));
  }

  /**
   * Whether a cut in a view may build on a parent. Within reach of the last certificate, our own
   * vote stands in for the parent's notarization: if the child is notarized, then either some
   * honest voter saw the parent notarized, or so many voted for it that no rival can be.
   */
  boolean mayBuildOn(Cut.Link parent, long view) {
    Certificates certificates = order.certificates();
    boolean isNotarized =
        certificates.isNotarized(parent) || parent.equals(order.chain().tip().cut().link());
    return (isNotarized && certificates.areAllSkipped(parent.view(), view))
        || choiceIn(view - 1).filter(parent::equals).isPresent();
  }

  void voteOnProposals() {
    while (isOpenToCuts()) {
      Cut cut = order.chain().proposal(nextView());
      Optional<List<Block>> blocks = cut == null ? Optional.empty() : blocksIfValid(cut);
      if (cut == null || blocks.isEmpty()) {
        return;
      }
      voteLog.append(new VoteLog.Entry.Held(cut, blocks.get()));
      order.blocks().promise(cut);
      cast(new Ballot(Kind.NOTARIZE, cut.view(), cut.hash()));
    }
  }

  void voteToFinalize(long firstVotableView) {
    Certificates certificates = order.certificates();
    Cut.Link cut = certificates.newestNotarized();
    if (cut != null
        && cut.view() + 1 == certificates.currentView()
        && cut.view() > Math.max(lastFinalizeVote, certificates.finalView())
        && cut.view() >= firstVotableView
        && order.chain().get(cut) != null
        && !hasSkipped(cut.view())) {
      cast(new Ballot(Kind.FINALIZE, cut.view(), cut.hash()));
    }
  }

  /** Votes to skip the rest of the term. Our finalize votes all lie below the current view. */
  void voteToSkip() {
    long view = order.certificates().currentView();
    if (view > lastFinalizeVote
        && view > order.chain().tip().cut().view()
        && !skipVotes.contains(view)) {
      context.counters().count("skip_votes");
      cast(new Ballot(Kind.SKIP, view, Hash.ZERO));
    }
  }

  /** Whether a skip vote of ours covers a view. */
  boolean hasSkipped(long view) {
    Long skipped = skipVotes.floor(view);
    return skipped != null && context.terms().termOf(skipped) == context.terms().termOf(view);
  }

  private Optional<List<Block>> blocksIfValid(Cut cut) {
    Cut parent = order.chain().get(cut.parent());
    if (parent == null
        || !mayBuildOn(cut.parent(), cut.view())
        || cut.height() != parent.height() + 1
        || !order.clocks().allowsStep(parent.timeMs(), cut.timeMs())) {
      return Optional.empty();
    }
    return order
        .blocks()
        .getAll(cut.blocks())
        .filter(
            blocks ->
                !order.blocks().shunsAny(blocks)
                    && hasRisingSequences(cut)
                    && unrun.allows(cut, blocks, parent));
  }

  private boolean hasRisingSequences(Cut cut) {
    return order
        .chain()
        .sequencesAt(cut)
        .filter(sequences -> sequences.digest().equals(cut.content().sequences()))
        .isPresent();
  }

  private void cast(Ballot ballot) {
    remember(ballot);
    record.onCast(ballot);
    voteLog.append(new VoteLog.Entry.Cast(ballot));
    Votes vote = ownVotes.sign(ballot);
    voteLog.whenSynced(() -> record.onSynced(ballot));
    voteLog.whenSynced(() -> ownVotes.send(vote));
  }
}
