package tollgate.runtime;

import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.kernel.service.Prices;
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
  /** By address, with no value. */
  private final OrderedMap listed;

  /** By address and asset: when the account changed. */
  private final OrderedMap changed;

  OpenEstates(Records records) {
    this.listed = new OrderedMap(records, Family.OPEN_ESTATES.key(0));
    this.changed = new OrderedMap(records, Family.OPEN_ESTATES.key(1));
  }

  void add(Hash address, long timeMs) {
    listed.put(address.toBytes(), new byte[0]);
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
    if (cut.collectable(address) > 0) {
      return Optional.of(estate.payTokens(cut));
    }
    if (!cut.isOwedTokens(address) && estate.nextAsset(cut, Hash.ZERO) == null) {
      listed.remove(address.toBytes());
    }
    return Optional.empty();
  }
}
