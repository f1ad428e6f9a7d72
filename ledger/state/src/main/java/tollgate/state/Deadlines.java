package tollgate.state;

import java.util.List;
import java.util.stream.Stream;
import tollgate.codec.Hash;
import tollgate.machine.Publication;
import tollgate.machine.state.Timetable.Alarm;
import tollgate.protocol.Intent;
import tollgate.runtime.Deployed;

/**
 * Keeps a contract's deadlines in their place among queued calls. A timer, upgrade or end waits for
 * the calls that import its contract and were final before it was due, and later calls wait behind
 * both. Other contracts go on.
 */
record Deadlines(Books books, Imports imports) {
  /** A service is held by its id. The machine files timers by their signer, and so holds those. */
  static List<Hash> heldBy(Intent intent) {
    return intent.imports().stream()
        .flatMap(it -> Stream.of(it.pin(), keyOf(Alarm.signerOf(it.name().publisher()))))
        .distinct()
        .toList();
  }

  static Hash keyOf(long signer) {
    return new Hash(signer, 0, 0, 0);
  }

  /** For one whose imports have been found. The oldest in the queue never has to. */
  boolean mustWait(Candidate candidate) {
    long sinceMs = candidate.waited().sinceMs();
    return books.queue().size() > 0
        && candidate.imports().stream()
            .anyMatch(it -> books.queue().heldSinceMs(it.pin()) < sinceMs && dueMs(it) <= sinceMs);
  }

  /** Whether a deadline of one of its imports has come while it was queued. */
  boolean haveComeFor(Candidate candidate, long timeMs) {
    return books.queue().contains(candidate.id())
        && candidate.imports().stream().anyMatch(it -> dueMs(it) <= timeMs);
  }

  private long dueMs(Wanted wanted) {
    Publication plain = imports.published(wanted.key());
    if (plain != null) {
      return books.machine().nextTimerMs(plain);
    }
    Deployed service = imports.service(wanted.key());
    return service == null ? Long.MAX_VALUE : service.dueMs();
  }
}
