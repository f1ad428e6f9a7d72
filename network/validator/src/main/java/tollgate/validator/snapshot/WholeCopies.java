package tollgate.validator.snapshot;

import static java.lang.System.Logger.Level.INFO;
import static java.lang.System.Logger.Level.WARNING;

import java.util.List;
import java.util.Optional;
import tollgate.codec.Decoder;
import tollgate.codec.MalformedException;
import tollgate.crypto.Committee;
import tollgate.host.Disk;
import tollgate.state.Restorer;
import tollgate.state.store.Storage;
import tollgate.validator.files.FramedFile;

/** The snapshot files of release 0.3.0: a head and all chunks as frames, then their offsets. */
public final class WholeCopies {
  private static final System.Logger LOG = System.getLogger(WholeCopies.class.getName());

  private WholeCopies() {}

  /** Copies the newest whole one into the log. Its file is yet to be written. */
  static Optional<Snapshot> convertNewest(Disk disk, Committee committee, Storage storage) {
    for (String name : names(disk).reversed()) {
      try (FramedFile file = new FramedFile(disk, name)) {
        List<Long> offsets = offsetsIn(file);
        Head head = headOf(file);
        Restorer restorer = head.beginRestoring(committee, storage, null, null);
        for (int chunk = 0; chunk < restorer.chunkCount(); chunk++) {
          restorer.add(chunk, file.read(offsets.get(1 + chunk)));
        }
        LOG.log(INFO, "converted " + name + " to this release's format");
        return Optional.of(new Snapshot(head.anchor(), head.certified(), restorer.save(), true));
      } catch (MalformedException damage) {
        LOG.log(WARNING, "passing over " + name + ": " + damage.getMessage());
      }
    }
    return Optional.empty();
  }

  /** The cut time of the newest one that can be opened, or 0. It changes nothing. */
  public static long newestTimeMs(Disk disk) {
    for (String name : names(disk).reversed()) {
      try (FramedFile file = new FramedFile(disk, name)) {
        return headOf(file).certified().checkpoint().timeMs();
      } catch (MalformedException _) {
        // A conversion would pass over it too.
      }
    }
    return 0;
  }

  private static Head headOf(FramedFile file) {
    return Decoder.whole(file.read(offsetsIn(file).getFirst()), Head::decode);
  }

  private static List<Long> offsetsIn(FramedFile file) {
    return Decoder.whole(file.directory(), in -> in.list(in.remaining(), Decoder::nat));
  }

  static List<String> names(Disk disk) {
    return disk.names().stream().filter(name -> name.startsWith("snapshot-v1-")).toList();
  }
}
