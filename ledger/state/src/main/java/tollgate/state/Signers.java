package tollgate.state;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;
import tollgate.kernel.service.SignerRecord;
import tollgate.machine.edition.Gate;
import tollgate.protocol.Authority;
import tollgate.protocol.Intent;
import tollgate.protocol.Owners;
import tollgate.protocol.Parties;
import tollgate.protocol.Refusal;
import tollgate.state.store.RecordKind;
import tollgate.state.store.Store;

/** Who signs for each address, as of the last cut. Ask before the next one stores its changes. */
final class Signers {
  static final Gate CAN_CHANGE = Gate.since(8);

  private final Store store;
  private final boolean canChange;
  private final boolean hasAnyChanged;
  private final Map<Hash, Optional<Owners>> byKey = new HashMap<>();

  Signers(Books books) {
    this.store = books.store();
    this.canChange = books.has(CAN_CHANGE);
    this.hasAnyChanged =
        canChange && store.get(RecordKind.SERVICES, SignerRecord.COUNT_KEY) != null;
  }

  /** Reads the records of many entries' signers at once. */
  void prefetch(CheckedCut cut) {
    if (hasAnyChanged) {
      List<Hash> keys =
          cut.lanes().stream()
              .flatMap(lane -> lane.entries().stream())
              .flatMap(entry -> entry.authorized().parties().signers().stream())
              .map(SignerRecord::keyOf)
              .toList();
      store.prefetch(RecordKind.SERVICES, keys, (key, record) -> byKey.put(key, ownersIn(record)));
    }
  }

  /** As {@link Authority#lackIn}. */
  Optional<String> lackIn(Intent intent, Parties parties) {
    return hasAnyChanged || (canChange && intent.concernsOwners())
        ? Authority.lackIn(intent, parties, this::ownersOf)
        : Optional.empty();
  }

  /** The refusal of one that is owed a receipt all the same, by a tag that all clients read. */
  static Refusal refusalFor(String lack) {
    return new Refusal.NoRoom("a deployment that is not authorized by " + lack);
  }

  private Optional<Owners> ownersOf(Hash address) {
    return byKey.computeIfAbsent(
        SignerRecord.keyOf(address), key -> ownersIn(store.get(RecordKind.SERVICES, key)));
  }

  private static Optional<Owners> ownersIn(byte @Nullable [] record) {
    return record == null ? Optional.empty() : Optional.of(Owners.in(SignerRecord.of(record)));
  }
}
