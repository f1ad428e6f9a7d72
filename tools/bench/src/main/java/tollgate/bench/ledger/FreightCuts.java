package tollgate.bench.ledger;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import tollgate.codec.Hash;
import tollgate.crypto.Domain;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.load.plan.Plan;
import tollgate.load.workload.Order;
import tollgate.load.workload.Workload;
import tollgate.protocol.Admitted;
import tollgate.protocol.Authorized;
import tollgate.protocol.Deployment;
import tollgate.state.CheckedCut;

/** The freight workload as the final cuts that 300 validators would make of it. */
final class FreightCuts {
  static final int CUTS_PER_SECOND = 20;

  static final Domain NETWORK = new Domain(Hash.ofText("bench"), 0);
  private static final long START_MS = 1_800_000_000_000L;
  static final int LANES = 300;

  private final Workload workload;
  private final Iterator<Order> orders;
  private final Map<Hash, VerifiedProgram> programs = new HashMap<>();
  private final List<Order> readAhead = new ArrayList<>();
  private long height;

  FreightCuts(Plan plan) {
    workload = new Workload(plan, NETWORK, START_MS);
    orders = workload.iterator();
  }

  List<CheckedCut> nextSecond() {
    List<CheckedCut> cuts = new ArrayList<>();
    for (int i = 0; i < CUTS_PER_SECOND; i++) {
      long timeMs = START_MS + ++height * 1000 / CUTS_PER_SECOND;
      List<Order> due = ordersUntil(timeMs);
      List<Authorized> checked = due.parallelStream().map(this::receive).toList();
      Map<Integer, CheckedCut.Lane> lanes = new TreeMap<>();
      for (int at = 0; at < due.size(); at++) {
        int lane = due.get(at).planned().user() % LANES;
        lanes
            .computeIfAbsent(lane, _ -> new CheckedCut.Lane(lane, new ArrayList<>()))
            .entries()
            .add(entry(checked.get(at)));
      }
      cuts.add(
          new CheckedCut(height, new Hash(height, 0, 0, 0), timeMs, List.copyOf(lanes.values())));
    }
    return cuts;
  }

  private List<Order> ordersUntil(long timeMs) {
    while (orders.hasNext() && (readAhead.isEmpty() || readAhead.getLast().atMs() <= timeMs)) {
      readAhead.add(orders.next());
    }
    List<Order> due = readAhead.stream().takeWhile(order -> order.atMs() <= timeMs).toList();
    readAhead.subList(0, due.size()).clear();
    return due;
  }

  private Authorized receive(Order order) {
    return Deployment.read(workload.sign(order).toBytes())
        .then(read -> Authorized.check(read, NETWORK))
        .orThrow();
  }

  /** A program travels with its first deployment, and by hash after that. */
  private CheckedCut.Entry entry(Authorized authorized) {
    if (programs.containsKey(authorized.deployment().programHash())) {
      return new CheckedCut.Entry(authorized.withoutProgram(), null);
    }
    VerifiedProgram program = Admitted.program(authorized.deployment()).orThrow();
    programs.put(program.hash(), program);
    return new CheckedCut.Entry(authorized, program);
  }
}
