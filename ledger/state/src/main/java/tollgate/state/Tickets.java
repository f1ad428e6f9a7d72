package tollgate.state;

import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.stream.Collectors;
import tollgate.codec.Hash;
import tollgate.machine.state.Cost;
import tollgate.machine.state.Directory.ProgramSize;
import tollgate.protocol.Amount;
import tollgate.protocol.Call;
import tollgate.protocol.Import;
import tollgate.protocol.Name;

/**
 * Works out what a deployment will take of a cut when its turn comes.
 *
 * <p>No one pays for loading imports, and a cut loads only so much. So a call is <em>vast</em> if
 * it imports much that the call before it in its line does not. Such a one gets a place only in a
 * line that is short, or anyone could hold any line for nothing.
 */
final class Tickets {
  /** Starting a direct call, and its receipt. */
  private static final int DIRECT_TICKS = 1_000;

  /** Most calls share so much of their imports with others of their cut. */
  private static final int UNCOUNTED_BYTES = 16 << 10;

  /** A vast call loads more than this part of what the delayed may load in a cut. */
  private static final int VAST_SHARE = 3;

  private static final int SHORT_LINE_CUTS = 8;

  private final Books books;
  private final Imports imports;

  Tickets(Books books, Imports imports) {
    this.books = books;
    this.imports = imports;
  }

  /**
   * For one that is to be last in some lines. It keeps no place if it is vast and they are long.
   */
  Ticket inLines(Call call, List<Hash> lines, int followed, List<Amount> earmarks) {
    Lines all = books.queue().lines();
    Hash longest = lines.stream().max(Comparator.comparingLong(all::ticksIn)).orElse(null);
    long bytes = longest == null ? bytesOf(call, Set.of()) : bytesAfter(all.of(longest), call);
    boolean isShutOut =
        isVast(bytes)
            && longest != null
            && all.ticksIn(longest) > SHORT_LINE_CUTS * books.limits().size().warmTicks();
    return isShutOut ? withoutPlace(call) : ticketOf(call, bytes, true, earmarks, followed);
  }

  Ticket withoutPlace(Call call) {
    return ticketOf(call, bytesOf(call, Set.of()), false, List.of(), 0);
  }

  /** For one that has its place from rules 8. */
  Ticket adopted(Call call) {
    return ticketOf(call, 0, true, List.of(), 0);
  }

  private Ticket ticketOf(
      Call call, long bytes, boolean keepsPlace, List<Amount> earmarks, int followed) {
    long ticks = call.isDirect() ? DIRECT_TICKS + call.work() : DirectCalls.PLAIN_TICKS;
    if (bytes > UNCOUNTED_BYTES) {
      ticks += Cost.ofLoadingProgram(Math.toIntExact(bytes - UNCOUNTED_BYTES));
    }
    return new Ticket(
        isVast(bytes) ? Ticket.Kind.VAST : kindOf(call), ticks, keepsPlace, earmarks, followed);
  }

  private Ticket.Kind kindOf(Call call) {
    if (!call.isDirect()) {
      return Ticket.Kind.PLAIN;
    }
    if (call.intent().change().isPresent()) {
      return Ticket.Kind.KEYS;
    }
    return call.work() > books.limits().size().lightTicks() ? Ticket.Kind.HEAVY : Ticket.Kind.LIGHT;
  }

  private boolean isVast(long bytes) {
    return bytes > books.limits().waiting().importBytes() / VAST_SHARE;
  }

  private long bytesAfter(NavigableSet<FinalQueue.Place> line, Call call) {
    long bytes = bytesOf(call, Set.of());
    if (line.isEmpty() || (bytes <= UNCOUNTED_BYTES && !isVast(bytes))) {
      return bytes;
    }
    List<Import> before = books.queue().intentAt(line.last()).imports();
    return bytesOf(call, before.stream().map(Import::name).collect(Collectors.toSet()));
  }

  private long bytesOf(Call call, Set<Name> loaded) {
    return call.intent().imports().stream()
        .map(Import::name)
        .filter(it -> !loaded.contains(it))
        .flatMap(it -> imports.programBehind(Imports.keyOf(it)).stream())
        .distinct()
        .mapToLong(ProgramSize::bytes)
        .sum();
  }
}
