package tollgate.runtime;

import java.util.Arrays;
import java.util.Optional;
import tollgate.codec.Hash;
import tollgate.kernel.service.Prices;
import tollgate.kernel.service.SignerRecord;
import tollgate.machine.value.Fault;
import tollgate.runtime.storage.Records;

/** Writes and recognises the records of accounts' owners. */
final class SignerRecords {
  private SignerRecords() {}

  /** Of two changes of one version in a cut, the second faults. */
  static void replace(Transaction transaction, SignerRecord next) {
    Records records = transaction.cut.services.records;
    Hash key = SignerRecord.keyOf(next.address());
    byte[] stored = records.get(key);
    SignerRecord present = stored == null ? null : SignerRecord.of(stored);
    if (next.version() != (present == null ? 1 : present.version() + 1)) {
      throw new Fault(Fault.Reason.NO_RIGHT, "the account's owners have just been replaced");
    }
    transaction.cut.count(Prices.rowTicks(0));
    if (present == null) {
      transaction.setAside(0, next.addedUnits(), transaction.deployment);
      records.add(SignerRecord.COUNT_KEY, 1);
    }
    Hash depositor = present == null ? next.depositor() : present.depositor();
    records.put(
        key, new SignerRecord(next.address(), depositor, next.version(), next.owners()).toBytes());
  }

  /** A record does not tell its key, but this one starts with what leads back to it. */
  static Optional<SignerRecord> in(Records records, byte[] record) {
    return record.length >= Hash.BYTES
            && Arrays.equals(record, records.get(SignerRecord.keyOf(Hash.read(record, 0))))
        ? Optional.of(SignerRecord.of(record))
        : Optional.empty();
  }
}
