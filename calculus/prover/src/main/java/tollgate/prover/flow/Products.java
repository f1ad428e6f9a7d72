package tollgate.prover.flow;

import java.util.ArrayList;
import java.util.Collections;
import java.util.DoubleSummaryStatistics;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import tollgate.kernel.Data;
import tollgate.kernel.Expr;
import tollgate.kernel.Op;
import tollgate.kernel.Proc;
import tollgate.prover.draft.Terms;
import tollgate.prover.flow.Hazards.Hazard;
import tollgate.prover.flow.Origins.Site;

/** Overflows that only a deployment's arguments and its network's supply decide. */
final class Products {
  private final Flow flow;
  private final Origins origins;
  private final LongSupplier supply;

  Products(Flow flow, Routes routes, LongSupplier supply) {
    this.flow = flow;
    this.origins = new Origins(flow, routes);
    this.supply = supply;
  }

  /** Where a process multiplies a count of tokens by more than the supply leaves room for. */
  Stream<Hazard> of(Proc proc) {
    List<Hazard> found = new ArrayList<>();
    for (Expr part : Terms.parts(proc)) {
      if (part instanceof Expr.Apply product && product.op() == Op.MULTIPLY) {
        double factor =
            factorOfACount(
                new Site(product, proc), Collections.newSetFromMap(new IdentityHashMap<>()));
        if (factor > 1 && factor * supply.getAsLong() >= 0x1p63) {
          String how = "enough tokens make this product overflow, so divide first";
          found.add(new Hazard(product.at(), product, how));
        }
      }
    }
    return found.stream();
  }

  /** The most that a number may be, in multiples of a count of tokens. It is 0 if none is in it. */
  private double factorOfACount(Site site, Set<Expr> seen) {
    double most = 0;
    for (Site origin : origins.behind(site)) {
      if (!(origin.expr() instanceof Expr.Apply apply) || !seen.add(apply)) {
        continue;
      }
      for (int i = 0; Doubts.ARITHMETIC.contains(apply.op()) && i < apply.operands().size(); i++) {
        DoubleSummaryStatistics other =
            flow.literals(List.of(apply.operands().get(apply.operands().size() - 1 - i))).stream()
                .mapToDouble(
                    it -> it instanceof Data.Int(long value) ? Math.abs((double) value) : 1)
                .summaryStatistics();
        double scale =
            other.getCount() == 0
                ? 1
                : switch (apply.op()) {
                  case MULTIPLY -> other.getMax();
                  case DIVIDE -> i == 0 ? 1 / Math.max(1, other.getMin()) : 0;
                  default -> 1;
                };
        most = Math.max(most, scale * factorOfACount(origin.operand(i), seen));
      }
      most = Math.max(most, apply.op() == Op.STACK_COUNT ? 1 : 0);
    }
    return most;
  }
}
