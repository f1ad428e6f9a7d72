package tollgate.validator.snapshot;

import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.consensus.Anchor;
import tollgate.host.Disk;
import tollgate.protocol.CertifiedCheckpoint;
import tollgate.state.LedgerView;
import tollgate.state.store.ChangedKeys;
import tollgate.state.store.NodeLog;
import tollgate.state.store.SavedRoot;
import tollgate.validator.files.FileNames;
import tollgate.validator.files.FramedFile;

/**
 * A snapshot on disk: one small file that names a root in the {@link StateLog}.
 *
 * @param isOffered whether it is kept for peers. If not, they are told of it only in a stall
 */
public record Snapshot(
    Anchor anchor, CertifiedCheckpoint certified, SavedRoot root, boolean isOffered) {
  private static final FileNames OFFERED = new FileNames("snapshot", 2);
  private static final FileNames OWN = new FileNames("restart", 1);

  static FileNames names(boolean isOffered) {
    return isOffered ? OFFERED : OWN;
  }

  /** Throws {@link tollgate.codec.MalformedException} if the file is damaged. */
  static Snapshot read(Disk disk, long height, boolean isOffered) {
    try (FramedFile file = new FramedFile(disk, names(isOffered).of(height))) {
      return Decoder.whole(
          file.directory(),
          in ->
              new Snapshot(
                  Anchor.decode(in),
                  CertifiedCheckpoint.decode(in),
                  SavedRoot.decode(in),
                  isOffered));
    }
  }

  /** The length of log that it needs, which is more than its state takes. */
  public long loggedBytes() {
    return root.endOffset() - root.keepFromOffset();
  }

  public long height() {
    return certified.checkpoint().height();
  }

  long timeMs() {
    return certified.checkpoint().timeMs();
  }

  String fileName() {
    return names(isOffered).of(height());
  }

  /** The log must be synced up to the root. */
  void write(Disk disk) {
    Encoder content = root.encode(certified.encode(anchor.encode(new Encoder())));
    new FramedFile(disk, fileName() + FramedFile.UNSEALED).seal(content.toArray());
  }

  Source source(NodeLog log) {
    return new Source(
        LedgerView.saved(certified.checkpoint(), log, root),
        new ChangedKeys(log, root),
        anchor,
        certified);
  }
}
