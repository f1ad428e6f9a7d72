package tollgate.sim.world;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import tollgate.codec.Hash;
import tollgate.consensus.Message;
import tollgate.crypto.Ballot;
import tollgate.crypto.Votes;
import tollgate.protocol.Checkpoint;

/**
 * Watches all that honest validators say, and ends the run at the first contradiction. A double
 * vote is caught as it leaves, long before enough of them could make a fork.
 */
final class Referee {
  /** Honest clocks are up to 3 s fast, and a cut may be a little ahead of them. */
  private static final long AHEAD_MS_MAX = 4_000;

  private record Slot(Ballot.Kind kind, long view) {}

  private static final class Voter {
    private final Map<Slot, Hash> votes = new HashMap<>();
    private long highestView = -1;
    private long highestForgottenView = -1;
  }

  private final List<Voter> voters = new ArrayList<>();
  private final Map<Long, Hash> checkpoints = new HashMap<>();
  private byte[] lastFrame = {};
  private boolean isForkExpected;

  Referee(int size) {
    for (int member = 0; member < size; member++) {
      voters.add(new Voter());
    }
  }

  void expectFork() {
    isForkExpected = true;
  }

  void onWiped(int member) {
    Voter voter = voters.get(member);
    voter.highestForgottenView = voter.highestView;
  }

  /** A disk that is silently old may vote twice while the network is stalled: a stated limit. */
  void forgetVotesOf(int member) {
    voters.set(member, new Voter());
  }

  void onCertified(int member, Checkpoint checkpoint, long nowMs) {
    BrokenPromise.unless(
        checkpoint.timeMs() <= nowMs + AHEAD_MS_MAX,
        "time ran ahead of the clocks at height " + checkpoint.height());
    onResult(member, checkpoint.ballot());
  }

  @SuppressWarnings("ReferenceEquality") // A broadcast hands every peer the same array.
  void onSent(Member sender, byte[] frame) {
    if (frame == lastFrame || frame[0] >= Message.TAG_END) {
      return;
    }
    lastFrame = frame;
    switch (Message.fromFrame(frame)) {
      case Message.Vote vote -> onVotes(sender, vote.votes());
      case Message.Appeal appeal -> appeal.votes().forEach(votes -> onVotes(sender, votes));
      default -> {}
    }
  }

  private void onVotes(Member sender, Votes votes) {
    if (votes.count() != 1 || !votes.voters().get(sender.index())) {
      return;
    }
    if (votes.ballot().kind() != Ballot.Kind.CHECKPOINT) {
      onVote(sender.index(), votes.ballot());
    } else if (!sender.isTampered()) {
      onResult(sender.index(), votes.ballot());
    }
  }

  private void onVote(int member, Ballot ballot) {
    Voter voter = voters.get(member);
    long view = ballot.number();
    Hash earlier = voter.votes.putIfAbsent(new Slot(ballot.kind(), view), ballot.digest());
    if (earlier != null && !earlier.equals(ballot.digest())) {
      throw new BrokenPromise("validator " + member + " voted for two cuts in view " + view);
    }
    if (voter.votes.containsKey(new Slot(Ballot.Kind.SKIP, view))
        && voter.votes.containsKey(new Slot(Ballot.Kind.FINALIZE, view))) {
      throw new BrokenPromise("validator " + member + " both skipped and finalized view " + view);
    }
    if (view <= voter.highestForgottenView) {
      throw new BrokenPromise(
          "validator " + member + " voted in view " + view + ", which its lost disk had reached");
    }
    voter.highestView = Math.max(voter.highestView, view);
  }

  private void onResult(int member, Ballot checkpoint) {
    Hash first = checkpoints.putIfAbsent(checkpoint.number(), checkpoint.digest());
    if (first != null && !first.equals(checkpoint.digest()) && !isForkExpected) {
      throw new BrokenPromise(
          "history forked: validator " + member + " differs at height " + checkpoint.number());
    }
  }
}
