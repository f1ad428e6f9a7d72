package tollgate.validator.snapshot;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.MalformedException;
import tollgate.crypto.Committee;
import tollgate.host.Disk;
import tollgate.state.Restorer;
import tollgate.state.Rulebook;
import tollgate.validator.files.FileNames;
import tollgate.validator.files.FramedFile;

/** A snapshot on disk: its head and chunks as frames, and their offsets as the directory. */
record SnapshotFile(Disk disk, long height) {
  static final FileNames NAMES = new FileNames("snapshot", 1);

  /** A snapshot being written, its chunks in any order. Only the bulk worker may use it. */
  final class Draft {
    private final FramedFile file = new FramedFile(disk, NAMES.of(height) + FramedFile.UNSEALED);
    private final long[] offsets;

    private Draft(Head head, int chunks) {
      offsets = new long[1 + chunks];
      offsets[0] = file.append(head.toBytes());
    }

    void add(int chunk, byte[] bytes) {
      offsets[1 + chunk] = file.append(bytes);
    }

    void seal() {
      List<Long> directory = Arrays.stream(offsets).boxed().toList();
      file.seal(new Encoder().list(directory, (offset, out) -> out.nat(offset)).toArray());
    }

    void discard() {
      file.delete();
    }
  }

  Draft draft(Head head, int chunks) {
    return new Draft(head, chunks);
  }

  /** The head, which is piece 0, or a chunk. Empty if there is no such piece. */
  byte[] piece(int piece) {
    try (FramedFile file = new FramedFile(disk, NAMES.of(height))) {
      List<Long> offsets = offsets(file);
      return piece < offsets.size() ? file.read(offsets.get(piece)) : new byte[0];
    }
  }

  /** Empty if it is abandoned on the way. Throws {@link MalformedException} if it is damaged. */
  Optional<Restored> restore(Committee committee, Rulebook rulebook, BooleanSupplier isAbandoned) {
    try (FramedFile file = new FramedFile(disk, NAMES.of(height))) {
      List<Long> offsets = offsets(file);
      Head head = Decoder.whole(file.read(offsets.getFirst()), Head::decode);
      Restorer restorer = head.beginRestoring(committee);
      for (int chunk = 0; chunk < restorer.chunkCount(); chunk++) {
        if (isAbandoned.getAsBoolean()) {
          return Optional.empty();
        }
        restorer.add(chunk, file.read(offsets.get(1 + chunk)));
      }
      return Optional.of(new Restored(restorer.finish(rulebook), head.anchor()));
    }
  }

  void delete() {
    disk.delete(NAMES.of(height));
  }

  private static List<Long> offsets(FramedFile file) {
    return Decoder.whole(file.directory(), in -> in.list(in.remaining(), Decoder::nat));
  }
}
