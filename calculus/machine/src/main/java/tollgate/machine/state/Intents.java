package tollgate.machine.state;

import java.util.Optional;
import tollgate.codec.Bytes;
import tollgate.codec.Decoder;
import tollgate.codec.Hash;
import tollgate.kernel.Tariff;
import tollgate.machine.edition.Gate;
import tollgate.machine.state.Records.Family;

/**
 * What the signers of each stored deployment signed: the bytes that hash to its id. No run reads
 * them, so each is a record of its own, which goes with its deployment's.
 */
public final class Intents {
  public static final Gate ARE_KEPT = Gate.since(6);

  private final Records records;
  private final Tally tally;

  Intents(Records records, Tally tally) {
    this.records = records;
    this.tally = tally;
  }

  /** What one of so many bytes counts as against the capacity. */
  public static long unitsOf(int bytes) {
    return Tariff.units(bytes);
  }

  public void keep(Hash id, Bytes intent) {
    records.put(keyOf(id), RecordType.INTENT.begin().bytes(intent.array()).toArray(), true);
    tally.ticks += Cost.ofWriting(intent.length());
    tally.bulkBytes += Cost.bulkOf(intent.length());
  }

  /** One that began under earlier rules has none. */
  public void drop(Hash id) {
    Hash key = keyOf(id);
    if (records.get(key) != null) {
      records.remove(key);
      tally.ticks += Cost.RECORD_TICKS;
    }
  }

  public Optional<Bytes> find(Hash id) {
    byte[] record = records.get(keyOf(id));
    if (record == null) {
      return Optional.empty();
    }
    Decoder body = Frame.of(record).body();
    return Optional.of(Bytes.wrap(body.bytes(body.remaining())));
  }

  private static Hash keyOf(Hash id) {
    return Family.INTENT.key(id);
  }
}
