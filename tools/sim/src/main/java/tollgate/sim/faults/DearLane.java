package tollgate.sim.faults;

import java.util.Collections;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import tollgate.codec.Hash;
import tollgate.consensus.Block;
import tollgate.consensus.Message;
import tollgate.crypto.FakeSignatures;
import tollgate.crypto.P256Key;
import tollgate.protocol.Deployment;
import tollgate.protocol.Intent;
import tollgate.protocol.Purse;
import tollgate.protocol.Window;
import tollgate.sim.world.Cluster;
import tollgate.sim.world.Member;
import tollgate.validator.execution.Payload;

/** A member that takes no users, and fills its lane with valid blocks of its own choosing. */
public final class DearLane {
  private final Cluster cluster;
  private final int self;
  private final Supplier<byte[]> payloads;
  private long sequence;

  public DearLane(Cluster cluster, int self, Supplier<byte[]> payloads) {
    this.cluster = cluster;
    this.self = self;
    this.payloads = payloads;
  }

  /**
   * The dearest block to check: expired deployments, each with 16 P-256 signers who own nothing. It
   * holds copies of one, so that a simulated machine pays for them and the real one does not.
   */
  public static byte[] dearest() {
    List<P256Key> keys =
        IntStream.range(0, Intent.SIGNERS_MAX)
            .mapToObj(i -> new P256Key(Hash.ofText("nobody " + i).toBytes()))
            .toList();
    Intent.Builder intent = Intent.builder(Cluster.DOMAIN, Hash.ZERO, new Window(0, 1), 0);
    keys.forEach(key -> intent.signer(key.publicKey()));
    Deployment one =
        Deployment.unsigned(intent.purse(Purse.of(keys.getFirst().publicKey())).build());
    for (P256Key key : keys) {
      one = one.fundedBy(key);
    }
    byte[] entry = one.toBytes();
    int count =
        (Block.PAYLOAD_BYTES_MAX - Payload.OVERHEAD_BYTES_MAX)
            / (entry.length + Payload.OVERHEAD_BYTES_MAX);
    return Payload.of(Collections.nCopies(count, entry));
  }

  /** Sends its next block to some members, and returns its size. */
  public int offer(List<Member> peers) {
    Block block =
        Block.sign(
            self,
            ++sequence,
            payloads.get(),
            cluster.committee().domain(),
            FakeSignatures.signer(self));
    byte[] frame = new Message.Blocks(Message.Hop.LAST, List.of(block)).toFrame();
    peers.stream()
        .filter(peer -> peer.index() != self)
        .forEach(peer -> cluster.links().networkOf(self).send(peer.index(), frame));
    return block.payload().length;
  }
}
