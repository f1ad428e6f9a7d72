package tollgate.validator.door;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import tollgate.host.Host;
import tollgate.validator.metrics.Count;
import tollgate.validator.metrics.Metrics;
import tollgate.validator.metrics.Stage;
import tollgate.validator.pace.Allowance;

/** Where dear deployments wait, once admitted, for their turn at the {@link Commons}. */
final class Lobby {
  /** In the cost of their bytes: three of the largest, or forty small ones. */
  static final long ROOM = 16_800;

  /** Their clients have tried several other doors by then. */
  static final long PATIENCE_MICROS = 10_000_000;

  /**
   * A lane may take this many even shares of the newcomers' rate. So neither a flood at one door
   * nor a third of the validators lying together can keep the budget spent.
   */
  static final int LANE_SHARES = 2;

  static final long LANE_BURST = 100_000;

  private static final long TICK_MICROS = 25_000;
  private static final long UNDRAWN = Long.MAX_VALUE;

  /** A deployment that waits. */
  interface Guest {
    /** Its price falls once another deployment has brought its program. */
    Claim claim();

    /** True once it has been judged or forgotten. */
    boolean isGone();

    /** True while a copy of it is under way in another lane. */
    boolean isCarriedElsewhere();

    void letIn();

    void turnOut();
  }

  private static final class Place {
    final Guest guest;
    final long arrivedMicros;
    Claim claim;
    Standing standing;
    long dueMicros = UNDRAWN;

    Place(Guest guest, Claim claim, Standing standing, long arrivedMicros) {
      this.guest = guest;
      this.arrivedMicros = arrivedMicros;
      this.claim = claim;
      this.standing = standing;
    }

    long size() {
      return sizeOf(claim);
    }
  }

  private static final Comparator<Place> DESERVING =
      Comparator.<Place, Standing>comparing(place -> place.standing).thenComparingLong(Place::size);

  private final Host host;
  private final Metrics metrics;
  private final Reputation reputation;
  private final Runnable afterTick;
  private final Commons commons;
  private final Allowance laneShare;
  private final List<Allowance> othersShares;
  private final List<Place> places = new ArrayList<>();
  private boolean isTicking;

  Lobby(Host host, int lanes, Metrics metrics, Reputation reputation, Runnable afterTick) {
    this.afterTick = afterTick;
    this.host = host;
    this.metrics = metrics;
    this.reputation = reputation;
    this.commons = new Commons(lanes, now());
    Supplier<Allowance> share = () -> new Allowance(laneCostPerSecond(lanes), LANE_BURST, now());
    this.laneShare = share.get();
    this.othersShares = Stream.generate(share).limit(lanes).toList();
  }

  static double laneCostPerSecond(int lanes) {
    return (double) LANE_SHARES * Commons.costPerSecond(Standing.NEW) / lanes;
  }

  /** The doubted have one place, and only while they have a chance: the rest cost no check. */
  boolean hasRoomFor(Claim claim) {
    if (laneShare.left(now()) <= 0) {
      return false;
    }
    Standing standing = reputation.standingOf(claim);
    if (standing == Standing.DOUBTED) {
      return places.isEmpty() && commons.isOpenTo(standing, now());
    }
    long size = sizeOf(claim);
    long ahead =
        places.stream()
            .filter(
                place ->
                    place.standing.compareTo(standing) < 0
                        || (place.standing == standing && place.size() <= size))
            .mapToLong(Place::size)
            .sum();
    return ahead + size <= ROOM;
  }

  boolean isEmpty() {
    return places.isEmpty();
  }

  /** Whether its source is waiting already, and for more than one new program's first journey. */
  boolean isPressedBy(Claim claim) {
    return places.stream()
        .map(place -> place.claim)
        .anyMatch(
            other ->
                other.source() == claim.source()
                    && (claim.isLongRun() || !other.program().equals(claim.program())));
  }

  /** Takes a guest for whom there {@link #hasRoomFor is room}, at the expense of the worst. */
  void add(Guest guest, Claim claim) {
    Place place = new Place(guest, claim, reputation.standingOf(claim), now());
    List<Place> others = new ArrayList<>(places);
    others.sort(DESERVING);
    places.add(place);
    while (places.stream().mapToLong(Place::size).sum() > ROOM) {
      turnOut(others.removeLast());
    }
    attend(place);
    scheduleTick();
  }

  /** Lets in without a wait what has been paid for otherwise, if the budget is open to it. */
  boolean tryPass(Claim claim) {
    boolean isOpen = isOpenTo(reputation.standingOf(claim));
    if (isOpen) {
      spend(claim.cost());
    }
    return isOpen;
  }

  /** Charges for a dear entry in our own lane. */
  void spend(long cost) {
    laneShare.spend(cost, now());
    charge(cost);
  }

  /** Charges for a dear entry in another lane, unless an honest door could not have let it in. */
  void onSeen(int lane, long cost) {
    Allowance share = othersShares.get(lane);
    if (share.left(now()) > 0) {
      share.spend(cost, now());
      charge(cost);
    }
  }

  private void charge(long cost) {
    commons.spend(cost, now());
    metrics.count(Count.DEAR_COST_SEEN, cost);
  }

  private void scheduleTick() {
    if (!isTicking && !places.isEmpty()) {
      isTicking = true;
      host.loop().after(TICK_MICROS, this::tick);
    }
  }

  private void tick() {
    isTicking = false;
    places.removeIf(place -> place.guest.isGone());
    List.copyOf(places).forEach(this::attend);
    afterTick.run();
    scheduleTick();
  }

  private void attend(Place place) {
    place.claim = place.guest.claim();
    place.standing = reputation.standingOf(place.claim);
    if (place.claim.isLight()) {
      letIn(place);
    } else if (now() - place.arrivedMicros >= PATIENCE_MICROS) {
      turnOut(place);
    } else if (!isOpenTo(place.standing) || place.guest.isCarriedElsewhere()) {
      place.dueMicros = UNDRAWN;
    } else {
      if (place.dueMicros == UNDRAWN) {
        long cost = place.claim.cost() * places.size();
        place.dueMicros = now() + commons.drawWaitMicros(cost, host.random());
      }
      if (place.dueMicros <= now()) {
        spend(place.claim.cost());
        letIn(place);
      }
    }
  }

  private static long sizeOf(Claim claim) {
    return Math.max(claim.costOfBytes(), Cost.LIGHT_MAX);
  }

  private boolean isOpenTo(Standing standing) {
    return commons.isOpenTo(standing, now()) && laneShare.left(now()) > 0;
  }

  private void letIn(Place place) {
    places.remove(place);
    metrics.time(Stage.LOBBY, now() - place.arrivedMicros);
    place.guest.letIn();
  }

  private void turnOut(Place place) {
    places.remove(place);
    metrics.count(Count.TURNED_OUT);
    reputation.onPressing(place.claim);
    place.guest.turnOut();
  }

  private long now() {
    return host.loop().nowMicros();
  }
}
