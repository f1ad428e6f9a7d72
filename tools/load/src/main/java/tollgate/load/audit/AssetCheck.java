package tollgate.load.audit;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;
import tollgate.protocol.Amount;
import tollgate.protocol.AssetFlow;
import tollgate.schema.Asset;

/**
 * Follows every asset that moved in the heights under audit, whoever moved it. Nothing is known of
 * them at the start, so each sum is read afterwards and worked back. None may ever have been
 * negative, and the parts may not have begun as more than the whole. For an asset that began with
 * no supply, that fixes every balance exactly.
 */
final class AssetCheck implements Check {
  /** Each takes a request. */
  private static final int ACCOUNTS_MAX = 20_000;

  private final Findings findings;
  private final Map<Hash, Totals> assets = new LinkedHashMap<>();
  private final TreeMap<Long, List<Runnable>> readingsByHeight = new TreeMap<>();
  private int accounts;
  private boolean isRead;

  /** A sum whose start is unknown until it is read. */
  private static final class Level {
    long change;
    long lowest;
    long start;

    void add(long more) {
      change += more;
      lowest = Math.min(lowest, change);
    }

    void read(long now) {
      start = now - change;
    }
  }

  private record Totals(Level held, Level inPurses, Map<Hash, Level> purses) {}

  AssetCheck(Findings findings) {
    this.findings = findings;
  }

  /** All of a cut's debits come before any of its credits: no one spends what may yet arrive. */
  @Override
  public void onCut(Witness.Cut cut) {
    List<AssetFlow> flows =
        cut.receipts().stream()
            .flatMap(it -> it.movements().assets().stream())
            .filter(it -> !isRead || assets.containsKey(it.asset()))
            .toList();
    flows.forEach(flow -> move(flow.asset(), flow.debits(), -1, flow.minted()));
    flows.forEach(flow -> move(flow.asset(), flow.credits(), 1, -flow.burnt()));
    takeReadings(cut.height());
  }

  boolean hasSeenAny() {
    return !assets.isEmpty();
  }

  /** Reads all that has moved, and returns the height up to which cuts must still be shown. */
  long read(AssetWitness witness, long height) throws IOException {
    isRead = true;
    readingsByHeight.clear();
    for (Map.Entry<Hash, Totals> each : assets.entrySet()) {
      Totals totals = each.getValue();
      Asset asset = witness.asset(each.getKey(), height);
      expect(asset.height(), totals.held(), asset.held());
      expect(asset.height(), totals.inPurses(), asset.supply() - asset.held());
      for (Map.Entry<Hash, Level> purse : totals.purses().entrySet()) {
        AssetWitness.Balance read = witness.balance(each.getKey(), purse.getKey(), height);
        expect(read.height(), purse.getValue(), read.amount());
      }
    }
    takeReadings(height);
    return readingsByHeight.lastKey();
  }

  void judge() {
    assets.forEach(this::judge);
  }

  private void judge(Hash asset, Totals totals) {
    findings.checked("assets", 1);
    findings.checked("assetBalances", totals.purses().size());
    long inOtherPurses = totals.inPurses().start;
    for (Map.Entry<Hash, Level> purse : totals.purses().entrySet()) {
      long lowest = purse.getValue().start + purse.getValue().lowest;
      inOtherPurses -= purse.getValue().start;
      if (lowest < 0) {
        findings.broke(
            Promise.NO_OVERDRAFT,
            "the receipts take purse %s to %d of asset %s"
                .formatted(purse.getKey(), lowest, asset));
      }
    }
    if (inOtherPurses < 0 || totals.held().start + totals.held().lowest < 0) {
      findings.broke(
          Promise.SUPPLY_CONSERVED, "purses have had more of asset " + asset + " than was minted");
    }
  }

  private void move(Hash asset, List<Amount> amounts, int sign, long issued) {
    Totals totals =
        assets.computeIfAbsent(asset, _ -> new Totals(new Level(), new Level(), new HashMap<>()));
    totals.held().add(issued);
    for (Amount amount : amounts) {
      totals.held().add(-sign * amount.tokens());
      totals.inPurses().add(sign * amount.tokens());
      Level purse = totals.purses().computeIfAbsent(amount.purse(), _ -> follow());
      if (purse != null) {
        purse.add(sign * amount.tokens());
      }
    }
  }

  private @Nullable Level follow() {
    if (!isRead && accounts++ == ACCOUNTS_MAX) {
      findings.couldNotCheck("the balances in assets past the first " + ACCOUNTS_MAX);
    }
    return isRead || accounts > ACCOUNTS_MAX ? null : new Level();
  }

  private void expect(long height, Level level, long amount) {
    readingsByHeight.computeIfAbsent(height, _ -> new ArrayList<>()).add(() -> level.read(amount));
  }

  private void takeReadings(long height) {
    readingsByHeight.getOrDefault(height, List.of()).forEach(Runnable::run);
  }
}
