package tollgate.runtime;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;
import tollgate.kernel.service.Prices;
import tollgate.kernel.service.SignerRecord;
import tollgate.machine.Notice;
import tollgate.machine.value.Fault;
import tollgate.runtime.storage.Records;

/** Writes and recognises the records of accounts' owners. */
final class SignerRecords {
  private SignerRecords() {}

  static void replace(Transaction transaction, KeyEffect.Change change) {
    SignerRecord next = change.next();
    Records records = transaction.cut.services.records;
    Hash key = SignerRecord.keyOf(next.address());
    SignerRecord present = before(transaction, next);
    Optional<String> objection = change.guard().objection(it -> read(transaction.cut, it));
    if (objection.isPresent()) {
      throw new Fault(Fault.Reason.NO_RIGHT, objection.get());
    }
    SignerRecord written = present == null ? next : next.after(present);
    long growth = written.units() - (present == null ? 0 : present.units());
    if (growth > 0) {
      transaction.setAside(0, growth, transaction.deployment);
    }
    if (present == null) {
      enrol(records, next.address());
    }
    records.put(key, written.toBytes());
  }

  static void propose(Transaction transaction, SignerRecord next) {
    SignerRecord present = Objects.requireNonNull(before(transaction, next));
    transaction.cut.services.records.put(
        SignerRecord.keyOf(next.address()),
        present.proposing(next.owners(), transaction.cut.timeMs).toBytes());
  }

  /**
   * The version that this one follows. Of two changes of one version in a cut, the second faults.
   */
  private static @Nullable SignerRecord before(Transaction transaction, SignerRecord next) {
    SignerRecord present = read(transaction.cut, next.address()).orElse(null);
    if (next.version() != (present == null ? 1 : present.version() + 1)) {
      throw new Fault(Fault.Reason.NO_RIGHT, "the account's owners have just been replaced");
    }
    transaction.cut.count(Prices.rowTicks(0));
    return present;
  }

  private static Optional<SignerRecord> read(ServiceCut cut, Hash address) {
    cut.count(Prices.rowTicks(0));
    return Optional.ofNullable(cut.services.records.get(SignerRecord.keyOf(address)))
        .map(SignerRecord::of);
  }

  private static void enrol(Records records, Hash address) {
    Hash key = SignerRecord.rollKey(records.add(SignerRecord.COUNT_KEY, 1) - 1);
    byte[] marks = Objects.requireNonNullElse(records.get(key), new byte[0]);
    records.put(
        key,
        ByteBuffer.allocate(marks.length + Integer.BYTES)
            .put(marks)
            .putInt(SignerRecord.markOf(address))
            .array());
  }

  /**
   * Counts what a call has used of a limited key's allowances. One that aborted has drawn nothing.
   * Whatever comes back from a draw still counts, or a key could spend what a service pays out.
   */
  static void count(ServiceCut cut, Hash signer, KeyEffect.Use use, Result result) {
    boolean hasAborted =
        result.progress().notices().stream().anyMatch(it -> it.kind() == Notice.Kind.FAULT);
    long fuel = result.used().steps() + cut.services.tariff.tokensFor(result.used().room());
    Records records = cut.services.records;
    Hash key = SignerRecord.keyOf(signer);
    SignerRecord record = SignerRecord.of(Objects.requireNonNull(records.get(key)));
    cut.count(Prices.rowTicks(0));
    SignerRecord counted =
        record.withMeters(
            meter -> {
              long amount =
                  (hasAborted ? 0 : use.draws().getOrDefault(meter.id(), 0L))
                      + (meter.id().equals(use.fuelMeter()) ? fuel : 0);
              return amount == 0 ? meter : meter.plus(amount, cut.timeMs);
            });
    records.put(key, counted.toBytes());
  }

  /** A record does not tell its key, but this one starts with what leads back to it. */
  static Optional<SignerRecord> in(Records records, byte[] record) {
    return record.length >= Hash.BYTES
            && Arrays.equals(record, records.get(SignerRecord.keyOf(Hash.read(record, 0))))
        ? Optional.of(SignerRecord.of(record))
        : Optional.empty();
  }
}
