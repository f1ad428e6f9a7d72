package tollgate.runtime;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.kernel.CutLimits;
import tollgate.kernel.Steps;
import tollgate.kernel.Tariff;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.kernel.service.Prices;
import tollgate.kernel.service.ServiceLimits;
import tollgate.machine.Census;
import tollgate.machine.CutSize;
import tollgate.machine.Elsewhere;
import tollgate.machine.Holding;
import tollgate.machine.edition.Edition;
import tollgate.machine.state.Cost;
import tollgate.machine.state.Directory;
import tollgate.machine.state.RecordSource;
import tollgate.machine.value.Fault;
import tollgate.runtime.asset.AssetRecords;
import tollgate.runtime.storage.Family;
import tollgate.runtime.storage.Records;

/** All the services of a ledger. One thread at a time may use it. */
public final class Services {
  /**
   * Running totals since genesis.
   *
   * @param held in stacks, deposits and the fuel of timers
   * @param spent the tokens that came in, and are neither held nor paid out
   * @param keptUnits the room in use, all of which has a deposit
   */
  public record Totals(long held, long spent, long reductions, long keptUnits) {
    static final Totals ZERO = new Totals(0, 0, 0, 0);

    Totals plus(Totals more) {
      return new Totals(
          held + more.held,
          spent + more.spent,
          reductions + more.reductions,
          keptUnits + more.keptUnits);
    }

    byte[] toBytes() {
      return new Encoder().nat(held).nat(spent).nat(reductions).nat(keptUnits).toArray();
    }
  }

  /** The one line of all plain contracts. A service's is known by its id. */
  public static final Hash PLAIN_LINE = Hash.ZERO;

  final Edition edition;
  final Tariff tariff;
  final Records records;
  final StoredPrograms programs;
  final Catalog catalog;
  final Agenda agenda;
  final OpenEstates estates;
  final CutTimes cutTimes;
  final Holdings holdings;
  final AssetRecords assets;
  private final RecordSource source;

  /** Goes on from some records, or from none, and reads them as it needs them. */
  public Services(Edition edition, Tariff tariff, RecordSource source) {
    this.edition = edition;
    this.tariff = tariff;
    this.source = source;
    this.records = new Records(edition, source);
    this.programs = new StoredPrograms(records, CutSize.of(edition, tariff, CutLimits.STANDARD));
    this.catalog = new Catalog(records, programs);
    this.agenda = new Agenda(edition, records, programs);
    this.estates = new OpenEstates(records);
    this.cutTimes = new CutTimes(records);
    this.assets = new AssetRecords(records);
    this.holdings = new Holdings(records, source);
  }

  /** The bytes of all programs that it has checked. Caches decide that, so no result may. */
  public long checkedBytes() {
    return programs.checkedBytes();
  }

  /** The cut must be finished or abandoned before the next begins. */
  public ServiceCut begin(long height, long timeMs, World world) {
    return new ServiceCut(this, height, timeMs, world);
  }

  /** Asks a service, between cuts. */
  public Reply read(Deployed service, Query query, long height, long timeMs) {
    ServiceCut cut = begin(height, timeMs, _ -> 0);
    try {
      return new Inquiry(cut, service, ServiceLimits.COUNT_MAX).answer(query);
    } catch (Fault fault) {
      return new Reply.Failure(fault.reason().code(), fault.detail());
    } finally {
      cut.abandon();
    }
  }

  /** As {@link Elsewhere#view}, once a cut's writes have been stored. */
  public Elsewhere.View view(
      Hash key, String name, long height, long timeMs, LongConsumer loading) {
    loading.accept(Prices.rowTicks(0));
    Listing listing = catalog.listingByLabelOrId(key);
    if (listing == null) {
      throw new Fault(Fault.Reason.NO_CONTRACT, "there is no such service");
    }
    long loadTicks = payToLoad(listing.size().bytes(), 0, loading);
    Deployed service = find(listing);
    // The listing has the imports' sizes at its birth, and upgrades may have added to them.
    int bytes = service.program().bytes().length;
    for (Hash id : service.charter().footprint()) {
      bytes += find(id).map(it -> it.program().bytes().length).orElse(0);
      loadTicks = payToLoad(bytes, loadTicks, loading);
    }
    return new Inquiry(begin(height, timeMs, _ -> 0), service, Steps.VIEW_MAX)
        .forBody(name, loadTicks);
  }

  /** Charges what so many bytes take beyond the ticks that are paid, and returns all that are. */
  private static long payToLoad(int bytes, long paidTicks, LongConsumer loading) {
    long ticks = Math.max(paidTicks, Cost.ofLoadingProgram(bytes));
    Inquiry.requireLight(ticks);
    loading.accept(ticks - paidTicks);
    return ticks;
  }

  /**
   * By its {@link Directory#labelKey}. A service is listed until all that it held has gone home.
   */
  public @Nullable Listing listing(Hash labelKey) {
    return catalog.listing(labelKey);
  }

  /** Whether a service has the label, or had it and ended early. */
  public boolean isTaken(Hash labelKey) {
    return listing(labelKey) != null
        || (edition.has(KeptLabel.OUTLASTS_AN_EARLY_END)
            && KeptLabel.find(records, labelKey).isPresent());
  }

  /** A hint that these labels, and the services with these ids, will soon be asked for. */
  public void prefetch(List<Hash> labelKeys, List<Hash> ids) {
    catalog.prefetch(labelKeys, ids);
  }

  /** A hint that {@link #isTaken} will be asked of these. */
  public void prefetchLabels(List<Hash> labelKeys) {
    List<Hash> keys = new ArrayList<>(2 * labelKeys.size());
    for (Hash label : labelKeys) {
      keys.add(Family.LABEL.key(label));
      keys.add(Family.KEPT_LABEL.key(label));
    }
    records.prefetch(keys);
  }

  public Deployed find(Listing listing) {
    return Objects.requireNonNull(catalog.find(listing.id()), "a listed service is stored");
  }

  /** The service that a deployment made. */
  public Optional<Deployed> find(Hash id) {
    return Optional.ofNullable(catalog.find(id)).filter(found -> found.id().equals(id));
  }

  /** The ids of a service's imports, and of theirs. It is empty if there is no such service. */
  public List<Hash> footprintOf(Hash id) {
    return catalog.footprintOf(id);
  }

  /**
   * The lines of all that a service's code may touch, with its posted upgrade, and its own first.
   * It is empty if there is no such service.
   */
  public List<Hash> linesOf(Hash id) {
    return catalog.linesOf(id);
  }

  /** As {@link Elsewhere#firstCutFrom}. */
  public long firstCutFrom(long timeMs, long cutMs) {
    return cutTimes.firstFrom(timeMs, cutMs);
  }

  /** What it was deployed with, which no upgrade changes. */
  public VerifiedProgram firstProgram(Deployed service) {
    return programs.get(service.charter().program());
  }

  /** Who may post new code for an upgradable service now. Ask between cuts. */
  public Hash adminOf(Deployed service) {
    Transaction reading =
        new Transaction(
            begin(0, 0, _ -> 0), service.id(), Hash.ZERO, tollgate.kernel.service.Cost.ZERO);
    return Upgrades.adminOf(reading.visit(service));
  }

  /** The program of some service. */
  public Optional<VerifiedProgram> program(Hash hash) {
    return Optional.ofNullable(programs.find(hash)).filter(found -> found.hash().equals(hash));
  }

  /** Whether this deployment's service went in the last ten minutes. */
  public boolean hasRetired(Hash deployment) {
    return catalog.hasRetired(deployment);
  }

  /** When the earliest timer or end is due, or an estate has something to settle. */
  public OptionalLong nextDueMs() {
    OptionalLong turnMs = agenda.nextMs();
    OptionalLong estateMs = estates.nextMs();
    return estateMs.orElse(Long.MAX_VALUE) < turnMs.orElse(Long.MAX_VALUE) ? estateMs : turnMs;
  }

  /** The tokens in services whose home is a purse. */
  public long held(Hash purse) {
    return holdings.total(purse);
  }

  /** Where they are, in the order of the services' ids. */
  public List<Holding> holdings(Hash purse, int countMax) {
    return holdings.list(purse, countMax);
  }

  /** Others may only read them, and only between cuts. */
  public AssetRecords assets() {
    return assets;
  }

  /** Adds a recount of the services to the machine's, in time linear in the state. */
  public Census census(Census ofMachine) {
    return new Recount(this).addTo(ofMachine, source.all());
  }

  public Totals totals() {
    byte[] record = records.get(Family.TOTALS.key());
    return record == null
        ? Totals.ZERO
        : Decoder.whole(record, in -> new Totals(in.nat(), in.nat(), in.nat(), in.nat()));
  }
}
