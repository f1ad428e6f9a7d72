package tollgate.consensus;

import java.util.Comparator;
import java.util.List;
import tollgate.codec.Bytes;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.crypto.Committee;
import tollgate.crypto.Domain;
import tollgate.crypto.PublicKey;
import tollgate.crypto.Scheme;
import tollgate.crypto.Signer;
import tollgate.host.Log;

/** A payload that a validator proposes in its own lane. Blocks compare by identity. */
public final class Block {
  /** Room for 2,000 ordinary deployments. */
  public static final int PAYLOAD_BYTES_MAX = 704 << 10;

  /** A lane can always take this much. */
  public static final int SURE_PAYLOAD_BYTES = 256 << 10;

  /**
   * A block's name in a cut. A lane's sequence numbers rise, and may leave gaps. The size is here
   * so that a cut can be held to its limit before any block is fetched.
   */
  public record Id(int lane, long sequence, int payloadBytes, Hash hash) implements Comparable<Id> {
    private static final Comparator<Id> ORDER =
        Comparator.comparing(Id::hash)
            .thenComparingInt(Id::lane)
            .thenComparingLong(Id::sequence)
            .thenComparingInt(Id::payloadBytes);

    /** A leader chooses the ids in its cut, and hash tables order those that collide. */
    @Override
    public int compareTo(Id other) {
      return ORDER.compare(this, other);
    }

    /** Every block is looked up several times, and a record's own methods are slow until hot. */
    @Override
    public boolean equals(Object other) {
      return other instanceof Id it
          && sequence == it.sequence
          && lane == it.lane
          && payloadBytes == it.payloadBytes
          && hash.equals(it.hash);
    }

    @Override
    public int hashCode() {
      return 31 * (31 * hash.hashCode() + lane) + Long.hashCode(sequence);
    }

    /** What the block counts for in every budget. */
    int sizeBytes() {
      return OVERHEAD_BYTES + payloadBytes;
    }

    static Id decode(Decoder in) {
      return new Id(
          in.natUpTo(Committee.SIZE_MAX - 1), in.nat(), in.natUpTo(PAYLOAD_BYTES_MAX), in.hash());
    }

    Encoder encode(Encoder out) {
      return out.nat(lane).nat(sequence).nat(payloadBytes).hash(hash);
    }
  }

  private static final int OVERHEAD_BYTES = 80;

  private final Id id;
  private final byte[] payload;
  private final Bytes signature;
  private long notedCost = -1;

  private Block(Id id, byte[] payload, Bytes signature) {
    this.id = id;
    this.payload = payload;
    this.signature = signature;
  }

  public static Block sign(int lane, long sequence, byte[] payload, Domain domain, Signer signer) {
    Id id = new Id(lane, sequence, payload.length, Hash.of(payload));
    return new Block(id, payload, signer.sign(statement(id, domain)));
  }

  static Block decode(Decoder in) {
    int lane = in.natUpTo(Committee.SIZE_MAX - 1);
    long sequence = in.nat();
    byte[] payload = in.bytes(PAYLOAD_BYTES_MAX);
    Bytes signature = Bytes.wrap(in.bytes(PublicKey.SIGNATURE_BYTES));
    return new Block(new Id(lane, sequence, payload.length, Hash.of(payload)), payload, signature);
  }

  void encode(Encoder out) {
    out.nat(id.lane).nat(id.sequence).bytes(payload).bytes(signature.array());
  }

  /** Adds to a log a record of some bytes and then the blocks, which are not copied meanwhile. */
  static long appendTo(Log log, byte[] head, List<Block> blocks) {
    int length = head.length + natBytes(blocks.size());
    for (Block block : blocks) {
      length += natBytes(block.id.lane) + natBytes(block.id.sequence);
      length += natBytes(block.id.payloadBytes) + block.id.payloadBytes;
      length += natBytes(block.signature.length()) + block.signature.length();
    }
    return log.append(length, out -> out.raw(head).list(blocks, Block::encode));
  }

  private static int natBytes(long value) {
    return Math.ceilDiv(Long.SIZE - Long.numberOfLeadingZeros(value | 1), 7);
  }

  public Id id() {
    return id;
  }

  public int lane() {
    return id.lane;
  }

  /** The payload, which no one may change. */
  public byte[] payload() {
    return payload;
  }

  /** Where the application may keep its {@link Application#costOf}, on the loop. */
  public void noteCost(long cost) {
    notedCost = cost;
  }

  /** That, or -1. */
  public long notedCost() {
    return notedCost;
  }

  int sizeBytes() {
    return id.sizeBytes();
  }

  /** That the lane's owner signed this. */
  Scheme.Claim claim(Domain domain) {
    return new Scheme.Claim(id.lane, statement(id, domain), signature);
  }

  private static Hash statement(Id id, Domain domain) {
    return domain.statement("block", id.encode(new Encoder(48)).digest());
  }
}
