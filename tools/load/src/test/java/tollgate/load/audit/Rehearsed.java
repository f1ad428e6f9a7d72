package tollgate.load.audit;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tollgate.codec.Hash;
import tollgate.load.Desk;
import tollgate.load.plan.Plan;
import tollgate.load.plan.Planned;
import tollgate.load.plan.Population;
import tollgate.load.plan.Schedule;
import tollgate.load.record.Answer;
import tollgate.load.record.Line;
import tollgate.load.record.Run;
import tollgate.load.record.Share;
import tollgate.load.workload.Order;
import tollgate.load.workload.Workload;
import tollgate.protocol.Checkpoint;
import tollgate.protocol.Deployment;
import tollgate.protocol.Receipt;
import tollgate.protocol.ReceiptTree;
import tollgate.state.Applied;

/**
 * The history of a workload that ran on a ledger in memory. As a witness it vouches for whatever it
 * holds, so a changed copy stands for a whole network that certified something wrong.
 *
 * @param cuts from height 0
 */
record Rehearsed(
    Start start, Map<Hash, Planned> planned, List<Witness.Cut> cuts, Map<Hash, Long> closing)
    implements Witness {
  static final Population POPULATION = new Population(Desk.PURSES, 4);
  private static final Plan PLAN = new Plan(3, Schedule.steady(250, 8), POPULATION);
  private static final long CUT_MS = 100;
  private static final long TRAVEL_MS = 300;
  private static final List<Integer> PURSES =
      IntStream.range(0, POPULATION.purses().size()).boxed().toList();

  /** What was run, and how the network stood before. */
  record Start(Plan plan, long atMs, long height, List<Long> balances) {}

  static Rehearsed workload() {
    return of(PLAN);
  }

  /** Runs plans 20 s apart, from {@link Desk#START_MS}. Its record is that of the last. */
  static Rehearsed of(Plan... plans) {
    return on(new Desk(), plans);
  }

  static Rehearsed on(Desk desk, Plan... plans) {
    List<Cut> cuts = new ArrayList<>(List.of(new Cut(desk.ledger().checkpoint(), List.of())));
    return Stream.of(plans).map(plan -> run(plan, desk, cuts)).toList().getLast();
  }

  private static Rehearsed run(Plan plan, Desk desk, List<Cut> cuts) {
    List<Long> balances =
        PURSES.stream().map(it -> desk.ledger().balance(POPULATION.purse(it).address())).toList();
    Start start = new Start(plan, desk.nowMs(), desk.ledger().checkpoint().height(), balances);
    Workload workload = new Workload(plan, Desk.DOMAIN, start.atMs());
    List<Order> orders = new ArrayList<>(workload.orders().toList());
    Map<Hash, Planned> planned = new HashMap<>();
    long endMs = start.atMs() + 20_000;
    while (desk.nowMs() < endMs) {
      List<Deployment> arrived = new ArrayList<>();
      while (!orders.isEmpty() && orders.getFirst().atMs() + TRAVEL_MS < desk.nowMs() + CUT_MS) {
        arrived.add(workload.sign(orders.getFirst()));
        planned.put(arrived.getLast().id(), orders.removeFirst().planned());
      }
      Applied applied = desk.cut(CUT_MS, arrived);
      cuts.add(new Cut(applied.checkpoint(), applied.receipts()));
      if (desk.ledger().queuedBytes().values().stream().anyMatch(bytes -> bytes > 0)) {
        endMs = Math.clamp(desk.nowMs() + 2_000, endMs, start.atMs() + 60_000);
      }
    }
    Map<Hash, Long> closing = new HashMap<>();
    PURSES.stream()
        .map(purse -> POPULATION.purse(purse).address())
        .forEach(address -> closing.put(address, desk.ledger().balance(address)));
    return new Rehearsed(start, planned, cuts, closing);
  }

  /** What a process that sent one share would have recorded. */
  Run record(Share share) {
    Map<Hash, Line.Sent> sent = new HashMap<>();
    receipts()
        .filter(
            receipt ->
                receipt.status().isFinal()
                    && receipt.height() > start.height()
                    && share.holds(planned.get(receipt.id())))
        .forEach(
            receipt -> {
              Answer answer = Answer.of(receipt, TRAVEL_MS, 0, 1);
              Hash id = receipt.id();
              sent.putIfAbsent(id, new Line.Sent(id, planned.get(id), 0, answer, null));
            });
    List<String> regions = List.of("a", "b", "c", "d");
    return new Run(
        new Line.Header(
            Line.VERSION, Hash.ZERO, start.plan(), start.atMs(), start.height(), 0, regions, share),
        List.of(new Line.Opening(start.height(), PURSES, start.balances())),
        List.copyOf(sent.values()));
  }

  Stream<Receipt> receipts() {
    return cuts.stream().flatMap(cut -> cut.receipts().stream());
  }

  /** A history with one cut changed, and all later checkpoints made to follow from it. */
  Rehearsed changing(long height, UnaryOperator<Cut> change) {
    List<Cut> changed = new ArrayList<>(List.of(cuts.getFirst()));
    for (Cut original : cuts.subList(1, cuts.size())) {
      Cut cut = original.height() == height ? change.apply(original) : original;
      Checkpoint parent = changed.getLast().checkpoint();
      Checkpoint own = cut.checkpoint();
      Checkpoint linked =
          new Checkpoint(
              own.height(),
              parent.hash(),
              own.cutHash(),
              own.timeMs(),
              own.stateRoot(),
              ReceiptTree.of(parent.receiptsRoot(), cut.receipts()).root(),
              parent.receiptCount() + cut.receipts().size(),
              own.pairingHash(),
              own.supply());
      changed.add(new Cut(linked, cut.receipts()));
    }
    return new Rehearsed(start, planned, changed, closing);
  }

  Rehearsed replacing(Receipt old, Receipt... instead) {
    return changing(
        old.height(),
        cut ->
            new Cut(
                cut.checkpoint(),
                cut.receipts().stream()
                    .flatMap(
                        receipt -> receipt.equals(old) ? Stream.of(instead) : Stream.of(receipt))
                    .toList()));
  }

  @Override
  public long height() {
    return cuts.getLast().height();
  }

  @Override
  public Checkpoint checkpoint(long height) throws IOException {
    if (height > height()) {
      throw new IOException("behind");
    }
    return cuts.get((int) height).checkpoint();
  }

  @Override
  public List<Cut> cuts(long fromHeight, int countMax) {
    return cuts.stream().skip(fromHeight).limit(Math.min(20, countMax)).toList();
  }

  @Override
  public Optional<Receipt> receipt(Hash id) {
    return receipts().filter(it -> it.id().equals(id) && it.status().isFinal()).findFirst();
  }

  @Override
  public Reading balances(List<Hash> purses) {
    return new Reading(height(), purses, purses.stream().map(closing::get).toList());
  }
}
