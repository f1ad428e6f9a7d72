package tollgate.consensus;

import java.util.BitSet;
import java.util.List;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.codec.MalformedException;
import tollgate.crypto.Committee;

/** A leader's proposal: the blocks that come next in history, and their time. */
public final class Cut {
  static final int BLOCKS_MAX = 2048;
  static final int BYTES_MAX = 2 << 20;

  /**
   * What an honest leader puts in a cut for each unit of {@link Application#capacity}, about as
   * much as the ledger judges in one. The fixed cost is then spread thin, so the next comes sooner.
   */
  static final int FULL_BYTES = 320 << 10;

  private static final int VERSION = 1;

  /** A cut's place in history. */
  public record Link(long view, Hash hash) {
    /** A record's own methods are slow until they are hot. */
    @Override
    public boolean equals(Object other) {
      return other instanceof Link it && view == it.view && hash.equals(it.hash);
    }

    @Override
    public int hashCode() {
      return 31 * Long.hashCode(view) + hash.hashCode();
    }

    static Link decode(Decoder in) {
      return new Link(in.nat(), in.hash());
    }

    Encoder encode(Encoder out) {
      return out.nat(view).hash(hash);
    }
  }

  /**
   * All that a cut says.
   *
   * @param sequences the digest of each lane's last sequence number, this cut included
   * @param present whom the leader believes to be up. It picks the relays, and affects speed only.
   */
  public record Content(
      long view,
      Link parent,
      long height,
      long timeMs,
      List<Block.Id> blocks,
      Hash sequences,
      BitSet present) {}

  private final Content content;
  private final Link link;
  private final long sizeBytes;

  public Cut(Content content) {
    this.content = content;
    this.link = new Link(content.view, Encoder.hashOf(this::encode));
    long total = 0;
    for (Block.Id block : content.blocks) {
      total += block.sizeBytes();
    }
    this.sizeBytes = total;
  }

  static Cut decode(Decoder in) {
    in.version(VERSION, "a cut");
    Content content =
        new Content(
            in.nat(),
            Link.decode(in),
            in.nat(),
            in.nat(),
            in.list(BLOCKS_MAX, Block.Id::decode),
            in.hash(),
            BitSet.valueOf(in.bytes(Committee.SIZE_MAX / Byte.SIZE)));
    if (content.view > 0 && content.parent.view >= content.view) {
      throw new MalformedException("a cut's view must exceed its parent's");
    }
    Cut cut = new Cut(content);
    if (cut.sizeBytes() > BYTES_MAX) {
      throw new MalformedException("a cut's blocks may take at most " + BYTES_MAX + " bytes");
    }
    return cut;
  }

  Encoder encode(Encoder out) {
    content.parent.encode(out.u8(VERSION).nat(content.view));
    return out.nat(content.height)
        .nat(content.timeMs)
        .list(content.blocks, Block.Id::encode)
        .hash(content.sequences)
        .bytes(content.present.toByteArray());
  }

  /** What {@link #hash} is the hash of. Clients read its head: see {@code protocol.Finality}. */
  public byte[] toBytes() {
    return encode(new Encoder(256)).toArray();
  }

  public Content content() {
    return content;
  }

  public Link link() {
    return link;
  }

  public Hash hash() {
    return link.hash;
  }

  public long view() {
    return content.view;
  }

  public Link parent() {
    return content.parent;
  }

  public long height() {
    return content.height;
  }

  public long timeMs() {
    return content.timeMs;
  }

  public List<Block.Id> blocks() {
    return content.blocks;
  }

  long sizeBytes() {
    return sizeBytes;
  }
}
