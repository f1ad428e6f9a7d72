package tollgate.runtime;

import java.util.Arrays;
import java.util.Optional;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.kernel.service.Cost;
import tollgate.kernel.service.Prices;
import tollgate.machine.Progress;
import tollgate.machine.edition.Gate;
import tollgate.runtime.storage.Family;
import tollgate.runtime.storage.Records;

/**
 * The label of a service that ended early. No other code may take it before the end that its
 * signers were shown, since a caller who has read the service may look it up again by name.
 *
 * @param payer whose deposit keeps it
 */
record KeptLabel(Hash labelKey, Hash service, Hash payer) {
  static final Gate OUTLASTS_AN_EARLY_END = Gate.since(7);

  /** What stays of the service's own deposit. */
  static final long UNITS = 1;

  static Optional<KeptLabel> find(Records records, Hash labelKey) {
    return Optional.ofNullable(records.get(Family.KEPT_LABEL.key(labelKey)))
        .map(it -> Decoder.whole(it, in -> new KeptLabel(in.hash(), in.hash(), in.hash())));
  }

  /** A record does not tell its key, but this one starts with what leads back to it. */
  static Optional<KeptLabel> in(Records records, byte[] record) {
    return record.length < Hash.BYTES
        ? Optional.empty()
        : find(records, Hash.read(record, 0)).filter(it -> Arrays.equals(it.toBytes(), record));
  }

  void keep(Services services, long untilMs) {
    services.records.put(Family.KEPT_LABEL.key(labelKey), toBytes());
    services.agenda.fileLabel(labelKey, untilMs);
  }

  /** Its turn frees it and sends its deposit home. */
  Result free(ServiceCut cut) {
    cut.services.agenda.removeDueLabel();
    cut.services.records.remove(Family.KEPT_LABEL.key(labelKey));
    cut.count(Prices.rowTicks(0));
    return Turn.prepaid(cut, service, service, payer, new Cost(0, UNITS, 0))
        .finish(Progress.Phase.LATER);
  }

  private byte[] toBytes() {
    return new Encoder().hash(labelKey).hash(service).hash(payer).toArray();
  }
}
