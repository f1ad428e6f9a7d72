package tollgate.node.host;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.file.Files;

/** One copy of a {@link SharedVoteTrace}. One thread at a time may use it. */
final class TraceFile {
  private static final System.Logger LOG = System.getLogger(SharedVoteTrace.class.getName());

  final SharedName name;
  private boolean isOurs;
  private boolean hasFailed;

  TraceFile(SharedName name) {
    this.name = name;
  }

  /** Gives no bytes if there is none. */
  byte[] read() {
    try {
      return name.exists() ? Files.readAllBytes(name.path()) : new byte[0];
    } catch (IOException e) {
      giveUp(e);
      return new byte[0];
    }
  }

  /** The file is never cut short first, so a kill leaves one whole note or the other. */
  void write(byte[] note) {
    if (hasFailed) {
      return;
    }
    try {
      isOurs = isOurs || name.exists();
      Files.write(name.path(), note, isOurs ? WRITE : CREATE_NEW, NOFOLLOW_LINKS);
    } catch (IOException e) {
      if (isOurs && !name.exists()) {
        // It was cleared while we ran.
        isOurs = false;
        write(note);
      } else {
        giveUp(e);
      }
    }
  }

  private void giveUp(IOException cause) {
    LOG.log(Level.WARNING, "the next start may be as after a reboot: " + cause);
    hasFailed = true;
  }
}
