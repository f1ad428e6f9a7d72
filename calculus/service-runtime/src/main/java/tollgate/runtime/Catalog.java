package tollgate.runtime;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.kernel.service.ServiceLimits;
import tollgate.machine.state.Directory;
import tollgate.runtime.storage.Family;
import tollgate.runtime.storage.OrderedMap;
import tollgate.runtime.storage.Records;

/** The services by id and by label, and those that have lately gone. */
final class Catalog {
  /** For so long a call to a service that has gone is refused at once, and does not wait for it. */
  private static final long RETIRED_MEMORY_MS = 10 * 60 * 1000;

  /** A charter over this is weighed like a program of its own. */
  private static final int SMALL_CHARTER_BYTES = 2048;

  /** Only upgrades of its imports can take a service past one call's footprint. */
  private static final int LINES_MAX = 2 * ServiceLimits.FOOTPRINT_MAX;

  private static final byte[] RETIRED = {1};

  /** It has no program, which would keep that in memory past its own cache. */
  private record Decoded(Charter charter, OrderedMap state) {}

  private final Records records;
  private final StoredPrograms programs;
  private final OrderedMap retirements;

  // Written so that the compiler keeps the loads that only warm the cache.
  @SuppressWarnings("UnusedVariable")
  private long loaded;

  Catalog(Records records, StoredPrograms programs) {
    this.programs = programs;
    this.records = records;
    this.retirements = new OrderedMap(records, Family.RETIREMENTS.key());
  }

  @Nullable Listing listing(Hash labelKey) {
    return records.decoded(
        Family.LABEL.key(labelKey),
        Listing.class,
        record -> Decoder.whole(record, Listing::decode));
  }

  /** It loads no program. A key drops a byte, and anyone may choose this one. */
  @Nullable Listing listingByLabelOrId(Hash key) {
    Decoded decoded = records.decoded(Family.CHARTER.key(key), Decoded.class, this::decode);
    Charter charter = decoded == null ? null : decoded.charter();
    return listing(
        charter != null && charter.bindings().id().equals(key) ? charter.labelKey() : key);
  }

  /** It loads no program either. */
  List<Hash> footprintOf(Hash id) {
    return reachedFrom(importsOf(id));
  }

  /**
   * Some ids, and all that they import now, until there are too many for one call. A charter's
   * footprint lacks what later upgrades of its imports have added.
   */
  List<Hash> reachedFrom(List<Hash> first) {
    List<Hash> all = new ArrayList<>(first.stream().distinct().toList());
    for (int i = 0; i < all.size() && all.size() < ServiceLimits.FOOTPRINT_MAX; i++) {
      importsOf(all.get(i)).stream().distinct().filter(it -> !all.contains(it)).forEach(all::add);
    }
    return all;
  }

  /** As {@link Services#linesOf}. It loads no program. */
  List<Hash> linesOf(Hash id) {
    List<Hash> lines = new ArrayList<>(2);
    lines.add(id);
    for (int i = 0; i < lines.size() && lines.size() < LINES_MAX; i++) {
      Decoded decoded =
          records.decoded(Family.CHARTER.key(lines.get(i)), Decoded.class, this::decode);
      if (decoded == null || !decoded.charter().bindings().id().equals(lines.get(i))) {
        if (i == 0) {
          return List.of();
        }
        continue;
      }
      List<Hash> next = new ArrayList<>(Partners.announcedIn(decoded.state()));
      List<Hash> addresses = decoded.charter().importAddresses();
      for (int n = 0; n < addresses.size(); n++) {
        boolean isPlain = addresses.get(n).equals(Hash.ZERO);
        next.add(isPlain ? Services.PLAIN_LINE : decoded.charter().bindings().imports().get(n));
      }
      for (Hash line : next) {
        if (!lines.contains(line)) {
          lines.add(line);
        }
      }
    }
    return lines;
  }

  private List<Hash> importsOf(Hash id) {
    Decoded decoded = records.decoded(Family.CHARTER.key(id), Decoded.class, this::decode);
    return decoded == null ? List.of() : decoded.charter().bindings().imports();
  }

  /** When a service's turn is, or never. It loads no program. */
  long turnMsOf(Hash id) {
    Decoded decoded = records.decoded(Family.CHARTER.key(id), Decoded.class, this::decode);
    return decoded == null ? Charter.NEVER : Agenda.turnMsOf(decoded.state());
  }

  /** For reading ahead: the charter of a service that has ended by a time, if it is at hand. */
  @Nullable Charter endedBy(Hash id, long timeMs) {
    Hash key = Family.CHARTER.key(id);
    Decoded decoded =
        records.isAtHand(key) && records.isAtHand(Family.STATE.key(id))
            ? records.decoded(key, Decoded.class, this::decode)
            : null;
    return decoded != null && Deployed.endMsOf(decoded.charter(), decoded.state()) <= timeMs
        ? decoded.charter()
        : null;
  }

  boolean has(Hash id) {
    return records.get(Family.CHARTER.key(id)) != null;
  }

  @Nullable Deployed find(Hash id) {
    Decoded decoded = records.decoded(Family.CHARTER.key(id), Decoded.class, this::decode);
    if (decoded == null) {
      return null;
    }
    return new Deployed(
        decoded.charter(), programs.get(decoded.charter().runningProgram()), decoded.state());
  }

  /** Overlaps the reads that calls of some services will need. */
  void prefetch(List<Hash> labelKeys, List<Hash> ids) {
    List<Hash> keys = new ArrayList<>(labelKeys.size() + 2 * ids.size());
    labelKeys.forEach(label -> keys.add(Family.LABEL.key(label)));
    for (Hash id : ids) {
      keys.add(Family.CHARTER.key(id));
      keys.add(Family.STATE.key(id));
    }
    long sum = 0;
    for (Object known : records.prefetch(keys)) {
      if (known instanceof Decoded(Charter charter, _)) {
        sum += charter.bindings().id().w3() + charter.program().w3();
      } else if (known instanceof Listing listing) {
        sum += listing.id().w3() + listing.size().id();
      }
    }
    loaded = sum;
  }

  Deployed add(Charter charter, VerifiedProgram program) {
    Deployed added = new Deployed(charter, program, stateOf(charter));
    records.put(Family.CHARTER.key(added.id()), charter.toBytes());
    programs.retain(program);
    Listing listing = new Listing(added.id(), sizeOf(charter));
    records.put(Family.LABEL.key(charter.labelKey()), listing.toBytes());
    return added;
  }

  Deployed upgrade(Deployed service, Upgrade next, Partners partners, VerifiedProgram program) {
    releaseUpgrade(service);
    return add(service.charter().upgraded(next, partners), program);
  }

  private void releaseUpgrade(Deployed service) {
    if (service.upgrade() != null) {
      programs.release(service.program().hash());
    }
  }

  void remove(Deployed gone, long timeMs) {
    records.remove(Family.CHARTER.key(gone.id()));
    records.remove(Family.LABEL.key(gone.charter().labelKey()));
    programs.release(gone.charter().program());
    releaseUpgrade(gone);
    records.put(retiredKey(gone.id()), RETIRED);
    Encoder key = new Encoder().fixed64(timeMs + RETIRED_MEMORY_MS).hash(gone.id());
    retirements.put(key.toArray(), new byte[0]);
  }

  boolean hasRetired(Hash id) {
    return records.get(retiredKey(id)) != null;
  }

  /** Forgets up to so many of the services that went long ago. */
  void forgetRetired(long timeMs, int countMax) {
    for (int count = 0; count < countMax; count++) {
      OrderedMap.Entry oldest = retirements.first();
      if (oldest == null || new Decoder(oldest.key()).fixed64() > timeMs) {
        return;
      }
      retirements.remove(oldest.key());
      records.remove(retiredKey(Hash.read(oldest.key(), Long.BYTES)));
    }
  }

  /** Services of the same programs have the same size, so a cut counts it once. */
  private Directory.ProgramSize sizeOf(Charter service) {
    List<Hash> all = new ArrayList<>(service.footprint());
    all.addFirst(service.bindings().id());
    long id = 0;
    int bytes = 0;
    for (Hash each : all) {
      Decoded decoded = records.decoded(Family.CHARTER.key(each), Decoded.class, this::decode);
      if (decoded != null) {
        Charter charter = decoded.charter();
        int length = Objects.requireNonNull(records.get(Family.CHARTER.key(each))).length;
        int excess = Math.max(0, length - SMALL_CHARTER_BYTES);
        Hash part = excess == 0 ? charter.runningProgram() : charter.bindings().id();
        id = new Encoder().fixed64(id).hash(part).digest().w0();
        bytes += programs.readSize(charter.runningProgram()) + excess;
      }
    }
    return new Directory.ProgramSize(id, bytes);
  }

  private Decoded decode(byte[] record) {
    Charter charter = Decoder.whole(record, Charter::decode);
    return new Decoded(charter, stateOf(charter));
  }

  private OrderedMap stateOf(Charter charter) {
    return new OrderedMap(records, Family.STATE.key(charter.bindings().id()));
  }

  /** A pin may be any bytes. */
  private static Hash retiredKey(Hash id) {
    return Family.RETIRED.key(id.hashed());
  }
}
