package tollgate.runtime;

import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;
import tollgate.kernel.service.Cost;
import tollgate.kernel.service.Prices;
import tollgate.machine.Progress;
import tollgate.machine.edition.Gate;
import tollgate.runtime.value.Stack;

/**
 * Hands the accounts of an ended service to its heir, one in each turn. Strangers can open any
 * number of them, so each brings its own deposit along. One that cannot go yet names the heir.
 */
final class Estate {
  /** Before, only the assets among a service's arguments went to its heir. */
  static final Gate TAKES_EVERY_ASSET = Gate.since(8);

  private Estate() {}

  /** That of the next account to settle, if one is left. */
  static @Nullable Hash nextAsset(ServiceCut cut, Hash address, Hash lastAsset) {
    return cut.has(TAKES_EVERY_ASSET) ? cut.services.assets.assetAfter(address, lastAsset) : null;
  }

  /**
   * Pays the heir from one account, if it can.
   *
   * @param isNamed whether the service pays it as it leaves, on its own deposit
   */
  static Optional<Result> settle(ServiceCut cut, Deployed service, Hash asset, boolean isNamed) {
    Hash address = service.address();
    Hash heir = service.charter().heir();
    cut.count(Prices.rowTicks(0));
    cut.countLoad(service);
    // This goes when the account does.
    cut.services.assets.nameHeir(asset, address, heir);
    Transaction paying = new Transaction(cut, service.id(), service.charter().payer(), Cost.ZERO);
    boolean needsDeposit = !cut.assets.isOpen(asset, heir);
    if (isNamed
        || cut.assets.available(asset, address) == 0
        || paying.frozenOnWay(new Stack(asset, 1, address), heir) != null
        || (needsDeposit && !cut.assets.isOnlyABalance(asset, address))) {
      return Optional.empty();
    }
    if (needsDeposit) {
      cut.assets.shareDeposit(asset, address, heir);
    }
    paying.payHeir(asset, address, heir);
    Result result = paying.finish(Progress.Phase.LATER);
    if (needsDeposit) {
      cut.assets.closeWithoutRefund(asset, address);
    }
    return Optional.of(result);
  }

  /** Whether {@link #settle} has left an account at this address for this heir. */
  static boolean waitsFor(ServiceCut cut, Hash asset, Hash address, Hash heir) {
    return cut.has(TAKES_EVERY_ASSET) && cut.services.assets.namesHeir(asset, address, heir);
  }
}
