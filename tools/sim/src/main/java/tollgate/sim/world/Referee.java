package tollgate.sim.world;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.consensus.Message;
import tollgate.crypto.Ballot;
import tollgate.crypto.Votes;
import tollgate.host.Disk;
import tollgate.protocol.Checkpoint;

/**
 * Watches all that honest validators say, and ends the run at the first contradiction. A double
 * vote is caught as it leaves, long before enough of them could make a fork.
 */
public final class Referee {
  /** Honest clocks are up to 3 s fast, and a cut may be a little ahead of them. */
  private static final long AHEAD_MS_MAX = 4_000;

  private record Slot(Ballot.Kind kind, long view) {}

  private static final class Voter {
    private final Map<Slot, Hash> votes = new HashMap<>();
    private @Nullable Ballot lastVote;
    private long highestView = -1;
    private long highestForgottenView = -1;
  }

  private final List<Voter> voters = new ArrayList<>();
  private final Map<Long, Hash> checkpoints = new HashMap<>();
  private final Map<Hash, Long> heightsOfCutsWithBlocks = new HashMap<>();
  private long lastHeightWithBlocks;
  private byte[] lastFrame = {};
  private boolean isForkExpected;

  public Referee(int size) {
    for (int member = 0; member < size; member++) {
      voters.add(new Voter());
    }
  }

  /** Among the cuts that anyone has voted to finalize. */
  public long lastHeightWithBlocks() {
    return lastHeightWithBlocks;
  }

  void expectFork() {
    isForkExpected = true;
  }

  /**
   * The last vote that a member sent must be in its log, unless the log's start has been pruned.
   */
  void onPowerCut(int member, Disk disk) {
    Ballot last = voters.get(member).lastVote;
    if (last == null || !disk.names().contains("votes-v1-" + "0".repeat(19))) {
      return;
    }
    // A vote's record is a version, the tag 1, and the ballot.
    String record = asText(last.encode(new Encoder().u8(1).u8(1)).toArray());
    BrokenPromise.unless(
        disk.names().stream()
            .filter(name -> name.startsWith("votes-v"))
            .map(disk::open)
            .anyMatch(file -> asText(file.read(0, (int) file.size())).contains(record)),
        "validator " + member + " sent a vote that a power cut then took from its disk");
  }

  private static String asText(byte[] bytes) {
    return new String(bytes, StandardCharsets.ISO_8859_1);
  }

  public void onWiped(int member) {
    Voter voter = voters.get(member);
    voter.highestForgottenView = voter.highestView;
    voter.lastVote = null;
  }

  /** A disk that is silently old may vote twice while the network is stalled: a stated limit. */
  public void forgetVotesOf(int member) {
    voters.set(member, new Voter());
  }

  void forgetSkipsOf(int member, long aboveView) {
    voters
        .get(member)
        .votes
        .keySet()
        .removeIf(it -> it.kind() == Ballot.Kind.SKIP && it.view() > aboveView);
  }

  void onCertified(int member, Checkpoint checkpoint, long nowMs) {
    BrokenPromise.unless(
        checkpoint.timeMs() <= nowMs + AHEAD_MS_MAX,
        "time ran ahead of the clocks at height " + checkpoint.height());
    onResult(member, checkpoint.ballot());
  }

  @SuppressWarnings("ReferenceEquality") // A broadcast hands every peer the same array.
  public void onSent(int sender, boolean isTampered, byte[] frame) {
    if (frame == lastFrame || frame[0] >= Message.TAG_END) {
      return;
    }
    lastFrame = frame;
    switch (Message.fromFrame(frame)) {
      case Message.Vote vote -> onVotes(sender, isTampered, vote.votes());
      case Message.Proposal proposal when !proposal.cut().blocks().isEmpty() ->
          heightsOfCutsWithBlocks.put(proposal.cut().hash(), proposal.cut().height());
      case Message.Appeal appeal ->
          appeal.votes().forEach(votes -> onVotes(sender, isTampered, votes));
      default -> {}
    }
  }

  private void onVotes(int sender, boolean isTampered, Votes votes) {
    if (votes.count() != 1 || !votes.voters().get(sender)) {
      return;
    }
    if (votes.ballot().kind() != Ballot.Kind.CHECKPOINT) {
      onVote(sender, votes.ballot());
    } else if (!isTampered) {
      onResult(sender, votes.ballot());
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
    if (ballot.kind() == Ballot.Kind.FINALIZE) {
      lastHeightWithBlocks =
          Math.max(lastHeightWithBlocks, heightsOfCutsWithBlocks.getOrDefault(ballot.digest(), 0L));
    }
    voter.lastVote = ballot;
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
