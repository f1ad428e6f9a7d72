package tollgate.state;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;
import tollgate.codec.TextForm;
import tollgate.kernel.service.SignerRecord;
import tollgate.machine.edition.Gate;
import tollgate.protocol.Authority;
import tollgate.protocol.Call;
import tollgate.protocol.Intent;
import tollgate.protocol.LimitedKey;
import tollgate.protocol.Owners;
import tollgate.protocol.Parties;
import tollgate.protocol.Recovery;
import tollgate.protocol.Refusal;
import tollgate.state.store.RecordKind;
import tollgate.state.store.Store;

/** Who signs for each address, as of the last cut. Ask before the next one stores its changes. */
final class Signers {
  static final Gate CAN_CHANGE = Gate.since(8);

  private record Stored(SignerRecord record, Owners owners) {}

  private final long timeMs;
  private final Store store;
  private final SignerRoll roll;
  private final boolean canChange;
  private final boolean hasAnyChanged;
  private final boolean keepsBareIds;
  private final Map<Hash, Optional<Stored>> byKey = new HashMap<>();

  Signers(Books books, long timeMs) {
    this.timeMs = timeMs;
    this.store = books.store();
    this.roll = books.signerRoll();
    this.canChange = books.has(CAN_CHANGE);
    this.keepsBareIds = books.has(BareIds.ARE_KEPT);
    this.hasAnyChanged = canChange && roll.follow(store);
  }

  /** Reads the records of many entries' signers at once. */
  void prefetch(CheckedCut cut) {
    if (hasAnyChanged) {
      List<Hash> keys = new ArrayList<>();
      for (CheckedCut.Lane lane : cut.lanes()) {
        for (CheckedCut.Entry entry : lane.entries()) {
          Parties parties = entry.authorized().parties();
          if (mayHaveRecord(parties)) {
            parties.signers().forEach(it -> keys.add(SignerRecord.keyOf(it)));
          }
        }
      }
      store.prefetch(RecordKind.SERVICES, keys, (key, record) -> byKey.put(key, ownersIn(record)));
    }
  }

  boolean mayLackIn(Intent intent) {
    return hasAnyChanged || (canChange && intent.concernsOwners());
  }

  /** As {@link Authority#lackIn}. */
  Optional<String> lackIn(Intent intent, Parties parties) {
    return lackIn(intent, parties, timeMs);
  }

  /** The same for one that has kept an earlier time. */
  Optional<String> lackIn(Intent intent, Parties parties, long ownMs) {
    return mayLackIn(intent) && (intent.concernsOwners() || mayHaveRecord(parties))
        ? Authority.lackIn(
                intent,
                parties,
                ownMs,
                it -> find(it).map(Stored::owners),
                it -> Recovery.in(recordOf(it)))
            .or(() -> lackOfRecord(intent, parties))
        : Optional.empty();
  }

  /** {@link BareIds} reads no marks for signers with no record, so they may sign only bare ids. */
  private Optional<String> lackOfRecord(Intent intent, Parties parties) {
    return keepsBareIds
            && intent.concernsOwners()
            && intent.change().isEmpty()
            && !hasRecordOfAny(parties)
        ? Optional.of(
            "account %s: its keys have not changed yet, so its first key signs as a plain key"
                .formatted(TextForm.ADDRESS.format(parties.signers().getFirst())))
        : Optional.empty();
  }

  /** The refusal of one that is owed a receipt all the same, by a tag that all clients read. */
  static Refusal refusalFor(String lack) {
    return new Refusal.NoRoom("a deployment that is not authorized by " + lack);
  }

  boolean hasAnyChanged() {
    return hasAnyChanged;
  }

  /** Whether the keys of any of the signers have ever changed. */
  boolean hasRecordOfAny(Parties parties) {
    return hasAnyChanged
        && mayHaveRecord(parties)
        && parties.signers().stream().anyMatch(it -> find(it).isPresent());
  }

  /** For a call that {@link #lackIn} has let through. */
  LimitedKey limitedKeyOf(Call call) {
    return find(call.caller())
        .orElseThrow()
        .owners()
        .findLimited(call.intent().approversOf(0).getFirst().key())
        .orElseThrow();
  }

  SignerRecord recordOf(Hash address) {
    return find(address).orElseThrow().record();
  }

  private boolean mayHaveRecord(Parties parties) {
    return roll.mayHaveAny(parties.signers());
  }

  private Optional<Stored> find(Hash address) {
    if (!roll.mayHave(address)) {
      return Optional.empty();
    }
    return byKey.computeIfAbsent(
        SignerRecord.keyOf(address), key -> ownersIn(store.get(RecordKind.SERVICES, key)));
  }

  private static Optional<Stored> ownersIn(byte @Nullable [] record) {
    return Optional.ofNullable(record)
        .map(SignerRecord::of)
        .map(it -> new Stored(it, Owners.in(it)));
  }
}
