package tollgate.runtime;

import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.kernel.service.Cost;
import tollgate.kernel.service.Prices;
import tollgate.machine.Progress;
import tollgate.machine.edition.Gate;
import tollgate.runtime.storage.Family;
import tollgate.runtime.storage.Records;
import tollgate.runtime.value.Stack;

/**
 * The address of an ended service, whose money is its heir's. Its record stays for good, in the
 * unit of its {@link KeptLabel}. Strangers can open any number of accounts there, so each goes in a
 * turn of its own, and brings its own deposit along.
 */
record Estate(Hash address, Hash service, Hash heir) {
  /** Before, only the assets among a service's arguments went to its heir. */
  static final Gate TAKES_EVERY_ASSET = Gate.since(8);

  /** In one turn, money passes so many heirs that have ended themselves. */
  private static final int GENERATIONS_MAX = 8;

  static Estate of(Deployed service) {
    return new Estate(service.address(), service.id(), service.charter().heir());
  }

  static @Nullable Estate find(Records records, Hash address) {
    byte[] record = records.get(keyOf(address));
    return record == null
        ? null
        : Decoder.whole(record, in -> new Estate(address, in.hash(), in.hash()));
  }

  /** Whether a service that had this address and this heir has gone. */
  static boolean exists(ServiceCut cut, Hash address, Hash heir) {
    Estate estate = cut.has(TAKES_EVERY_ASSET) ? find(cut.services.records, address) : null;
    return estate != null && estate.heir.equals(heir);
  }

  void store(Records records) {
    records.put(keyOf(address), new Encoder().hash(service).hash(heir).toArray());
  }

  /** That of the next account to settle, if one is left. */
  @Nullable Hash nextAsset(ServiceCut cut, Hash lastAsset) {
    return cut.has(TAKES_EVERY_ASSET) ? cut.services.assets.assetAfter(address, lastAsset) : null;
  }

  /** The heir, or its own heir if it was a service that has gone. */
  Hash payee(ServiceCut cut) {
    Hash payee = heir;
    for (int passed = 0; cut.has(TAKES_EVERY_ASSET); passed++) {
      Estate next = find(cut.services.records, payee);
      if (next == null) {
        break;
      }
      if (passed == GENERATIONS_MAX) {
        cut.estatesOnTheWay.add(payee);
        break;
      }
      cut.count(Prices.rowTicks(0));
      payee = next.heir;
    }
    return payee;
  }

  /**
   * The heir's purse may go between any two payments, so no deposit would last. It is opened with
   * none: an estate has only one heir, and that purse counts as one of the genesis does.
   */
  Result payTokens(ServiceCut cut) {
    Transaction paying = new Transaction(cut, service, Hash.ZERO, Cost.ZERO);
    paying.accounts.credit(payee(cut), paying.accounts.collect(Stack.TOKEN, address));
    return paying.finish(Progress.Phase.LATER);
  }

  /** Pays the heir from one account, if it can. */
  Optional<Result> settle(ServiceCut cut, Hash asset) {
    Hash payee = payee(cut);
    Transaction paying = new Transaction(cut, service, Hash.ZERO, Cost.ZERO);
    boolean needsDeposit = !cut.assets.isOpen(asset, payee);
    awaitAnyThaw(cut, asset, payee);
    if (cut.assets.available(asset, address) == 0
        || paying.frozenOnWay(new Stack(asset, 1, address), payee) != null
        || (needsDeposit && !cut.assets.isOnlyABalance(asset, address))) {
      return Optional.empty();
    }
    if (needsDeposit) {
      cut.assets.shareDeposit(asset, address, payee);
    }
    paying.payHeir(asset, address, payee);
    Result result = paying.finish(Progress.Phase.LATER);
    if (needsDeposit) {
      cut.assets.closeWithoutRefund(asset, address);
    }
    return Optional.of(result);
  }

  /** A thaw of the estate itself changes its own account, and so needs no note. */
  void awaitAnyThaw(ServiceCut cut, Hash asset, Hash payee) {
    if (cut.has(OpenEstates.NEED_NO_CALL)
        && cut.assets.available(asset, address) > 0
        && cut.assets.isFrozen(asset, payee)) {
      cut.services.estates.awaitThaw(this, asset, payee);
      cut.count(3 * Prices.rowTicks(0));
    }
  }

  /** An argument may name any bytes as an address. */
  static Hash keyOf(Hash address) {
    return Family.ESTATE.key(address.hashed());
  }
}
