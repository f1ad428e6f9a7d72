package tollgate.validator.execution;

import java.util.List;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.MalformedException;
import tollgate.protocol.Deployment;
import tollgate.protocol.Verdict;

/** What a block holds: a version, then each deployment with its length. */
public final class Payload {
  /** The most that the version and count, or one entry's length, add to the entries' bytes. */
  public static final int OVERHEAD_BYTES_MAX = 4;

  public static final int ENTRIES_MAX = 2048;
  private static final int VERSION = 1;

  private final byte[] bytes;

  /** Each entry's offset, and then its length. */
  private final int[] ranges;

  private Payload(byte[] bytes, int[] ranges) {
    this.bytes = bytes;
    this.ranges = ranges;
  }

  public static byte[] of(List<byte[]> entries) {
    return Encoder.bytesOf(
        out -> out.u8(VERSION).list(entries, (entry, next) -> next.bytes(entry)));
  }

  /** Copies the entries out. */
  public static List<byte[]> decode(Decoder in) {
    return in.items(countIn(in), next -> next.bytes(Deployment.BYTES_MAX));
  }

  /** Finds the entries where they lie. A payload that cannot be read has one, which is empty. */
  static Payload in(byte[] bytes) {
    try {
      Decoder in = new Decoder(bytes);
      int[] ranges = new int[2 * countIn(in)];
      for (int at = 0; at < ranges.length; at += 2) {
        ranges[at + 1] = in.count(Deployment.BYTES_MAX);
        ranges[at] = in.position();
        in.skip(ranges[at + 1]);
      }
      in.finish();
      return new Payload(bytes, ranges);
    } catch (MalformedException _) {
      return new Payload(bytes, new int[2]);
    }
  }

  private static int countIn(Decoder in) {
    in.version(VERSION, "a block's payload");
    return in.count(ENTRIES_MAX);
  }

  byte[] bytes() {
    return bytes;
  }

  int count() {
    return ranges.length / 2;
  }

  int offset(int place) {
    return ranges[2 * place];
  }

  int length(int place) {
    return ranges[2 * place + 1];
  }

  Verdict<Deployment> read(int place) {
    return Deployment.read(bytes, offset(place), length(place));
  }
}
