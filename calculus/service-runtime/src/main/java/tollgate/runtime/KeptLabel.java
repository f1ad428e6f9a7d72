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
 * The label of a service that has ended. No other code may take it, since a caller who has read the
 * service may look it up again by name. Rules 7 keep it only until the end that signers were shown.
 *
 * @param payer whose deposit keeps it, or zeros if it is kept free
 */
record KeptLabel(Hash labelKey, Hash service, Hash payer) {
  static final Gate OUTLASTS_AN_EARLY_END = Gate.since(7);
  private static final Gate IS_FOR_GOOD = Gate.since(8);

  private static final Hash FREE_COUNT = Family.KEPT_LABEL.key();

  static boolean isKept(ServiceCut cut, Charter leaving) {
    return cut.has(IS_FOR_GOOD)
        || (cut.has(OUTLASTS_AN_EARLY_END) && cut.timeMs < leaving.latestMs());
  }

  /** Keeps the label of a service that is leaving, and returns the units that its payer puts up. */
  static long keep(Services services, Charter charter) {
    long freeMax = services.tariff.freeLabelsMax();
    boolean isFree = services.records.add(FREE_COUNT, 1) <= freeMax;
    if (!isFree) {
      services.records.add(FREE_COUNT, -1);
    }
    Hash key = charter.labelKey();
    var label = new KeptLabel(key, charter.bindings().id(), isFree ? Hash.ZERO : charter.payer());
    services.records.put(Family.KEPT_LABEL.key(key), label.toBytes());
    if (!services.edition.has(IS_FOR_GOOD)) {
      services.agenda.fileLabel(key, charter.latestMs());
    }
    return label.units();
  }

  /** What stays of the service's own deposit. */
  long units() {
    return payer.equals(Hash.ZERO) ? 0 : 1;
  }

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

  /** The turn that rules 7 gave it frees it and sends any deposit home, if they still hold. */
  Optional<Result> free(ServiceCut cut) {
    cut.services.agenda.removeDueLabel();
    cut.count(Prices.rowTicks(0));
    if (cut.has(IS_FOR_GOOD)) {
      return Optional.empty();
    }
    cut.services.records.remove(Family.KEPT_LABEL.key(labelKey));
    if (units() == 0) {
      cut.services.records.add(FREE_COUNT, -1);
      return Optional.empty();
    }
    Transaction refund = Turn.prepaid(cut, service, service, payer, new Cost(0, units(), 0));
    return Optional.of(refund.finish(Progress.Phase.LATER));
  }

  private byte[] toBytes() {
    return new Encoder().hash(labelKey).hash(service).hash(payer).toArray();
  }
}
