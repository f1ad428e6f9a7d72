package tollgate.sim.faults;

import java.util.List;
import java.util.random.RandomGenerator;
import tollgate.codec.Bytes;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.consensus.Message.Vote;
import tollgate.crypto.Ballot;
import tollgate.crypto.Signer;
import tollgate.crypto.Votes;
import tollgate.host.fake.Mangler;
import tollgate.validator.peers.Message;
import tollgate.validator.rules.Announcement;

/** As {@link EdgeMessages}, for all that validators say beside consensus. */
final class EdgeRequests {
  private static final int KINDS = 13;

  private final Insider insider;
  private final int self;
  private final RandomGenerator random;
  private final Mangler values;
  private long checkpointHeight;
  private long snapshotHeight;

  EdgeRequests(Insider insider) {
    this.insider = insider;
    this.self = insider.self();
    random = insider.random();
    values = new Mangler(random);
  }

  /** Learns the true heights, from what the honest code sends. */
  void observe(byte[] honest) {
    if (honest[0] < Message.FIRST_KIND) {
      if (tollgate.consensus.Message.fromFrame(honest) instanceof Vote(Votes votes)
          && votes.ballot().kind() == Ballot.Kind.CHECKPOINT) {
        checkpointHeight = votes.ballot().number();
      }
    } else if (!Announcement.isFrame(honest)
        && Decoder.whole(honest, Message::decode) instanceof Message.Offers offers) {
      snapshotHeight = offers.heights().stream().max(Long::compare).orElse(snapshotHeight);
    }
  }

  byte[] next() {
    long height = values.around(random.nextBoolean() ? checkpointHeight : snapshotHeight);
    Signer signer = insider.signer();
    return switch (random.nextInt(KINDS)) {
      case 0 ->
          new Message.Offers(
                  List.of(height, values.edge()), values.around(height), random.nextBoolean())
              .toFrame();
      case 1 ->
          new Message.PieceRequest(height, small(), values.around(height), height % 2 == 0)
              .toFrame();
      case 2 -> new Message.Piece(height, small(), noise()).toFrame();
      case 3 -> new Message.HistoryRequest(height, small()).toFrame();
      case 4 -> new Message.HistorySlice(height, small(), small(), noise()).toFrame();
      case 5 -> new Message.CertificateRequest(height).toFrame();
      case 6 -> {
        Ballot ballot = Ballot.checkpoint(height, Hash.ZERO);
        Votes vote = Votes.single(ballot, self, signer.vote(ballot.statement(insider.domain())));
        yield new Message.CertificateReply(vote).toFrame();
      }
      case 8 -> new Message.RouteRequest(height, small()).toFrame();
      case 9 -> new Message.RouteReply(height, noise()).toFrame();
      case 10 -> changesAround(height).toFrame();
      case 11 -> new Message.ChangesSlice(changesAround(height), noise()).toFrame();
      // An endorsement, as release 0.3.0 sends them.
      case 7 -> new Encoder().u8(0x60).u8(1).nat(1).hash(Hash.ofText("" + height)).toArray();
      default -> {
        var terms =
            new Announcement.Terms(
                small() % Short.MAX_VALUE, values.around(insider.nowMs().getAsLong()), true);
        yield Announcement.sign(terms, insider.domain(), signer).toFrame();
      }
    };
  }

  private Message.ChangesRequest changesAround(long height) {
    return new Message.ChangesRequest(values.around(height), height, small());
  }

  private int small() {
    return (int) Math.min(values.around(1), Integer.MAX_VALUE);
  }

  private Bytes noise() {
    return Bytes.wrap(values.mangle(new byte[random.nextInt(3)]));
  }
}
