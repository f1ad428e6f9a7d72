package tollgate.validator.history;

import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import tollgate.crypto.Ballot;
import tollgate.crypto.Certificate;
import tollgate.crypto.Votes;
import tollgate.host.Loop;
import tollgate.validator.answer.Answer;
import tollgate.validator.peers.Message;
import tollgate.validator.peers.Peers;

/**
 * Finds certificates for heights that are being replayed, on our disk or at a peer. Without them a
 * long replay would hold all its results in memory, and prove each receipt by a long chain.
 */
public final class OldCertificates {
  private static final int SERVERS_IN_TURN = 8;

  private final Loop loop;
  private final History history;
  private final Peers peers;
  private final Consumer<Certificate> onFound;

  /** A check is dear, so a peer gets one for each request and no more. */
  private final int[] repliesOwed;

  private int turn;

  public OldCertificates(Loop loop, History history, Peers peers, Consumer<Certificate> onFound) {
    this.loop = loop;
    this.history = history;
    this.peers = peers;
    this.onFound = onFound;
    this.repliesOwed = new int[peers.committee().size()];
  }

  /** Looks for one at or a little above a height. Nothing depends on finding it. */
  public void seek(long height) {
    if (history.span().holds(height)) {
      history.ask(
          lookups -> lookups.checkpoint(height).flatMap(found -> certify(found.votes())),
          answer -> {
            if (answer instanceof Answer.Given<Optional<Certificate>>(var found)) {
              found.ifPresent(onFound);
            }
          });
      return;
    }
    List<Integer> linked = peers.linked();
    if (!linked.isEmpty()) {
      int peer = linked.get(Math.floorMod(turn++, Math.min(linked.size(), SERVERS_IN_TURN)));
      repliesOwed[peer]++;
      peers.send(peer, new Message.CertificateRequest(height));
    }
  }

  public void onReply(int peer, Message.CertificateReply reply) {
    if (repliesOwed[peer] > 0 && reply.votes().ballot().kind() == Ballot.Kind.CHECKPOINT) {
      repliesOwed[peer]--;
      loop.work(Loop.Worker.BULK, () -> certify(reply.votes()), found -> found.ifPresent(onFound));
    }
  }

  private Optional<Certificate> certify(Votes votes) {
    return peers.committee().certify(votes);
  }
}
