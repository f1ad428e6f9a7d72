package tollgate.sim.faults;

import java.util.List;
import java.util.random.RandomGenerator;
import tollgate.codec.Bytes;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.crypto.Ballot;
import tollgate.crypto.FakeSignatures;
import tollgate.crypto.Signer;
import tollgate.crypto.Votes;
import tollgate.host.fake.Mangler;
import tollgate.sim.world.Cluster;
import tollgate.validator.peers.Message;
import tollgate.validator.rules.Announcement;

/** As {@link EdgeMessages}, for all that validators say beside consensus. */
final class EdgeRequests {
  private static final int KINDS = 9;

  private final Cluster cluster;
  private final int self;
  private final RandomGenerator random;
  private final Mangler values;

  EdgeRequests(Cluster cluster, int self) {
    this.cluster = cluster;
    this.self = self;
    random = cluster.world().random();
    values = new Mangler(random);
  }

  byte[] next() {
    var status = cluster.member(self).validator().status();
    long height = values.around(random.nextBoolean() ? status.height() : status.snapshotHeight());
    Signer signer = FakeSignatures.signer(self);
    return switch (random.nextInt(KINDS)) {
      case 0 ->
          new Message.Offers(
                  List.of(height, values.edge()), values.around(height), random.nextBoolean())
              .toFrame();
      case 1 -> new Message.PieceRequest(height, small(), values.around(height)).toFrame();
      case 2 -> new Message.Piece(height, small(), noise()).toFrame();
      case 3 -> new Message.HistoryRequest(height, small()).toFrame();
      case 4 -> new Message.HistorySlice(height, small(), small(), noise()).toFrame();
      case 5 -> new Message.CertificateRequest(height).toFrame();
      case 6 -> {
        Ballot ballot = Ballot.checkpoint(height, Hash.ZERO);
        Votes vote = Votes.single(ballot, self, signer.vote(ballot.statement(Cluster.DOMAIN)));
        yield new Message.CertificateReply(vote).toFrame();
      }
      // An endorsement, as release 0.3.0 sends them.
      case 7 -> new Encoder().u8(0x60).u8(1).nat(1).hash(Hash.ofText("" + height)).toArray();
      default -> {
        var terms =
            new Announcement.Terms(small() % Short.MAX_VALUE, values.around(cluster.nowMs()), true);
        yield Announcement.sign(terms, Cluster.DOMAIN, signer).toFrame();
      }
    };
  }

  private int small() {
    return (int) Math.min(values.around(1), Integer.MAX_VALUE);
  }

  private Bytes noise() {
    return Bytes.wrap(values.mangle(new byte[random.nextInt(3)]));
  }
}
