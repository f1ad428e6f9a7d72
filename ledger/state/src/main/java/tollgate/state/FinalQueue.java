package tollgate.state;

import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.machine.Clock;
import tollgate.machine.edition.Edition;
import tollgate.machine.edition.Gate;
import tollgate.protocol.Amount;
import tollgate.protocol.Call;
import tollgate.protocol.Intent;
import tollgate.protocol.Parties;
import tollgate.state.store.RecordKind;
import tollgate.state.store.Store;

/**
 * The deployments of final cuts that no cut has had time or room for. Each is one record, is marked
 * as judged, and has a first receipt, so its window no longer matters.
 *
 * <p>The ledger takes all that it is given. What bounds the queue is that voters refuse the blocks
 * of a lane with too much in it: see {@code tollgate.consensus.Allowance}.
 */
final class FinalQueue {
  static final Gate BINDS = Gate.since(8);

  /** Doors take no more from a payer who has this much waiting. */
  static final int PAYER_COUNT_MAX = 256;

  static final long PAYER_BYTES_MAX = 512 << 10;

  /** What each counts for beside its intent. Its signature took as much of its block. */
  private static final int OVERHEAD_BYTES = 64;

  static final Comparator<Place> BY_ARRIVAL =
      Comparator.<Place>comparingLong(it -> it.arrival().height())
          .thenComparingInt(it -> it.arrival().number());
  static final Comparator<Place> IN_TURN =
      Comparator.comparingLong(Place::round).thenComparing(BY_ARRIVAL);

  /** The lane and the cut that brought a deployment, and how many that cut had queued before it. */
  record Arrival(int lane, long height, long timeMs, int number) {}

  /**
   * All that is in memory of one that waits. A payer has one place in each of a lane's rounds.
   *
   * @param reached the lines that it stands in. Under rules 8, the keys of what it leads to beyond
   *     its imports, as that was when it came
   * @param holds the same lines. Under rules 8, the keys of its {@link Deadlines}, which it loses
   *     for good once it is blocked
   * @param ticket absent under rules 8
   */
  record Place(
      Hash id,
      Hash payer,
      Hash program,
      Arrival arrival,
      long round,
      int bytes,
      List<Hash> reached,
      List<Hash> holds,
      @Nullable Ticket ticket) {
    boolean isKept() {
      return ticket != null && ticket.keepsPlace();
    }

    /** As {@link Touches#ownLinesOf}. */
    List<Hash> ownLines() {
      return ticket == null ? holds : holds.subList(0, holds.size() - ticket.followed());
    }

    @Override
    public boolean equals(Object other) {
      return other instanceof Place place && id.equals(place.id);
    }

    @Override
    public int hashCode() {
      return id.hashCode();
    }
  }

  private record Sender(int lane, Hash payer) {}

  private record Tally(int count, long bytes) {}

  private final Store store;
  private final QueuedPrograms programs;
  private final Map<Hash, Place> byId = new HashMap<>();
  private final NavigableMap<Integer, NavigableSet<Place>> byLane = new TreeMap<>();
  private final Map<Sender, NavigableSet<Place>> bySender = new HashMap<>();
  private final Lines lines = new Lines();
  private final WaitingTwins twins = new WaitingTwins();
  private final Map<Hash, Tally> ofPayer = new HashMap<>();
  private final Map<Integer, Tally> ofLane = new HashMap<>();
  private final Map<Hash, Long> earmarked = new HashMap<>();

  /** How many have no ticket, and how many change an account's keys. */
  private int ofRules8;

  private int changes;

  FinalQueue(Store store, ProgramTable table, Edition edition) {
    this.store = store;
    this.programs = new QueuedPrograms(store, table, edition.has(Clock.KEEPS_ORDER));
    store.forEach(RecordKind.QUEUED, this::restore);
  }

  boolean contains(Hash id) {
    return !byId.isEmpty() && byId.containsKey(id);
  }

  int size() {
    return byId.size();
  }

  /** When the oldest came of those that hold a key, or never. */
  long heldSinceMs(Hash key) {
    NavigableSet<Place> holders = lines.of(key);
    return holders.isEmpty() ? Long.MAX_VALUE : holders.first().arrival().timeMs();
  }

  Lines lines() {
    return lines;
  }

  @Nullable Place placeOf(Hash id) {
    return byId.isEmpty() ? null : byId.get(id);
  }

  /** What queued deployments need of a purse: see {@link Earmarks}. */
  long earmarked(Hash purse) {
    return earmarked.getOrDefault(purse, 0L);
  }

  boolean hasTwinOf(Hash bareId) {
    return twins.has(bareId);
  }

  boolean hasChangesOfKeys() {
    return changes > 0;
  }

  /** Those that rules 8 queued, oldest first. */
  List<Place> withoutTickets() {
    return ofRules8 == 0
        ? List.of()
        : byId.values().stream().filter(it -> it.ticket() == null).sorted(BY_ARRIVAL).toList();
  }

  boolean reachesBeyondImports(Hash id) {
    return !Objects.requireNonNull(byId.get(id)).reached().isEmpty();
  }

  boolean isFullFor(Hash payer) {
    Tally tally = ofPayer.get(payer);
    return tally != null && (tally.count() >= PAYER_COUNT_MAX || tally.bytes() >= PAYER_BYTES_MAX);
  }

  Map<Integer, Long> bytesByLane() {
    Map<Integer, Long> bytes = new TreeMap<>(programs.bytesByLane());
    ofLane.forEach((lane, tally) -> bytes.merge(lane, tally.bytes(), Long::sum));
    return bytes;
  }

  /** Each lane's places in their order, for the lanes that have any. */
  List<Iterator<Place>> lanes() {
    return byLane.values().stream().map(NavigableSet::iterator).toList();
  }

  Intent intentAt(Place place) {
    byte[] record = Objects.requireNonNull(store.get(RecordKind.QUEUED, place.id()));
    return intentIn(new Decoder(record));
  }

  VerifiedProgram program(Hash hash) {
    return programs.load(hash);
  }

  /** It never joins the round that is being served, or newcomers could keep that from ending. */
  void add(Call call, List<Hash> inLines, Ticket ticket, Arrival arrival) {
    NavigableSet<Place> own = bySender.get(new Sender(arrival.lane(), call.payer()));
    long served = lines.roundOf(arrival.lane(), ticket.kind());
    long after = own == null ? served : Math.max(served, own.last().round());
    add(call, placeOf(call.intent(), call.payer(), inLines, ticket, arrival, after + 1));
  }

  /** The same under rules 8. */
  void add(Call call, List<Hash> reached, Arrival arrival, boolean isBlocked) {
    NavigableSet<Place> lane = byLane.get(arrival.lane());
    NavigableSet<Place> own = bySender.get(new Sender(arrival.lane(), call.payer()));
    long after = own != null ? own.last().round() : lane != null ? lane.first().round() : 0;
    add(call, placeOf(call.intent(), call.payer(), reached, arrival, after + 1, !isBlocked));
  }

  private void add(Call call, Place place) {
    programs.keep(call.program(), place.arrival().lane());
    programs.addUser(call.program().hash(), place.arrival().lane());
    twins.add(call.id(), call.intent());
    write(place, call.intent());
  }

  /** Gives one another ticket and other lines. If it loses its place, it goes to the back. */
  void change(Call call, List<Hash> inLines, Ticket ticket) {
    Place place = Objects.requireNonNull(byId.get(call.id()));
    long round = ticket.keepsPlace() ? place.round() : lastRoundBeside(place) + 1;
    unlist(place);
    write(
        placeOf(call.intent(), call.payer(), inLines, ticket, place.arrival(), round),
        call.intent());
  }

  /** Under rules 8, for one that had its turn and could not use it. */
  void moveToBack(Call call, boolean isBlocked) {
    Place place = Objects.requireNonNull(byId.get(call.id()));
    long round = lastRoundBeside(place) + 1;
    unlist(place);
    write(
        placeOf(
            call.intent(),
            call.payer(),
            place.reached(),
            place.arrival(),
            round,
            !isBlocked && !place.holds().isEmpty()),
        call.intent());
  }

  private long lastRoundBeside(Place place) {
    return Objects.requireNonNull(byLane.get(place.arrival().lane())).last().round();
  }

  void remove(Hash id) {
    Place place = Objects.requireNonNull(byId.get(id));
    unlist(place);
    programs.removeUser(place.program(), place.arrival().lane());
    twins.remove(id);
    store.remove(RecordKind.QUEUED, id);
  }

  private static Place placeOf(
      Intent intent, Hash payer, List<Hash> reached, Arrival arrival, long round, boolean holds) {
    int bytes = intent.toBytes().length() + OVERHEAD_BYTES + Hash.BYTES * reached.size();
    return new Place(
        intent.id(),
        payer,
        intent.program(),
        arrival,
        round,
        bytes,
        reached,
        holds ? Deadlines.heldBy(intent, reached) : List.of(),
        null);
  }

  /** An import's own line is paid for by the pin in the intent. */
  private static Place placeOf(
      Intent intent, Hash payer, List<Hash> lines, Ticket ticket, Arrival arrival, long round) {
    int beyondPins = Math.max(0, lines.size() - intent.imports().size());
    int bytes = intent.toBytes().length() + OVERHEAD_BYTES + Hash.BYTES * beyondPins;
    return new Place(
        intent.id(), payer, intent.program(), arrival, round, bytes, lines, lines, ticket);
  }

  private void write(Place place, Intent intent) {
    Arrival arrival = place.arrival();
    Encoder out = new Encoder(place.bytes()).bytes(intent.toBytes().array());
    out.nat(arrival.lane()).nat(arrival.height()).nat(arrival.timeMs()).nat(arrival.number());
    out.list(place.reached(), (id, next) -> next.hash(id));
    out.nat(place.round()).bool(!place.holds().isEmpty());
    Ticket ticket = place.ticket();
    store.put(RecordKind.QUEUED, place.id(), (ticket == null ? out : ticket.encode(out)).toArray());
    list(place);
  }

  private void restore(byte[] record) {
    Decoder in = new Decoder(record);
    Intent intent = intentIn(in);
    Arrival arrival =
        new Arrival(
            in.natUpTo(Integer.MAX_VALUE), in.nat(), in.nat(), in.natUpTo(Integer.MAX_VALUE));
    List<Hash> reached = in.list(in.remaining(), Decoder::hash);
    long round = in.nat();
    boolean holds = in.bool();
    Hash payer = Parties.of(intent).payer();
    programs.addUser(intent.program(), arrival.lane());
    twins.add(intent.id(), intent);
    list(
        in.remaining() == 0
            ? placeOf(intent, payer, reached, arrival, round, holds)
            : placeOf(intent, payer, reached, Ticket.decode(in), arrival, round));
  }

  private static Intent intentIn(Decoder in) {
    return Decoder.whole(in.bytes(in.remaining()), Intent::decode);
  }

  private void list(Place place) {
    int lane = place.arrival().lane();
    byId.put(place.id(), place);
    byLane.computeIfAbsent(lane, _ -> new TreeSet<>(IN_TURN)).add(place);
    bySender
        .computeIfAbsent(new Sender(lane, place.payer()), _ -> new TreeSet<>(IN_TURN))
        .add(place);
    lines.add(place);
    count(place, 1);
  }

  private void unlist(Place place) {
    int lane = place.arrival().lane();
    byId.remove(place.id());
    takeOut(byLane, lane, place);
    takeOut(bySender, new Sender(lane, place.payer()), place);
    lines.remove(place);
    count(place, -1);
  }

  private void count(Place place, int sign) {
    count(ofPayer, place.payer(), place, sign);
    count(ofLane, place.arrival().lane(), place, sign);
    Ticket ticket = place.ticket();
    ofRules8 += ticket == null ? sign : 0;
    changes += ticket != null && ticket.kind() == Ticket.Kind.KEYS ? sign : 0;
    for (Amount part : ticket == null ? List.<Amount>of() : ticket.earmarks()) {
      earmarked.merge(part.purse(), sign * part.tokens(), (a, b) -> a + b == 0 ? null : a + b);
    }
  }

  static <K> void takeOut(Map<K, NavigableSet<Place>> all, K key, Place place) {
    all.computeIfPresent(
        key, (_, places) -> places.remove(place) && places.isEmpty() ? null : places);
  }

  private static <K> void count(Map<K, Tally> all, K key, Place place, int sign) {
    all.merge(
        key,
        new Tally(sign, (long) sign * place.bytes()),
        (sum, more) ->
            sum.count() + sign == 0
                ? null
                : new Tally(sum.count() + sign, sum.bytes() + more.bytes()));
  }
}
