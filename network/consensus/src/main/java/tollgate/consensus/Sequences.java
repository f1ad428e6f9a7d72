package tollgate.consensus;

import java.util.List;
import java.util.Optional;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.crypto.Committee;

/** Each lane's last sequence number in a history. Immutable. */
public final class Sequences {
  private final long[] last;

  private Sequences(long[] last) {
    this.last = last;
  }

  static Sequences none(int lanes) {
    return new Sequences(new long[lanes]);
  }

  static Sequences decode(Decoder in) {
    return new Sequences(
        in.list(Committee.SIZE_MAX, Decoder::nat).stream().mapToLong(Long::longValue).toArray());
  }

  Encoder encode(Encoder out) {
    out.nat(last.length);
    for (long sequence : last) {
      out.nat(sequence);
    }
    return out;
  }

  public long of(int lane) {
    return last[lane];
  }

  /** The sequences once these blocks follow, or empty if one does not rise in its lane. */
  public Optional<Sequences> after(List<Block.Id> blocks) {
    if (blocks.isEmpty()) {
      return Optional.of(this);
    }
    long[] next = last.clone();
    for (Block.Id block : blocks) {
      if (block.lane() >= next.length || block.sequence() <= next[block.lane()]) {
        return Optional.empty();
      }
      next[block.lane()] = block.sequence();
    }
    return Optional.of(new Sequences(next));
  }

  public Hash digest() {
    return encode(new Encoder(3 * last.length)).digest();
  }
}
