package tollgate.runtime.asset;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import tollgate.codec.Hash;
import tollgate.codec.Invariant;
import tollgate.kernel.service.AssetAccount;

/** Holds accounts to the stacks that services keep, and each asset's supply to its accounts. */
public final class AssetRecount {
  private final AssetRecords records;

  /** By account, what it says is held less what was found. */
  private final Map<Hash, Long> unfound = new HashMap<>();

  /** By asset, its supply less what its accounts have. */
  private final Map<Hash, Long> unowned = new HashMap<>();

  public AssetRecount(AssetRecords records) {
    this.records = records;
  }

  public void countIssue(Hash asset) {
    unowned.merge(asset, records.issue(asset).orElseThrow().supply(), Long::sum);
  }

  public void countHeld(Hash asset, Hash home, long amount) {
    unfound.merge(AssetAccount.recordKey(asset, home), -amount, Long::sum);
  }

  /** A record does not tell its key, but an account starts with what leads back to it. */
  public Optional<AssetAccount> countIfAccount(byte[] record) {
    if (record.length < 2 * Hash.BYTES) {
      return Optional.empty();
    }
    AssetAccount account = records.account(Hash.read(record, 0), Hash.read(record, Hash.BYTES));
    if (account.isEmpty() || !Arrays.equals(record, account.toBytes())) {
      return Optional.empty();
    }
    countHeld(account.asset(), account.purse(), -account.held());
    unowned.merge(account.asset(), -account.balance() - account.held(), Long::sum);
    return Optional.of(account);
  }

  /** Once all has been counted. */
  public void check() {
    Invariant.check(
        unfound.values().stream().allMatch(it -> it == 0), "accounts tell what services hold");
    Invariant.check(
        unowned.values().stream().allMatch(it -> it == 0), "an asset's accounts have its supply");
  }
}
