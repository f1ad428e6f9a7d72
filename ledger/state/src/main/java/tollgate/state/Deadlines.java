package tollgate.state;

import java.util.List;
import java.util.stream.Stream;
import tollgate.codec.Hash;
import tollgate.kernel.service.ServiceLimits;
import tollgate.machine.Publication;
import tollgate.machine.state.Timetable.Alarm;
import tollgate.protocol.Intent;
import tollgate.runtime.Deployed;
import tollgate.runtime.Services;

/**
 * Keeps a contract's deadlines in their place among queued calls. A timer, upgrade or end waits for
 * the calls that import its contract, or a service that leads to it, and were final before it was
 * due, and later calls wait behind both. Other contracts go on.
 */
record Deadlines(Books books, Imports imports) {
  /** A service is held by its id. The machine files timers by their signer, and so holds those. */
  static List<Hash> heldBy(Intent intent, List<Hash> reached) {
    Stream<Hash> named =
        intent.imports().stream()
            .flatMap(it -> Stream.of(it.pin(), keyOf(Alarm.signerOf(it.name().publisher()))));
    return Stream.concat(named, reached.stream()).distinct().toList();
  }

  /** The services behind those that it imports, up to as many as one call may reach. */
  static List<Hash> reachedBy(Intent intent, Services services) {
    return intent.imports().stream()
        .flatMap(it -> services.footprintOf(it.pin()).stream())
        .distinct()
        .limit(ServiceLimits.FOOTPRINT_MAX)
        .toList();
  }

  static Hash keyOf(long signer) {
    return new Hash(signer, 0, 0, 0);
  }

  /** For one whose imports have been found. The oldest in the queue never has to. */
  boolean mustWait(Candidate candidate) {
    long sinceMs = candidate.waited().sinceMs();
    if (books.queue().size() == 0) {
      return false;
    }
    return candidate.imports().stream()
            .anyMatch(it -> books.queue().heldSinceMs(it.pin()) < sinceMs && dueMs(it) <= sinceMs)
        || reachedBy(candidate.call().intent(), books.services()).stream()
            .filter(id -> books.queue().heldSinceMs(id) < sinceMs)
            .flatMap(id -> books.services().find(id).stream())
            .anyMatch(service -> service.dueMs() <= sinceMs);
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
