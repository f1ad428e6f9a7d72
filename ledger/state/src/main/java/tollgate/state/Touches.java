package tollgate.state;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.kernel.Header;
import tollgate.kernel.service.ServiceLimits;
import tollgate.machine.Need;
import tollgate.protocol.Call;
import tollgate.runtime.Services;
import tollgate.runtime.asset.Issue;

/**
 * Tells the lines that a deployment stands in, from what it may touch. Nothing is predicted.
 *
 * <ul>
 *   <li>Each service has one. A direct call stands in those of its imports, and of theirs.
 *   <li>All plain contracts share one, since a message can go anywhere. So does a call to a service
 *       that may send to them.
 *   <li>Each account has one, for changes of its keys.
 *   <li>A draw on a freezable asset <em>follows</em> its issuer: it joins that line, but only while
 *       calls that may reach the issuer stand in it. So draws alone never hold each other up.
 *   <li>Any other payment stands in none.
 * </ul>
 */
final class Touches {
  private static final List<Hash> PLAIN = List.of(Services.PLAIN_LINE);

  private final Books books;
  private final Map<Hash, List<Hash>> byPin = new HashMap<>();

  /** Use a new one once services have run. */
  Touches(Books books) {
    this.books = books;
  }

  static Hash lineOfAccount(Hash address) {
    return new Encoder().text("line of an account").hash(address).digest();
  }

  /** Those that it only follows come last. */
  List<Hash> linesOf(Call call) {
    List<Hash> own = ownLinesOf(call);
    if (!call.drawsAssets()) {
      return own;
    }
    Stream<Hash> followed = issuersOf(call).stream().filter(books.queue().lines()::hasCallersOf);
    return Stream.concat(own.stream(), followed).distinct().toList();
  }

  /** Of the freezable assets that it draws. */
  List<Hash> issuersOf(Call call) {
    return !call.drawsAssets()
        ? List.of()
        : call.instance().assetDemand().stream()
            .flatMap(it -> books.services().assets().issue(it.asset()).stream())
            .filter(it -> it.asset().isFreezable())
            .map(Issue::issuer)
            .toList();
  }

  /** Those of what its code may reach. */
  List<Hash> ownLinesOf(Call call) {
    Need need = Candidate.needOf(call, books.machine());
    if (need != null) {
      return need.profile().isIsolated() ? List.of() : PLAIN;
    }
    if (call.intent().change().isPresent()) {
      return List.of(lineOfAccount(call.parties().signers().getFirst()));
    }
    Set<Hash> lines = new LinkedHashSet<>();
    if (call.publishes()) {
      lines.add(call.id());
    }
    List<Header.Import> declared = call.program().program().header().imports();
    for (int i = 0; i < declared.size(); i++) {
      lines.addAll(
          declared.get(i).isSentOn() ? PLAIN : behind(call.intent().imports().get(i).pin()));
    }
    return List.copyOf(lines);
  }

  /** A service that is itself queued will touch what its deployment does. */
  private List<Hash> behind(Hash pin) {
    FinalQueue.Place publisher = books.queue().placeOf(pin);
    if (publisher == null) {
      return byPin.computeIfAbsent(pin, books.services()::linesOf);
    }
    List<Hash> lines = publisher.ownLines();
    boolean isService = lines.contains(pin) && lines.size() <= ServiceLimits.FOOTPRINT_MAX;
    return isService ? lines : List.of();
  }
}
