package tollgate.runtime;

import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.kernel.service.Cost;
import tollgate.kernel.service.Prices;
import tollgate.machine.Progress;
import tollgate.runtime.storage.Family;
import tollgate.runtime.storage.OrderedMap;
import tollgate.runtime.storage.Records;
import tollgate.runtime.value.Stack;

/**
 * The {@linkplain Estate estates} that money may yet come home to. Whatever changes one of their
 * accounts gives that account a turn in the next cut, so none is polled. An estate is listed only
 * while it has a purse or an account, whose deposit covers that.
 */
final class OpenEstates {
  private static final byte[] NO_DEPOSIT = {};

  /** By address: the purse whose deposit is kept to open the heir's purse, if any is. */
  private final OrderedMap listed;

  /** By address and asset: when the account changed. */
  private final OrderedMap changed;

  OpenEstates(Records records) {
    this.listed = new OrderedMap(records, Family.OPEN_ESTATES.key(0));
    this.changed = new OrderedMap(records, Family.OPEN_ESTATES.key(1));
  }

  /** Lists an estate that is owed only assets. */
  void add(Hash address, long timeMs) {
    listed.put(address.toBytes(), NO_DEPOSIT);
    noteChange(address, Stack.TOKEN, timeMs);
  }

  /** Lists one that is owed tokens. Its service's payer leaves {@link Prices#HOME_ROOM} with it. */
  void add(Hash address, Hash payer, long timeMs) {
    listed.put(address.toBytes(), payer.toBytes());
    noteChange(address, Stack.TOKEN, timeMs);
  }

  boolean isEmpty() {
    return listed.first() == null;
  }

  /** It does nothing for an address that is not listed. */
  void noteChange(Hash address, Hash asset, long timeMs) {
    if (listed.get(address.toBytes()) != null) {
      changed.put(
          new Encoder().hash(address).hash(asset).toArray(), new Encoder().nat(timeMs).toArray());
    }
  }

  /** What a cut has paid can be taken only in a later one. */
  OptionalLong nextMs() {
    OrderedMap.Entry first = changed.first();
    return first == null ? OptionalLong.empty() : OptionalLong.of(new Decoder(first.value()).nat());
  }

  void forEachDepositor(Consumer<Hash> action) {
    for (OrderedMap.Entry it = listed.first(); it != null; it = listed.after(it)) {
      if (it.value().length > 0) {
        action.accept(Hash.read(it.value(), 0));
      }
    }
  }

  /** Settles the first account that has changed. It must come before the cut's other turns. */
  Optional<Result> takeTurn(ServiceCut cut) {
    byte[] key = Objects.requireNonNull(changed.first()).key();
    changed.remove(key);
    cut.count(3 * Prices.rowTicks(0));
    Estate estate = Objects.requireNonNull(Estate.find(cut.services.records, Hash.read(key, 0)));
    Hash asset = Hash.read(key, Hash.BYTES);
    if (asset.equals(Stack.TOKEN)) {
      return settleTokens(cut, estate);
    }
    Optional<Result> paid = estate.settle(cut, asset);
    return paid.isEmpty() && estate.nextAsset(cut, Hash.ZERO) == null
        ? settleTokens(cut, estate)
        : paid;
  }

  /** An estate that has nothing, and that nothing is held for, leaves the list. */
  private Optional<Result> settleTokens(ServiceCut cut, Estate estate) {
    Hash address = estate.address();
    byte[] depositor = listed.get(address.toBytes());
    if (depositor == null) {
      return Optional.empty();
    }
    Hash payee = estate.payee(cut);
    boolean isOwed = cut.isOwedTokens(address);
    boolean hasTokens = cut.collectable(address) > 0;
    boolean usesDeposit = depositor.length > 0 && (!isOwed || (hasTokens && !cut.hasPurse(payee)));
    if (!isOwed && !hasTokens && estate.nextAsset(cut, Hash.ZERO) == null) {
      listed.remove(address.toBytes());
    } else if (usesDeposit) {
      listed.put(address.toBytes(), NO_DEPOSIT);
    }
    if (!usesDeposit && !(hasTokens && cut.hasPurse(payee))) {
      return Optional.empty();
    }
    Hash payer = usesDeposit ? Hash.read(depositor, 0) : Hash.ZERO;
    Cost held = new Cost(0, usesDeposit ? Prices.HOME_ROOM : 0, 0);
    Transaction paying = Turn.prepaid(cut, estate.service(), estate.service(), payer, held);
    paying.payHeir(Stack.TOKEN, address, payee);
    return Optional.of(paying.finish(Progress.Phase.LATER));
  }
}
