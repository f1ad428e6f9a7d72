package tollgate.validator.snapshot;

import java.util.List;
import tollgate.codec.Bytes;
import tollgate.consensus.Anchor;
import tollgate.crypto.Committee;
import tollgate.crypto.Votes;
import tollgate.host.Disk;
import tollgate.protocol.CertifiedCheckpoint;
import tollgate.protocol.Checkpoint;

/** A snapshot file around made-up chunks, whose own bytes the ledger's vectors pin. */
public final class SampleSnapshot {
  private SampleSnapshot() {}

  public static void write(Disk disk, Committee committee, Checkpoint checkpoint, Votes votes) {
    Head head =
        new Head(
            Anchor.genesis(committee),
            new CertifiedCheckpoint(List.of(checkpoint), votes),
            Bytes.ofText("manifest"));
    SnapshotFile.Draft draft = new SnapshotFile(disk, checkpoint.height()).draft(head, 2);
    draft.add(1, new byte[] {2, 2});
    draft.add(0, new byte[] {1});
    draft.seal();
  }
}
