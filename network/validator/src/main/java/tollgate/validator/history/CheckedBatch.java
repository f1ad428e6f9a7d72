package tollgate.validator.history;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Bytes;
import tollgate.codec.Decoder;
import tollgate.codec.Hash;
import tollgate.codec.MalformedException;
import tollgate.crypto.Committee;
import tollgate.crypto.Votes;
import tollgate.protocol.Checkpoint;

/**
 * What is true and needed in a peer's batch.
 *
 * @param records falling, with only checked votes left on them
 */
record CheckedBatch(List<CutRecord> records, int bytesPerHeight) {

  /**
   * Passes over what lies above {@code top}, and is empty if any of the rest is false. With no hash
   * for the top, the batch is believed down from its first certificate that {@linkplain
   * #isProvableAlone proves enough}.
   */
  static Optional<CheckedBatch> of(
      byte[] batch, long top, @Nullable Hash topHash, Committee committee) {
    return of(batch, top, topHash, Long.MAX_VALUE, committee);
  }

  /** With what some more batches add below it, for as long as each is true and goes on. */
  CheckedBatch with(List<Bytes> lower, Committee committee) {
    List<CutRecord> all = new ArrayList<>(records);
    for (int i = 0; i < lower.size() && !all.isEmpty(); i++) {
      Checkpoint last = all.getLast().checkpoint();
      long certified =
          all.reversed().stream()
              .filter(it -> it.votes() != null)
              .mapToLong(CutRecord::height)
              .findFirst()
              .orElse(Long.MAX_VALUE);
      Optional<CheckedBatch> next =
          of(lower.get(i).array(), last.height() - 1, last.parent(), certified, committee);
      if (next.isEmpty()) {
        break;
      }
      all.addAll(next.get().records);
    }
    return new CheckedBatch(all, bytesPerHeight);
  }

  private static Optional<CheckedBatch> of(
      byte[] batch, long top, @Nullable Hash topHash, long certifiedAbove, Committee committee) {
    List<CutRecord> records = new ArrayList<>();
    Hash wanted = topHash;
    long lastCertified = certifiedAbove;
    int decoded = 0;
    try {
      Decoder in = new Decoder(batch).withItemsMax(Backfill.BATCH_ITEMS_MAX);
      for (; in.remaining() > 0; decoded++) {
        CutRecord record = CutRecord.decode(in, batch);
        boolean isDue = lastCertified - record.height() >= Backfill.HEIGHTS_PER_CERTIFICATE;
        Votes votes = isDue ? record.votes() : null;
        boolean isUnproven =
            wanted == null && (votes == null || !isProvableAlone(record.height(), committee));
        if ((records.isEmpty() && record.height() > top) || isUnproven) {
          continue;
        }
        wanted = wanted == null ? record.checkpoint().hash() : wanted;
        if (!record.matches(wanted) || (votes != null && !certifies(votes, record, committee))) {
          return Optional.empty();
        }
        records.add(record.withVotes(votes));
        lastCertified = votes == null ? lastCertified : record.height();
        wanted = record.checkpoint().parent();
      }
    } catch (MalformedException e) {
      return Optional.empty();
    }
    return Optional.of(new CheckedBatch(records, batch.length / Math.max(1, decoded)));
  }

  /** A small committee's quorum may all be liars of today's, and sign a second past. */
  static boolean isProvableAlone(long height, Committee committee) {
    return committee.at(height).quorum() > committee.faultsMax();
  }

  private static boolean certifies(Votes votes, CutRecord record, Committee committee) {
    return votes.ballot().equals(record.checkpoint().ballot())
        && committee.certify(votes).isPresent();
  }
}
