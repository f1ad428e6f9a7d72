package tollgate.validator.epoch;

import java.util.Optional;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.MalformedException;
import tollgate.consensus.EpochDisk;
import tollgate.crypto.Committee;
import tollgate.host.Disk;
import tollgate.protocol.Handover;

/**
 * A file among an epoch's cuts which says that this disk has gone on to the next, and may have
 * voted there. It holds the handover, so that a restart needs no peer to learn of it.
 */
final class HandoverNote {
  private static final String NAME = "cuts-handover";

  private final Disk disk;
  private final Committee committee;

  HandoverNote(Disk disk, Committee committee) {
    this.disk = EpochDisk.of(disk, committee);
    this.committee = committee;
  }

  boolean exists() {
    return disk.names().contains(NAME);
  }

  /** For one that exists. It is empty if the file is torn or damaged. */
  Optional<Handover> read() {
    try (Disk.File file = disk.open(NAME)) {
      Handover handover = Decoder.whole(file.read(0, (int) file.size()), Handover::decode);
      handover.follow(committee);
      return Optional.of(handover);
    } catch (MalformedException _) {
      return Optional.empty();
    }
  }

  void write(Handover handover) {
    boolean isWhole = exists() && read().isPresent();
    try (Disk.File file = disk.open(NAME)) {
      if (!isWhole) {
        file.truncate(0);
        file.append(handover.encode(new Encoder()).toArray());
      }
      file.sync();
    }
    disk.syncNames();
  }
}
