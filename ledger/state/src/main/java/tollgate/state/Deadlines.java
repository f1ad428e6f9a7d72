package tollgate.state;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tollgate.codec.Bytes;
import tollgate.codec.Decoder;
import tollgate.codec.Hash;
import tollgate.kernel.Header;
import tollgate.kernel.service.ServiceLimits;
import tollgate.machine.Leads;
import tollgate.machine.Publication;
import tollgate.machine.state.Timetable.Alarm;
import tollgate.protocol.Call;
import tollgate.protocol.Intent;
import tollgate.runtime.Deployed;

/**
 * Under rules 8, keeps a contract's deadlines in their place among queued calls. A timer, upgrade
 * or end waits for the calls that import its contract, or are known to lead to it, and were final
 * before it was due, and later calls wait behind both. Other contracts go on.
 */
final class Deadlines {
  private final Books books;
  private final Imports imports;
  private final Leads leads;

  /** It has one ration of {@link Leads}, to use either before a cut's starts or after them. */
  Deadlines(Books books, Imports imports) {
    this.books = books;
    this.imports = imports;
    this.leads = books.machine().leads(Deadlines::importsIn);
  }

  /** A service is held by its id. The machine files timers by their signer, and so holds those. */
  static List<Hash> heldBy(Intent intent, List<Hash> reached) {
    Stream<Hash> named =
        intent.imports().stream().flatMap(it -> keysOf(it.pin(), it.name().publisher()));
    return Stream.concat(named, reached.stream()).distinct().toList();
  }

  /** The keys of the services and plain contracts that a call leads to beyond its imports. */
  List<Hash> reachedBy(Call call) {
    Stream<Hash> plain =
        leads.of(call.program(), sentOn(call)).stream()
            .flatMap(it -> keysOf(it.id(), it.deployer()));
    return Stream.concat(servicesBehind(call.intent()).stream(), plain).distinct().toList();
  }

  /** Up to as many as one call may reach. */
  private List<Hash> servicesBehind(Intent intent) {
    return intent.imports().stream()
        .flatMap(it -> books.services().footprintOf(it.pin()).stream())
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
        || servicesBehind(candidate.call().intent()).stream()
            .filter(id -> books.queue().heldSinceMs(id) < sinceMs)
            .flatMap(id -> books.services().find(id).stream())
            .anyMatch(service -> service.dueMs() <= sinceMs)
        || leadsToAHeldDeadline(candidate.call(), sinceMs);
  }

  /**
   * Whether a deadline of one of its imports has come while it was queued, or may have beyond them.
   */
  boolean haveComeFor(Candidate candidate, long timeMs) {
    return books.queue().contains(candidate.id())
        && (candidate.imports().stream().anyMatch(it -> dueMs(it) <= timeMs)
            || (books.queue().reachesBeyondImports(candidate.id()) && isAnyPlainOneDue(timeMs)));
  }

  private boolean leadsToAHeldDeadline(Call call, long sinceMs) {
    return isAnyPlainOneDue(sinceMs)
        && leads.of(call.program(), sentOn(call)).stream()
            .filter(it -> books.queue().heldSinceMs(it.id()) < sinceMs)
            .anyMatch(it -> books.machine().nextTimerMs(it) <= sinceMs);
  }

  private boolean isAnyPlainOneDue(long timeMs) {
    return books.machine().nextTimerMs().orElse(Long.MAX_VALUE) <= timeMs;
  }

  private static Stream<Hash> keysOf(Hash contract, Hash deployer) {
    return Stream.of(contract, keyOf(Alarm.signerOf(deployer)));
  }

  /** The label keys of its imports, less the services that a direct call calls. */
  private static List<Hash> sentOn(Call call) {
    List<Header.Import> declared = call.program().program().header().imports();
    return IntStream.range(0, declared.size())
        .filter(i -> !call.isDirect() || declared.get(i).isSentOn())
        .mapToObj(i -> Imports.keyOf(call.intent().imports().get(i).name()))
        .toList();
  }

  private static List<Hash> importsIn(Bytes intent) {
    return Decoder.whole(intent.array(), Intent::decode).imports().stream()
        .map(it -> Imports.keyOf(it.name()))
        .toList();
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
