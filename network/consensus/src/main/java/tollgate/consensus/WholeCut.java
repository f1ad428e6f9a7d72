package tollgate.consensus;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.LongFunction;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.MalformedException;
import tollgate.crypto.Committee;

/**
 * A cut with the very blocks that it names, as followers are sent it. It is as trustworthy as the
 * cut's hash, but for the blocks' signatures, which no result depends on.
 */
public record WholeCut(Cut cut, List<Block> blocks) {
  /** A batch of cuts ends with the one that passes this, and so fits in a frame. */
  public static final int BATCH_BYTES = 768 << 10;

  public static WholeCut of(FinalCut cut) {
    return new WholeCut(cut.cut(), cut.blocks());
  }

  /** Throws {@link MalformedException} unless the blocks are the cut's. */
  public static WholeCut fromBytes(byte[] bytes) {
    WholeCut read =
        Decoder.whole(
            bytes, in -> new WholeCut(Cut.decode(in), in.list(Cut.BLOCKS_MAX, Block::decode)));
    if (!read.blocks.stream().map(Block::id).toList().equals(read.cut.blocks())) {
      throw new MalformedException("the blocks are not those of cut " + read.cut.height());
    }
    return read;
  }

  /** Takes the cuts that {@code at} has from one height to another, while a batch has room. */
  public static List<byte[]> batch(long from, long to, LongFunction<Optional<byte[]>> at) {
    List<byte[]> batch = new ArrayList<>();
    long bytes = 0;
    for (long height = from; height <= to && bytes < BATCH_BYTES; height++) {
      Optional<byte[]> next = at.apply(height);
      if (next.isEmpty()) {
        break;
      }
      batch.add(next.get());
      bytes += next.get().length;
    }
    return batch;
  }

  /**
   * A member must know this of a final cut that it keeps, or peers would blame it for the blocks.
   */
  public boolean isSignedIn(Committee committee) {
    var claims = blocks.stream().map(block -> block.claim(committee.domain())).toList();
    return committee.scheme().verify(claims).cardinality() == claims.size();
  }

  public byte[] toBytes() {
    return Encoder.bytesOf(out -> cut.encode(out).list(blocks, Block::encode));
  }

  /** The cut in its place, if that is right after the anchor. It must be known to be final. */
  public Optional<FinalCut> after(Anchor anchor) {
    return cut.parent().equals(anchor.cut().link())
        ? Optional.of(new FinalCut(anchor.then(cut), blocks))
        : Optional.empty();
  }
}
