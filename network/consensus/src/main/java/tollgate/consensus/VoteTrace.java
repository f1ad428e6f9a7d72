package tollgate.consensus;

import java.util.Optional;

/**
 * Memory that outlives a process, and that no backup holds. It says where in the vote log the key's
 * last vote lies, and so shows that a disk has not been restored since.
 */
public interface VoteTrace {
  VoteTrace NONE =
      new VoteTrace() {
        @Override
        public Optional<Span> read() {
          return Optional.empty();
        }

        @Override
        public long passedMs() {
          return 0;
        }

        @Override
        public void write(Span span, long passedMs) {}
      };

  /**
   * Positions in an epoch's vote log. A crash may lose the votes between the two.
   *
   * @param sentPosition of the last vote that may have left, or 0 if none has
   * @param castPosition of the last that was appended
   */
  record Span(long epoch, long sentPosition, long castPosition) {
    /** Whether a log, whose last vote lies at a position, is the one that this describes. */
    boolean fits(long logEpoch, long position) {
      return logEpoch == epoch && sentPosition <= position && position <= castPosition;
    }
  }

  Optional<Span> read();

  /** The time that was last written, and what the machine's monotonic clock has added since. */
  long passedMs();

  /** Once this returns, no later process may read an earlier span. */
  void write(Span span, long passedMs);
}
