package tollgate.load.workload;

import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.crypto.Domain;
import tollgate.crypto.SigningKey;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.load.plan.Action;
import tollgate.load.plan.Contracts;
import tollgate.load.plan.Fill;
import tollgate.load.plan.Longevity;
import tollgate.load.plan.Plan;
import tollgate.load.plan.Planned;
import tollgate.load.plan.Population;
import tollgate.protocol.Deployment;
import tollgate.protocol.DevelopmentPurses;
import tollgate.protocol.Import;
import tollgate.protocol.Intent;
import tollgate.protocol.Window;

/**
 * A plan on one network, from one moment. Runs that differ in seed or start share no id or name.
 */
public final class Workload implements Iterable<Order> {
  /** How long after its scheduled moment a deployment may still be accepted. */
  public static final long LIFETIME_MS = 30_000;

  /** The programs that it deploys. */
  public static final List<Example> PROGRAMS =
      List.of(
          Example.TRANSFER,
          Example.PAYOUT,
          Example.SETTLEMENT,
          Example.AUCTION,
          Example.BID,
          Example.CLOSE,
          Example.ESCROW,
          Example.BOARD,
          Example.BOARD_POST_LOAD,
          Example.BOARD_CLAIM_LOAD,
          Example.BOARD_CANCEL_LOAD);

  private final Plan plan;
  private final Population population;
  private final Contracts contracts;
  private final Domain domain;
  private final long startMs;
  private final long runTag;
  private final @Nullable Workload old;

  public Workload(Plan plan, Domain domain, long startMs) {
    this.plan = plan;
    this.population = plan.population();
    this.contracts = plan.contractsOrPlain();
    this.domain = domain;
    this.startMs = startMs;
    runTag = new Encoder().signed(plan.seed()).nat(startMs).digest().w0() >>> 16;
    Longevity.Old filled = plan.longevityOrNone().old();
    old = filled == null ? null : new Workload(filled.plan(), domain, filled.startMs());
  }

  public static Window window(long atMs) {
    return Window.starting(atMs, LIFETIME_MS);
  }

  /** The orders in time order. Going through them is cheap, since it signs nothing. */
  @Override
  public Iterator<Order> iterator() {
    Iterator<Planned> planned = plan.iterator();
    Map<Long, Order.Callee> opened = new HashMap<>();
    return new Iterator<>() {
      @Override
      public boolean hasNext() {
        return planned.hasNext();
      }

      @Override
      public Order next() {
        return order(planned.next(), opened);
      }
    };
  }

  public Stream<Order> orders() {
    return StreamSupport.stream(spliterator(), false);
  }

  /** The deployment, signed and with its program attached. Any thread may call this. */
  public Deployment sign(Order order) {
    return sign(order, SigningKey::sign);
  }

  public Deployment sign(Order order, BiFunction<SigningKey, byte[], byte[]> signer) {
    return invocation(order).sign(domain, window(order.atMs()), nonce(order), signer);
  }

  /** What {@link #sign} signs. */
  public Intent intent(Order order) {
    return invocation(order).intent(domain, window(order.atMs()), nonce(order));
  }

  private Order order(Planned planned, Map<Long, Order.Callee> opened) {
    Order.Callee callee =
        planned.action() instanceof Action.Call call ? opened.get(call.opening()) : null;
    Order order = new Order(planned, startMs + planned.atMs(), callee);
    if (planned.action() instanceof Action.Opening && !plan.longevityOrNone().fills()) {
      opened.put(planned.sequence(), calleeOf(order));
    }
    return order;
  }

  private Order.Callee calleeOf(Order opening) {
    Hash publisher = address(population.fuelPurse(opening.planned().user()));
    return new Order.Callee(publisher, intent(opening).id());
  }

  /** The name that takes bids for one of this fill's auctions. */
  private Import bidsFor(long lot) {
    Planned planned = new Fill(plan).at(lot);
    Order.Callee callee = calleeOf(new Order(planned, startMs + planned.atMs(), null));
    return new Import(callee.publisher(), label(Example.BID) + name(lot), callee.deployment());
  }

  private Invocation invocation(Order order) {
    String own = name(order.planned().sequence());
    return switch (order.planned().action()) {
      case Action.NewProgram it ->
          run(Example.TRANSFER.variant(contracts, own, it.bytes()), order)
              .arguments(address(it.to()), it.amount());
      case Action.Move it -> run(Example.TRANSFER, order).arguments(address(it.to()), it.amount());
      case Action.Payout it ->
          run(Example.PAYOUT, order)
              .arguments(
                  it.deposits().stream()
                      .map(row -> Invocation.tuple(address(row.purse()), row.tokens()))
                      .toList());
      case Action.Settle it ->
          signFor(it.broker(), run(Example.SETTLEMENT, order))
              .arguments(it.freight(), it.commission(), address(it.broker()));
      case Action.OpenAuction it ->
          run(Example.AUCTION, order)
              .arguments(own, address(it.seller()), it.reserve(), startMs + it.closesAtMs());
      case Action.Bid it -> call(Example.BID, order, it).arguments(name(it.opening()), it.amount());
      case Action.OldBid it -> {
        Workload fill = Objects.requireNonNull(old);
        yield run(Example.BID, order)
            .importing(fill.bidsFor(it.lot()))
            .arguments(fill.name(it.lot()), it.amount());
      }
      case Action.OpenEscrow it ->
          run(Example.ESCROW, order)
              .arguments(
                  own,
                  address(population.fuelPurse(order.planned().user())),
                  address(it.carrier()),
                  it.amount(),
                  startMs + it.closesAtMs());
      case Action.Close it -> call(Example.CLOSE, order, it).arguments(name(it.opening()));
      case Action.OpenLane it ->
          run(Example.BOARD, order).arguments(own, startMs + it.closesAtMs());
      case Action.Post it ->
          call(Example.BOARD_POST_LOAD, order, it).arguments(name(it.opening()), own, it.price());
      case Action.Claim it ->
          call(Example.BOARD_CLAIM_LOAD, order, it)
              .arguments(name(it.opening()), address(it.carrier()));
      case Action.Cancel it ->
          call(Example.BOARD_CANCEL_LOAD, order, it).arguments(name(it.opening()), name(it.load()));
    };
  }

  private Invocation run(Example example, Order order) {
    return run(example.program(contracts), order);
  }

  /**
   * Each program declares its purses in the order of its action's draws. A service and its callers
   * then declare the user's main purse, to speak for it.
   */
  private Invocation run(VerifiedProgram program, Order order) {
    Invocation invocation =
        new Invocation(program, DevelopmentPurses.key(order.planned().user()))
            .paidBy(population.purse(population.payer(order.planned())));
    for (Action.Sum draw : order.planned().action().draws()) {
      signFor(draw.purse(), invocation).purse(population.purse(draw.purse()));
    }
    if (contracts == Contracts.SERVICES && !(order.planned().action() instanceof Action.Payment)) {
      invocation.purse(population.purse(population.fuelPurse(order.planned().user())));
    }
    return invocation;
  }

  /** How the label that a caller imports begins. A service has one for all its methods. */
  private String label(Example caller) {
    if (contracts == Contracts.SERVICES) {
      return caller.isOfBoard() ? "lane/" : "lot/";
    }
    return switch (caller) {
      case BID -> "bid/";
      case CLOSE -> "close/";
      case BOARD_POST_LOAD -> "post/";
      case BOARD_CLAIM_LOAD -> "claim/";
      case BOARD_CANCEL_LOAD -> "cancel/";
      default -> throw new IllegalArgumentException(caller + " calls nothing");
    };
  }

  private Invocation call(Example example, Order order, Action.Call call) {
    Order.Callee callee = Objects.requireNonNull(order.callee());
    return run(example, order)
        .importing(
            new Import(
                callee.publisher(), label(example) + name(call.opening()), callee.deployment()));
  }

  private Invocation signFor(int purse, Invocation invocation) {
    population.signers(purse).forEach(user -> invocation.cosigner(DevelopmentPurses.key(user)));
    return invocation;
  }

  private String name(long sequence) {
    return Long.toString(runTag, Character.MAX_RADIX) + "-" + sequence;
  }

  private long nonce(Order order) {
    return runTag + order.planned().sequence();
  }

  private Hash address(int purse) {
    return population.purse(purse).address();
  }
}
