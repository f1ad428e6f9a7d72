package tollgate.consensus;

import java.util.BitSet;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tollgate.crypto.Ballot;
import tollgate.crypto.Certificate;
import tollgate.crypto.Votes;

/**
 * The newest vote that we have seen from each validator. One that starts is shown its own, and so
 * can learn that its disk is old. It checks the signature, so no one can frighten it with a lie.
 */
final class Sightings {
  private final @Nullable Votes[] newest;

  Sightings(int committeeSize) {
    newest = new Votes[committeeSize];
  }

  /** Takes a validator's own vote, unverified: a false one hides only its sender's true ones. */
  void onVote(int sender, Votes vote) {
    if (vote.count() == 1 && vote.voters().get(sender)) {
      note(sender, vote);
    }
  }

  void onCertificate(Certificate certificate) {
    BitSet voters = certificate.votes().voters();
    for (int voter = voters.nextSetBit(0); voter >= 0; voter = voters.nextSetBit(voter + 1)) {
      note(voter, certificate.votes());
    }
  }

  Optional<Votes> of(int member) {
    return Optional.ofNullable(newest[member]);
  }

  private void note(int voter, Votes votes) {
    Votes known = newest[voter];
    if (votes.ballot().kind() != Ballot.Kind.CHECKPOINT
        && (known == null || votes.ballot().number() >= known.ballot().number())) {
      newest[voter] = votes;
    }
  }
}
