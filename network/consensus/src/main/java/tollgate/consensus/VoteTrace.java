package tollgate.consensus;

import java.util.Optional;
import tollgate.crypto.Ballot;

/**
 * Memory that outlives a process, and that no backup holds. It can show that a disk is old. It
 * never shows that one is current, since the key may have voted where it leaves no trace.
 */
public interface VoteTrace {
  VoteTrace NONE =
      new VoteTrace() {
        @Override
        public Optional<Note> read() {
          return Optional.empty();
        }

        @Override
        public void write(Note note) {}
      };

  /** The key's last vote, and a {@linkplain Clocks#passedMs passed time}. */
  record Note(long epoch, Ballot vote, long passedMs) {}

  /** The last note, with what the machine's monotonic clock has added to its time since. */
  Optional<Note> read();

  /** Takes a vote that is on the disk, and has yet to leave. */
  void write(Note note);
}
