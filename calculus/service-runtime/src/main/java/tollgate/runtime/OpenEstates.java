package tollgate.runtime;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.kernel.service.Prices;
import tollgate.machine.edition.Gate;
import tollgate.runtime.storage.Family;
import tollgate.runtime.storage.OrderedMap;
import tollgate.runtime.storage.Records;
import tollgate.runtime.value.Stack;

/**
 * The {@linkplain Estate estates} that money may yet come home to. Whatever changes one of their
 * accounts gives that account a turn in the next cut, so none is polled. An estate is listed only
 * while it has a purse or an account, whose deposit covers that, and again when one opens.
 */
final class OpenEstates {
  /** Before, a late payment and a frozen heir's money waited for someone to fetch them. */
  static final Gate NEED_NO_CALL = Gate.since(9);

  /** By address, with no value. */
  private final OrderedMap listed;

  /** By address and asset: when the account changed. */
  private final OrderedMap changed;

  /** By a frozen heir, the asset and the estate whose account waits for the thaw, with no value. */
  private final OrderedMap awaitingThaw;

  private final Records records;

  OpenEstates(Records records) {
    this.records = records;
    this.awaitingThaw = new OrderedMap(records, Family.OPEN_ESTATES.key(2));
    this.listed = new OrderedMap(records, Family.OPEN_ESTATES.key(0));
    this.changed = new OrderedMap(records, Family.OPEN_ESTATES.key(1));
  }

  void add(Hash address, long timeMs) {
    listed.put(address.toBytes(), new byte[0]);
    noteChange(address, Stack.TOKEN, timeMs);
  }

  /** Lists the estates among some addresses, at which a purse or an account has just opened. */
  void addAnyOf(List<Hash> addresses, long timeMs) {
    records.prefetch(addresses.stream().map(Estate::keyOf).toList());
    addresses.stream()
        .filter(it -> Estate.find(records, it) != null)
        .forEach(it -> add(it, timeMs));
  }

  /** Its service may still be winding up. */
  void awaitThaw(Estate estate, Hash asset, Hash payee) {
    estate.store(records);
    listed.put(estate.address().toBytes(), new byte[0]);
    byte[] key = new Encoder().hash(payee).hash(asset).hash(estate.address()).toArray();
    awaitingThaw.put(key, new byte[0]);
  }

  boolean isEmpty() {
    return listed.first() == null;
  }

  /** It does nothing for an address that is not listed. */
  void noteChange(Hash address, Hash asset, long timeMs) {
    if (listed.get(address.toBytes()) != null) {
      giveTurn(address, asset, timeMs);
    }
  }

  /** For an account that was frozen, and has changed. */
  void noteThaw(Hash address, Hash asset, long timeMs) {
    if (firstAwaiting(address, asset) != null) {
      giveTurn(address, asset, timeMs);
    }
  }

  private void giveTurn(Hash address, Hash asset, long timeMs) {
    changed.put(
        new Encoder().hash(address).hash(asset).toArray(), new Encoder().nat(timeMs).toArray());
  }

  private byte @Nullable [] firstAwaiting(Hash payee, Hash asset) {
    byte[] prefix = new Encoder().hash(payee).hash(asset).toArray();
    OrderedMap.Entry first = awaitingThaw.ceiling(prefix);
    return first != null && Arrays.equals(first.key(), 0, prefix.length, prefix, 0, prefix.length)
        ? first.key()
        : null;
  }

  /** What a cut has paid can be taken only in a later one. */
  OptionalLong nextMs() {
    OrderedMap.Entry first = changed.first();
    return first == null ? OptionalLong.empty() : OptionalLong.of(new Decoder(first.value()).nat());
  }

  /** Settles the first account that has changed. It must come before the cut's other turns. */
  Optional<Result> takeTurn(ServiceCut cut) {
    byte[] key = Objects.requireNonNull(changed.first()).key();
    Hash address = Hash.read(key, 0);
    Hash asset = Hash.read(key, Hash.BYTES);
    cut.count(3 * Prices.rowTicks(0));
    // Any number may wait for one heir, so its thaw passes one turn on in each of its own.
    byte[] awaiting = cut.has(NEED_NO_CALL) ? firstAwaiting(address, asset) : null;
    if (awaiting != null && !cut.assets.isFrozen(asset, address)) {
      awaitingThaw.remove(awaiting);
      noteChange(Hash.read(awaiting, 2 * Hash.BYTES), asset, cut.timeMs);
      return Optional.empty();
    }
    changed.remove(key);
    Estate estate = Estate.find(records, address);
    if (estate == null) {
      return Optional.empty();
    }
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
