package tollgate.validator.history;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import tollgate.codec.Hash;
import tollgate.crypto.Committee;
import tollgate.crypto.Domain;
import tollgate.crypto.FakeSignatures;
import tollgate.crypto.Votes;
import tollgate.protocol.Amount;
import tollgate.protocol.Charge;
import tollgate.protocol.Checkpoint;
import tollgate.protocol.Effects;
import tollgate.protocol.Movements;
import tollgate.protocol.Receipt;
import tollgate.protocol.ReceiptTree;
import tollgate.protocol.Supply;

/** A made-up certified history with no ledger behind it: a cut a second, every third certified. */
public final class Records {
  static final Committee COMMITTEE =
      FakeSignatures.committee(new Domain(Hash.ofText("validator tests"), 0), 4, List.of("here"));
  static final long START_MS = 1_000_000;
  static final int PURSES = 7;

  private static final Supply SUPPLY = new Supply(9, 9, 0, 0);

  final List<CutRecord> all = new ArrayList<>();

  Records() {
    Checkpoint genesis =
        new Checkpoint(0, Hash.ZERO, Hash.ZERO, 0, Hash.ZERO, Hash.ZERO, 0, Hash.ZERO, SUPPLY);
    all.add(new CutRecord(genesis, genesis, List.of(), null));
  }

  /** Up to a height, where height {@code h} has {@code h % 5} receipts. */
  static Records upTo(int top) {
    Records records = new Records();
    for (int height = 1; height <= top; height++) {
      int at = height;
      records.add(
          IntStream.range(0, height % 5)
              .mapToObj(i -> receipt(id(at, i), Receipt.Status.EXECUTED, at, Effects.NONE))
              .toList());
    }
    return records;
  }

  /** Certified heights, with a follow-up of a deployment that has no other receipt. */
  public static List<CutRecord> followUpOf(Hash id) {
    Records records = new Records();
    records.add(List.of(receipt(id, Receipt.Status.FOLLOW_UP, 1, Effects.NONE)));
    IntStream.range(0, 3).forEach(_ -> records.add(List.of()));
    return records.all;
  }

  static Hash id(long height, int index) {
    return Hash.ofText(height + "/" + index);
  }

  static Hash purse(long number) {
    return new Hash(number, 0, 0, 0);
  }

  static Receipt receipt(Hash id, Receipt.Status status, long height, Effects effects) {
    Movements movements =
        new Movements(List.of(new Amount(purse(Math.floorMod(id.w0(), PURSES)), 1)), List.of(), 0);
    return new Receipt(
        id,
        status,
        height,
        START_MS + 1000 * height,
        Hash.ZERO,
        1,
        1,
        new Charge(1, 0, 0, 0),
        movements,
        effects,
        null);
  }

  void add(List<Receipt> receipts) {
    add(receipts, 3);
  }

  void add(List<Receipt> receipts, int rules) {
    Checkpoint below = all.getLast().checkpoint();
    long height = below.height() + 1;
    Checkpoint checkpoint =
        new Checkpoint(
                height,
                below.hash(),
                Hash.ZERO,
                START_MS + 1000 * height,
                Hash.ZERO,
                ReceiptTree.of(below.receiptsRoot(), receipts).root(),
                below.receiptCount() + receipts.size(),
                Hash.ZERO,
                SUPPLY)
            .under(rules);
    all.add(new CutRecord(checkpoint, below, receipts, height % 3 == 0 ? votes(checkpoint) : null));
  }

  private static Votes votes(Checkpoint checkpoint) {
    Hash statement = checkpoint.ballot().statement(COMMITTEE.domain());
    var votes =
        IntStream.range(0, 3).mapToObj(i -> FakeSignatures.signer(i).vote(statement)).toList();
    return new Votes(
        checkpoint.ballot(),
        BitSet.valueOf(new long[] {7}),
        COMMITTEE.scheme().add(votes).orElseThrow());
  }
}
