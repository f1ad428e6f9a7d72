package tollgate.validator.history;

import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import tollgate.crypto.Ballot;
import tollgate.crypto.Certificate;
import tollgate.crypto.Votes;
import tollgate.host.Fetcher;
import tollgate.host.Loop;
import tollgate.validator.answer.Answer;
import tollgate.validator.peers.Message;
import tollgate.validator.peers.Peers;

/**
 * Finds certificates for heights that are being replayed, on our disk or at a peer. Without them a
 * long replay would hold all its results in memory, and prove each receipt by a long chain.
 */
public final class OldCertificates {
  private static final long TIMEOUT_MICROS = 2_000_000;
  private static final int OWED_MAX = 64;

  private final Loop loop;
  private final History history;
  private final Peers peers;
  private final Consumer<Certificate> onFound;
  private final Fetcher<Long> fetcher;

  public OldCertificates(Loop loop, History history, Peers peers, Consumer<Certificate> onFound) {
    this.loop = loop;
    this.history = history;
    this.peers = peers;
    this.onFound = onFound;
    this.fetcher = new Fetcher<>(loop, peers.census().size(), new Requests());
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
    fetcher.want(height);
    fetcher.advance(OWED_MAX, OWED_MAX);
    if (fetcher.waitingCount() > 0) {
      fetcher.cancel(height);
    }
  }

  /** A check is dear, so a peer gets one for each request and no more. */
  public void onReply(int peer, Message.CertificateReply reply) {
    Optional<Long> asked = fetcher.oldestOwedBy(peer);
    if (asked.isPresent() && reply.votes().ballot().kind() == Ballot.Kind.CHECKPOINT) {
      fetcher.onAnswer(asked.get(), 0);
      loop.work(Loop.Worker.BULK, () -> certify(reply.votes()), found -> found.ifPresent(onFound));
    }
  }

  private Optional<Certificate> certify(Votes votes) {
    return peers.committee().certify(votes);
  }

  private final class Requests implements Fetcher.Kind<Long> {
    @Override
    public List<Integer> servers(Long height, int attempt) {
      return peers.linked();
    }

    @Override
    public long timeoutMicros(Long height, int attempt) {
      return TIMEOUT_MICROS;
    }

    @Override
    public void ask(int server, List<Long> heights) {
      heights.forEach(height -> peers.send(server, new Message.CertificateRequest(height)));
    }

    @Override
    public void onSilence(int server, Long height) {
      fetcher.cancel(height);
    }
  }
}
