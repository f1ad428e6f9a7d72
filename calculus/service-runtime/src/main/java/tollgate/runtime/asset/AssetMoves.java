package tollgate.runtime.asset;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import tollgate.codec.Hash;
import tollgate.runtime.asset.AssetMove.Kind;

/** What one transaction does to accounts. It reaches the cut only when the transaction is over. */
public final class AssetMoves {
  private final AssetCut cut;
  private final List<AssetMove> moves = new ArrayList<>();

  private final Set<Holder> collected = new HashSet<>();
  private final Map<Holder, AssetMove> opening = new LinkedHashMap<>();

  private int movesAtSavepoint;
  private int movesWithAccounts;

  public AssetMoves(AssetCut cut) {
    this.cut = cut;
  }

  public void add(Kind kind, Hash asset, Hash purse, long amount) {
    if (amount != 0) {
      moves.add(new AssetMove(kind, asset, purse, amount));
    }
  }

  /** Takes what earlier cuts paid to a service, and returns how much that is. */
  public long collect(Hash asset, Hash address) {
    boolean isFirst = collected.add(new Holder(asset, address));
    long amount = isFirst ? cut.available(asset, address) : 0;
    add(Kind.DEBIT, asset, address, amount);
    return amount;
  }

  /** Opens the accounts in which the moves so far leave something, and returns each one's asset. */
  public List<Hash> open() {
    while (movesWithAccounts < moves.size() && !needsAccount(moves.get(movesWithAccounts))) {
      movesWithAccounts++;
    }
    if (movesWithAccounts == moves.size()) {
      return List.of();
    }
    Map<Holder, AssetMove> unopened = new LinkedHashMap<>();
    Map<Holder, Long> gains = new HashMap<>();
    Map<Holder, Long> freezes = new HashMap<>();
    for (; movesWithAccounts < moves.size(); movesWithAccounts++) {
      AssetMove move = moves.get(movesWithAccounts);
      if (needsAccount(move)) {
        Holder key = new Holder(move.asset(), move.purse());
        unopened.put(key, move);
        if (move.kind() == Kind.FREEZE) {
          freezes.put(key, move.amount());
        } else {
          gains.merge(key, move.amount(), Long::sum);
        }
      }
    }
    unopened
        .keySet()
        .removeIf(key -> gains.getOrDefault(key, 0L) == 0 && freezes.getOrDefault(key, 0L) <= 0);
    opening.putAll(unopened);
    return unopened.values().stream().map(AssetMove::asset).toList();
  }

  private boolean needsAccount(AssetMove move) {
    return move.kind() != Kind.ISSUE && !cut.isOpen(move.asset(), move.purse());
  }

  /** How many open accounts the moves leave empty, less those that they fill again. */
  public long emptiedAccounts() {
    Map<Holder, List<AssetMove>> byHolder = new LinkedHashMap<>();
    for (AssetMove move : moves) {
      if (move.kind() != Kind.ISSUE && cut.isOpen(move.asset(), move.purse())) {
        byHolder
            .computeIfAbsent(new Holder(move.asset(), move.purse()), _ -> new ArrayList<>())
            .add(move);
      }
    }
    return byHolder.values().stream().mapToLong(cut::emptiedBy).sum();
  }

  public void savepoint() {
    movesAtSavepoint = moves.size();
  }

  public void rollBack() {
    moves.subList(movesAtSavepoint, moves.size()).clear();
    opening.clear();
    movesWithAccounts = movesAtSavepoint;
  }

  /** Enters everything in the cut. */
  public void settle(Hash deployment, Hash payer) {
    opening.values().forEach(move -> cut.open(move.asset(), move.purse(), payer));
    moves.forEach(move -> cut.enter(move, deployment));
    Map<Hash, Long> issued = new LinkedHashMap<>();
    for (AssetMove move : moves) {
      if (move.kind() == Kind.ISSUE) {
        issued.merge(move.asset(), move.amount(), Long::sum);
      }
    }
    issued.forEach((asset, net) -> cut.addBurnt(asset, Math.max(0, -net)));
  }

  public List<AssetMove> all() {
    return moves;
  }
}
