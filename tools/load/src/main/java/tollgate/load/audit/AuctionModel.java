package tollgate.load.audit;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;
import tollgate.load.workload.Example;
import tollgate.protocol.Amount;

/** A bid leads and sends the last leader's home, or else it aborts. */
final class AuctionModel implements ServiceModel {
  private final Hash seller;

  /** The leading bid, if any. Null until the receipts have shown it. */
  private @Nullable List<Amount> best;

  private long nextBidMin;

  AuctionModel(Hash seller, long reserve) {
    this.seller = seller;
    best = List.of();
    nextBidMin = reserve;
  }

  /** One that opened before the run and ends after it, whose reserve every bid meets. */
  AuctionModel() {
    seller = Hash.ZERO;
  }

  @Override
  public boolean allows(Call call) {
    if (call.program() == Example.CLOSE) {
      return call.executedPaying(List.of());
    }
    long offer = total(call.drawn());
    if (call.aborted("too low"::equals)) {
      nextBidMin = best == null ? Math.max(nextBidMin, offer + 1) : nextBidMin;
      return offer < nextBidMin;
    }
    List<Amount> outbid = best == null ? call.paid() : best;
    boolean leads =
        offer >= nextBidMin
            && offer > total(outbid)
            && (best != null || (outbid.size() <= 1 && total(outbid) >= nextBidMin - 1));
    best = call.drawn();
    nextBidMin = offer + 1;
    return leads && call.executedPaying(outbid) && call.emitted(outbid.size());
  }

  @Override
  public List<Amount> owedAtEnd() {
    return best == null || best.isEmpty() ? List.of() : List.of(new Amount(seller, total(best)));
  }

  private static long total(List<Amount> amounts) {
    return amounts.stream().mapToLong(Amount::tokens).sum();
  }
}
