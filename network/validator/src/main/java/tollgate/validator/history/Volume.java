package tollgate.validator.history;

import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import java.util.zip.Deflater;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.codec.MalformedException;
import tollgate.codec.Recent;
import tollgate.codec.Workers;
import tollgate.host.Disk;
import tollgate.protocol.EncodedReceipts;
import tollgate.validator.files.Deflation;
import tollgate.validator.files.FileNames;
import tollgate.validator.files.FramedFile;
import tollgate.validator.files.Salvage;

/**
 * One file of consecutive heights, which grows at either end until it is sealed.
 *
 * <p>Each height is two frames: its head and its receipts. The index leads from an id or a topic to
 * {@link Place}s, and from a height to its offset. Sealing moves it from memory to the end of the
 * file.
 */
final class Volume {
  static final FileNames NAMES = new FileNames("history", 1);

  /** Starts a frame of deflated receipts. No count of receipts is written so. */
  private static final byte[] PACKED = {(byte) 0x80, 0};

  /** A read is priced by its frame's size, so a larger frame must not look small. */
  private static final int PACKED_BYTES_MAX = 1 << 20;

  /** What exists only until the volume is sealed. */
  private record Unsealed(FramedFile file, Index index) {}

  private final Disk disk;
  private final long serial;
  private final String name;
  private final long salt;
  private final Recent<Long, int[]> bucketOffsets;
  private @Nullable Unsealed unsealed;
  private Span span = Span.NONE;

  /** Whether any of its heights has {@link Groups}. If none has, it is sealed as 0.7.0 reads it. */
  private boolean hasGroups;

  private Volume(Disk disk, long serial, long salt, Recent<Long, int[]> bucketOffsets) {
    this.bucketOffsets = bucketOffsets;
    this.disk = disk;
    this.serial = serial;
    this.name = NAMES.of(serial);
    this.salt = salt;
  }

  /**
   * Starts a volume, or takes up an unsealed one, less its torn tail.
   *
   * @throws MalformedException if a whole height may lie beyond the tear. The file is then
   *     unchanged
   */
  static Volume openUnsealed(Disk disk, long serial, long salt, Recent<Long, int[]> bucketOffsets) {
    Volume volume = new Volume(disk, serial, salt, bucketOffsets);
    FramedFile file = FramedFile.replaceable(disk, volume.name + FramedFile.UNSEALED);
    volume.unsealed = new Unsealed(file, new Index());
    if (file.size() > 0) {
      file.settle();
    }
    long end = 0;
    try {
      while (end < file.size()) {
        long next = file.endOf(file.endOf(end));
        volume.note(recordAt(file, end), end, next);
        end = next;
      }
    } catch (MalformedException torn) {
      if (file.size() - end > FramedFile.UNSYNCED_BYTES_MAX
          || hasRecordPast(file, end)
          || file.hasFailedRead()) {
        file.close();
        throw torn;
      }
      file.truncate(end);
    }
    return volume;
  }

  private static boolean hasRecordPast(FramedFile file, long tear) {
    return Salvage.framesOf(file, tear, new TreeSet<>(), Wreck.HEAD_BYTES_MAX).stream()
        .anyMatch(frame -> Wreck.recordAt(file, frame.offset()).isPresent());
  }

  static CutRecord recordAt(FramedFile file, long offset) {
    byte[] head = file.read(offset);
    CutRecord record = Decoder.whole(head, CutRecord::decodeHead);
    byte[] frame = file.read(after(offset, head));
    return record.withReceipts(EncodedReceipts.fromBytes(listIn(record, frame)));
  }

  /** The receipts of a frame, as an encoded list. */
  private static byte[] listIn(CutRecord head, byte[] frame) {
    if (Groups.areIn(frame)) {
      return Groups.listIn(head, frame);
    }
    boolean isPacked =
        frame.length > PACKED.length
            && Arrays.equals(frame, 0, PACKED.length, PACKED, 0, PACKED.length);
    return isPacked ? Deflation.unpack(frame, PACKED.length) : frame;
  }

  static Volume openSealed(Disk disk, long serial, Recent<Long, int[]> bucketOffsets) {
    try (FramedFile file = FramedFile.replaceable(disk, NAMES.of(serial))) {
      Decoder in = new Decoder(file.directory());
      Volume volume = new Volume(disk, serial, in.fixed64(), bucketOffsets);
      volume.span = Span.decode(in);
      bucketOffsets.put(serial, decodeOffsets(in));
      volume.hasGroups = in.remaining() > 0 && in.bool();
      return volume;
    }
  }

  Span span() {
    return span;
  }

  long serial() {
    return serial;
  }

  long salt() {
    return salt;
  }

  boolean isSealed() {
    return unsealed == null;
  }

  /** Adds a record that {@link Span#touches} the span, and returns its own. */
  Span add(CutRecord given, boolean mayPack) {
    CutRecord record = given.withReceipts(EncodedReceipts.of(given.receipts(), Workers.NONE));
    FramedFile file = Objects.requireNonNull(unsealed).file();
    long[] offsets =
        file.appendAll(
            2,
            (out, frame) -> {
              if (frame == 0) {
                record.encodeHead(out);
              } else if (Groups.suit(record)) {
                Groups.writeFrame(record, mayPack, out);
              } else {
                writeInOnePiece(record, mayPack, out);
              }
            });
    return note(record, offsets[0], file.size());
  }

  private static void writeInOnePiece(CutRecord record, boolean mayPack, Encoder out) {
    byte[] receipts = Encoder.bytesOf(record::encodeReceipts);
    if (mayPack && record.receipts().size() > 1 && receipts.length <= PACKED_BYTES_MAX) {
      Deflation.pack(List.of(receipts), Deflater.BEST_SPEED, out.raw(PACKED));
    } else {
      out.raw(receipts);
    }
  }

  /** Those that may have a receipt with this id or topic, rising. */
  List<Place> placesOf(Hash key) {
    boolean namesGroups = hasGroups || !isSealed();
    return withFile(file -> find(file, Index.fingerprint(key, salt)))
        .mapToObj(it -> namesGroups ? Place.of(it, span.low()) : Place.ofHeight(it, span.low()))
        .filter(it -> span.holds(it.height()))
        .sorted()
        .distinct()
        .toList();
  }

  /** A height's groups, and where their frame lies. */
  record Grouped(Volume volume, CutRecord head, Groups groups, long offset) {
    Groups.Group read(int number) {
      return volume.withFile(file -> groups.read(number, frameAt(file, offset)));
    }
  }

  /** Empty if the height's receipts are in one piece. */
  Optional<Grouped> groupsAt(long height) {
    return at(
        height,
        (file, offset, head) -> {
          long frame = file.endOf(offset);
          return Groups.of(head, frameAt(file, frame))
              .map(it -> new Grouped(this, head, it, frame));
        });
  }

  private static Groups.Frame frameAt(FramedFile file, long offset) {
    return (from, length) -> file.readPart(offset, from, length);
  }

  /** The {@link Index#keyOf keys} of the ids and topics in some buckets, rising. It is sealed. */
  long[] keysIn(int firstBucket, int count) {
    return withFile(
        file -> {
          int[] offsets = offsetsIn(file);
          int from = offsets[firstBucket];
          long to =
              firstBucket + count < Index.BUCKETS ? offsets[firstBucket + count] : file.size();
          return Index.keysIn(firstBucket, file.readAll(from, count, to - from));
        });
  }

  /** A height's record, with its receipts or with none. */
  CutRecord read(long height, boolean withReceipts) {
    return at(height, (file, offset, head) -> withReceipts ? recordAt(file, offset) : head);
  }

  /** Writes a height's record as {@link CutRecord#encode} does, without decoding a receipt. */
  Encoder copy(long height, Encoder out) {
    return at(
        height,
        (file, offset, head) -> {
          byte[] receipts = listIn(head, file.read(file.endOf(offset)));
          return head.encodeHead(out).raw(receipts);
        });
  }

  /** About how much a height's record takes, without reading its receipts. */
  long sizeOf(long height) {
    return at(height, (file, offset, _) -> file.endOf(file.endOf(offset)) - offset);
  }

  private interface Found<T> {
    T read(FramedFile file, long offset, CutRecord head);
  }

  private <T> T at(long height, Found<T> found) {
    return withFile(
        file -> {
          for (int offset : find(file, Index.fingerprint(height)).toArray()) {
            byte[] head = file.read(offset);
            CutRecord record = Decoder.whole(head, CutRecord::decodeHead);
            if (record.height() == height) {
              return found.read(file, offset, record);
            }
          }
          throw new MalformedException(name + " has lost height " + height);
        });
  }

  /** Checks about so many bytes of frames from an offset, and says where to go on, if anywhere. */
  OptionalLong verify(long from, int bytes) {
    return withFile(
        file -> {
          long end = file.size() - (isSealed() ? Long.BYTES : 0);
          long offset = from;
          while (offset < end && offset - from < bytes) {
            offset = after(offset, file.read(offset));
          }
          if (offset < end) {
            return OptionalLong.of(offset);
          }
          if (isSealed()) {
            file.directory();
          }
          return OptionalLong.empty();
        });
  }

  void sync() {
    if (unsealed != null) {
      unsealed.file().sync();
    }
  }

  void seal() {
    Unsealed open = Objects.requireNonNull(unsealed);
    Encoder directory = span.encode(new Encoder().fixed64(salt));
    IntUnaryOperator stored = it -> hasGroups ? it : (int) Place.of(it, span.low()).height();
    long[] written =
        open.file()
            .appendAll(Index.BUCKETS, (out, bucket) -> open.index().write(bucket, stored, out));
    int[] offsets = Arrays.stream(written).mapToInt(Math::toIntExact).toArray();
    Arrays.stream(offsets).forEach(directory::nat);
    open.file().seal((hasGroups ? directory.bool(true) : directory).toArray());
    bucketOffsets.put(serial, offsets);
    unsealed = null;
  }

  void delete() {
    if (unsealed == null) {
      disk.delete(name);
    } else {
      unsealed.file().delete();
    }
  }

  /** Lets go of the file, and leaves it on the disk. */
  Wreck abandon() {
    NavigableSet<Long> offsets = new TreeSet<>();
    for (long height = span.low(); height <= span.high(); height++) {
      long fingerprint = Index.fingerprint(height);
      try {
        withFile(file -> find(file, fingerprint)).forEach(offset -> offsets.add((long) offset));
      } catch (MalformedException damagedBucket) {
        // The frame before it leads there too.
      }
    }
    if (unsealed == null) {
      return new Wreck(disk, name, offsets);
    }
    unsealed.file().close();
    return new Wreck(disk, name + FramedFile.UNSEALED, offsets);
  }

  private Span note(CutRecord record, long offset, long end) {
    Index index = Objects.requireNonNull(unsealed).index();
    index.add(Index.fingerprint(record.height()), Math.toIntExact(offset));
    boolean isGrouped = Groups.suit(record);
    hasGroups |= isGrouped;
    EncodedReceipts.of(record.receipts(), Workers.NONE)
        .forEachKey(
            (key, i) -> {
              Place place = new Place(record.height(), isGrouped ? i / Groups.SIZE : Place.WHOLE);
              index.add(Index.fingerprint(key, salt), place.toNumber());
            });
    index.settle();
    Span added = Span.of(record, end - offset);
    span = span.isEmpty() ? added : span.with(added);
    return added;
  }

  private IntStream find(FramedFile file, long fingerprint) {
    return Index.find(bucket(file, Index.bucketOf(fingerprint)), fingerprint);
  }

  private LongBuffer bucket(FramedFile file, int bucket) {
    return unsealed != null
        ? unsealed.index().bucket(bucket)
        : ByteBuffer.wrap(file.read(offsetsIn(file)[bucket])).asLongBuffer();
  }

  private int[] offsetsIn(FramedFile file) {
    return bucketOffsets.getOrAdd(
        serial,
        () -> {
          Decoder in = new Decoder(file.directory());
          in.fixed64();
          Span.decode(in);
          return decodeOffsets(in);
        });
  }

  private static int[] decodeOffsets(Decoder in) {
    return IntStream.range(0, Index.BUCKETS).map(_ -> in.natUpTo(Integer.MAX_VALUE)).toArray();
  }

  /** A sealed file is open only while it is read, since an archive has any number of them. */
  private <T> T withFile(Function<FramedFile, T> read) {
    if (unsealed != null) {
      return read.apply(unsealed.file());
    }
    try (FramedFile file = FramedFile.replaceable(disk, name)) {
      return read.apply(file);
    }
  }

  private static long after(long offset, byte[] frame) {
    return offset + FramedFile.HEADER_BYTES + frame.length;
  }
}
