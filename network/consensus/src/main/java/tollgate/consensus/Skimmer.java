package tollgate.consensus;

import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import tollgate.consensus.Message.Proposal;
import tollgate.crypto.Ballot;
import tollgate.crypto.Votes;

/**
 * Spares a validator that does not vote yet most of the certificates that pass by. Each costs a
 * pairing, and a later one vouches for all before it. What it asks for is never skimmed.
 */
final class Skimmer {
  private static final long PERIOD_MICROS = 250_000;

  private final Context context;
  private final Certificates certificates;
  private final Map<Ballot.Kind, Long> takenMicros = new EnumMap<>(Ballot.Kind.class);

  Skimmer(Context context, Certificates certificates) {
    this.context = context;
    this.certificates = certificates;
  }

  /** Only a verified one counts, so no liar can keep the true ones out. */
  void onCertificate(Ballot ballot) {
    takenMicros.put(ballot.kind(), context.nowMicros());
  }

  /** What is left of a message. */
  Optional<Message> skim(Message message) {
    return switch (message) {
      case Message.Vote(Votes votes) when isSpare(votes) -> Optional.empty();
      case Proposal proposal when !proposal.shouldForward() -> Optional.of(skim(proposal));
      default -> Optional.of(message);
    };
  }

  private Proposal skim(Proposal proposal) {
    List<Votes> kept = proposal.certificates().stream().filter(it -> !isSpare(it)).toList();
    return proposal.carrying(kept, proposal.blocks(), false);
  }

  private boolean isSpare(Votes votes) {
    Ballot ballot = votes.ballot();
    // Without relays each validator adds up all votes for itself, and for no one else.
    return (votes.count() >= context.committee().quorum() || !context.usesRelays())
        && ballot.kind() != Ballot.Kind.SKIP
        && certificates.isNews(ballot)
        && context.microsSince(takenMicros.getOrDefault(ballot.kind(), Peers.LONG_AGO))
            < PERIOD_MICROS;
  }
}
