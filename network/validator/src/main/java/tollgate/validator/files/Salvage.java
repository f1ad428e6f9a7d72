package tollgate.validator.files;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import tollgate.codec.MalformedException;

/** Finds the whole frames of a file that is torn or damaged. */
public final class Salvage {
  private static final int SECTOR_BYTES = 512;

  /**
   * What a salvage finds.
   *
   * @param isSure false past damage, until an index leads on. Users choose most bytes and can make
   *     them look like a frame, so such a one counts only if it matches a certified hash
   */
  public record Frame(long offset, boolean isSure) {}

  private Salvage() {}

  /**
   * What a salvage finds.
   *
   * @param from where a frame surely begins
   * @param indexed where others do
   * @param soughtBytesMax the longest frame to search for, past damage
   */
  public static List<Frame> framesOf(
      FramedFile file, long from, NavigableSet<Long> indexed, int soughtBytesMax) {
    List<Frame> frames = new ArrayList<>();
    boolean isSure = true;
    long offset = from;
    while (offset < file.size() - FramedFile.HEADER_BYTES) {
      isSure |= indexed.contains(offset);
      long limit =
          Math.min(file.size(), Objects.requireNonNullElse(indexed.higher(offset), Long.MAX_VALUE));
      try {
        int length = file.read(offset).length;
        frames.add(new Frame(offset, isSure));
        offset = Math.min(limit, offset + FramedFile.HEADER_BYTES + length);
      } catch (MalformedException _) {
        isSure = false;
        offset = search(file, offset + 1, limit, soughtBytesMax);
      }
    }
    return frames;
  }

  /** The first offset at which a whole frame begins, or else the limit. */
  private static long search(FramedFile file, long from, long limit, int bytesMax) {
    int length = -1;
    for (long next = from; next < limit; ) {
      for (byte each : restOfSector(file, next)) {
        length = (length << Byte.SIZE) | Byte.toUnsignedInt(each);
        long offset = ++next - Integer.BYTES;
        if (length > 0 && length <= bytesMax && offset < limit && isWhole(file, offset)) {
          return offset;
        }
      }
    }
    return limit;
  }

  /** Zeros, if it cannot be read. */
  private static byte[] restOfSector(FramedFile file, long offset) {
    int length = (int) Math.min(file.size() - offset, SECTOR_BYTES - offset % SECTOR_BYTES);
    try {
      return file.bytesAt(offset, length);
    } catch (MalformedException _) {
      return new byte[length];
    }
  }

  private static boolean isWhole(FramedFile file, long offset) {
    try {
      file.read(offset);
      return true;
    } catch (MalformedException _) {
      return false;
    }
  }
}
