package tollgate.runtime.asset;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Decoder;
import tollgate.codec.Hash;
import tollgate.kernel.service.AssetAccount;
import tollgate.kernel.service.ServiceLimits;
import tollgate.runtime.storage.Family;
import tollgate.runtime.storage.OrderedMap;
import tollgate.runtime.storage.Records;

/** The stored issues and accounts, and for each purse a list of the assets that it has. */
public final class AssetRecords {
  private final Records records;

  public AssetRecords(Records records) {
    this.records = records;
  }

  public Optional<Issue> issue(Hash asset) {
    return Optional.ofNullable(records.decoded(keyOf(asset), Issue.class, AssetRecords::issueIn));
  }

  /** It is empty if the state has none. */
  public AssetAccount account(Hash asset, Hash purse) {
    return account(AssetAccount.recordKey(asset, purse), asset, purse);
  }

  /** Up to so many of a purse's accounts, in the order of their assets' ids, after one of those. */
  public List<AssetAccount> accountsOf(Hash purse, Hash afterAsset, int countMax) {
    OrderedMap assets = listOf(purse);
    List<AssetAccount> found = new ArrayList<>();
    for (OrderedMap.Entry entry = assets.ceiling(OrderedMap.successor(afterAsset.toBytes()));
        entry != null && found.size() < countMax;
        entry = assets.after(entry)) {
      found.add(account(Hash.read(entry.key(), 0), purse));
    }
    return found;
  }

  /** The next asset of which a purse had an account before this cut, if any. */
  public @Nullable Hash assetAfter(Hash purse, Hash asset) {
    OrderedMap.Entry next = listOf(purse).ceiling(OrderedMap.successor(asset.toBytes()));
    return next == null ? null : Hash.read(next.key(), 0);
  }

  public void put(Issue issue) {
    records.put(keyOf(issue.id()), issue.toBytes());
  }

  /** Mints, or burns if the amount is negative, unless the supply would pass its limit. */
  public boolean addSupply(Hash asset, long more) {
    Issue issue = issue(asset).orElseThrow();
    boolean fits = more <= ServiceLimits.SUPPLY_MAX - issue.supply();
    if (fits) {
      put(issue.plus(more, 0, 0));
    }
    return fits;
  }

  /** Overlaps the reads of the accounts with these {@linkplain AssetAccount#recordKey keys}. */
  public void prefetch(List<Hash> keys) {
    records.prefetch(keys);
  }

  /** For whoever has worked out its key already. */
  public AssetAccount account(Hash key, Hash asset, Hash purse) {
    byte[] record = records.get(key);
    return record == null
        ? AssetAccount.absent(asset, purse)
        : Decoder.whole(record, AssetAccount::decode);
  }

  /** Overlaps the reads that opening or closing accounts of these purses will need. */
  void prefetchLists(List<Hash> purses) {
    records.prefetch(purses.stream().map(AssetRecords::listKey).toList());
  }

  void replace(Hash key, AssetAccount before, AssetAccount after) {
    if (!after.isEmpty()) {
      records.put(key, after.toBytes());
      if (before.isEmpty()) {
        listOf(after.purse()).put(after.asset().toBytes(), new byte[0]);
      }
    } else if (!before.isEmpty()) {
      records.remove(key);
      listOf(after.purse()).remove(after.asset().toBytes());
    }
  }

  private OrderedMap listOf(Hash purse) {
    return new OrderedMap(records, listKey(purse));
  }

  /** The key of the list of a purse's assets. */
  public static Hash listKey(Hash purse) {
    return Family.ASSETS_OF_PURSE.key(purse.hashed());
  }

  /** An argument may name any bytes as an asset. */
  private static Hash keyOf(Hash asset) {
    return Family.ISSUE.key(asset.hashed());
  }

  private static Issue issueIn(byte[] record) {
    return Decoder.whole(record, Issue::decode);
  }
}
