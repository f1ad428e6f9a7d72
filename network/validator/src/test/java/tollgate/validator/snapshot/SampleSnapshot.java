package tollgate.validator.snapshot;

import java.util.List;
import tollgate.codec.Hash;
import tollgate.consensus.Anchor;
import tollgate.crypto.Committee;
import tollgate.crypto.Votes;
import tollgate.host.Disk;
import tollgate.protocol.CertifiedCheckpoint;
import tollgate.protocol.Checkpoint;
import tollgate.state.store.RecordKind;
import tollgate.state.store.SavedRoot;
import tollgate.state.store.Storage;
import tollgate.state.store.Store;

/** A snapshot of a small store that has every kind of node. */
public final class SampleSnapshot {
  private SampleSnapshot() {}

  public static void write(Disk disk, Committee committee, Checkpoint checkpoint, Votes votes) {
    StateLog log = new StateLog(disk, new StateSizes(0, 1 << 20));
    Store store = new Store(new Storage(log, 1 << 20, 1 << 20));
    store.move(Hash.ZERO, 0, 5);
    store.put(RecordKind.MACHINE, Hash.ZERO, new byte[] {1});
    store.put(RecordKind.PROGRAM, Hash.ZERO, new byte[2000]);
    store.commit();
    SavedRoot root = store.save();
    log.sync();
    var certified = new CertifiedCheckpoint(List.of(checkpoint), votes);
    new Snapshot(Anchor.genesis(committee), certified, root, true).write(disk);
  }
}
