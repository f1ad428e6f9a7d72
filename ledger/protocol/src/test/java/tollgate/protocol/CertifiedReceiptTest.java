package tollgate.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tollgate.codec.Bytes;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.codec.MalformedException;
import tollgate.codec.Workers;
import tollgate.crypto.Committee;
import tollgate.crypto.Domain;
import tollgate.crypto.FakeSignatures;
import tollgate.crypto.Votes;

class CertifiedReceiptTest {
  private static final Committee COMMITTEE =
      FakeSignatures.committee(new Domain(Hash.ofText("network"), 0), 4, List.of("here"));
  private static final Hash PREVIOUS_ROOT = Hash.ofText("earlier receipts");

  private static List<Receipt> receipts(int count) {
    return IntStream.range(0, count)
        .mapToObj(
            i ->
                new Receipt(
                    Hash.ofText("id " + i),
                    Receipt.Status.REFUSED,
                    1,
                    2,
                    Hash.ZERO,
                    3,
                    0,
                    Charge.NONE,
                    Movements.NONE,
                    Effects.NONE,
                    new Refusal.ShortOfFunds(Hash.ZERO, 9, 4, 0)))
        .toList();
  }

  private static Checkpoint checkpoint(long height, Hash parent, Hash receiptsRoot) {
    return new Checkpoint(
        height,
        parent,
        Hash.ZERO,
        2,
        Hash.ZERO,
        receiptsRoot,
        5,
        Hash.ZERO,
        new Supply(1, 1, 0, 0));
  }

  /** The third of five receipts, under the votes for the next height. */
  private static CertifiedReceipt certifiedBy(int voterCount) {
    ReceiptTree tree = ReceiptTree.of(PREVIOUS_ROOT, receipts(5));
    Checkpoint own = checkpoint(1, Hash.ZERO, tree.root());
    Checkpoint next = checkpoint(2, own.hash(), tree.root());
    Hash statement = next.ballot().statement(COMMITTEE.domain());
    List<Bytes> votes =
        IntStream.range(0, voterCount)
            .mapToObj(i -> FakeSignatures.signer(i).vote(statement))
            .toList();
    BitSet voters = new BitSet();
    voters.set(0, voterCount);
    Votes sum = new Votes(next.ballot(), voters, COMMITTEE.scheme().add(votes).orElseThrow());
    return new CertifiedReceipt(
        receipts(5).get(2), tree.path(2), new CertifiedCheckpoint(List.of(own, next), sum));
  }

  @Test
  void aRunIsWholeWithoutTheReceiptThatSaysItWasQueued() {
    CertifiedReceipt queued = running(0);
    CertifiedReceipt first = running(3);

    assertThat(CertifiedRun.of(List.of(queued, first)).map(CertifiedRun::parts))
        .contains(List.of(first));
  }

  private static CertifiedReceipt running(long bound) {
    Movements moved = new Movements(List.of(new Amount(Hash.ZERO, 3)), List.of(), 0);
    Receipt receipt =
        new Receipt(
            Hash.ZERO,
            Receipt.Status.RUNNING,
            1 + bound,
            2,
            Hash.ZERO,
            bound,
            0,
            Charge.NONE,
            moved,
            Effects.NONE,
            null);
    return new CertifiedReceipt(receipt, new ReceiptPath(List.of()), certifiedBy(3).certified());
  }

  @Test
  void everyReceiptOfEverySizeOfCutLeadsToTheRoot() {
    assertThat(ReceiptTree.of(PREVIOUS_ROOT, List.of()).root()).isEqualTo(PREVIOUS_ROOT);
    for (int count = 1; count < 35; count++) {
      List<Receipt> receipts = receipts(count);
      ReceiptTree tree = ReceiptTree.of(PREVIOUS_ROOT, receipts);
      for (int i = 0; i < count; i++) {
        assertThat(tree.path(i).rootAbove(ReceiptTree.leaf(receipts.get(i).toBytes())))
            .isEqualTo(tree.root());
      }
      assertThat(ReceiptTree.of(Hash.ZERO, receipts).root()).isNotEqualTo(tree.root());
    }
  }

  @Test
  void whatLiesFlatSaysWhatTheReceiptsDo() {
    List<Receipt> all = new ArrayList<>();
    List<Map.Entry<Hash, Integer>> keys = new ArrayList<>();
    for (Receipt bare : receipts(70)) {
      int index = all.size();
      List<Amount> credits =
          IntStream.range(0, index).mapToObj(i -> new Amount(Hash.ofText("to " + i), i)).toList();
      all.add(bare.with(new Movements(List.of(), credits, 0), Effects.NONE));
      keys.add(Map.entry(bare.id(), index));
      credits.forEach(credit -> keys.add(Map.entry(credit.purse(), index)));
      // The purse that it was refused for.
      keys.add(Map.entry(Hash.ZERO, index));
    }
    byte[] stored = new Encoder().list(all, Receipt::encode).toArray();
    for (EncodedReceipts whole :
        List.of(new EncodedReceipts(all, Workers.NONE), EncodedReceipts.fromBytes(stored))) {
      EncodedReceipts flat = whole.withoutObjects();
      List<Map.Entry<Hash, Integer>> shown = new ArrayList<>();
      flat.forEachKey((key, index) -> shown.add(Map.entry(key, index)));
      assertThat(shown).isEqualTo(keys);
      assertThat(flat).isEqualTo(all);
      assertThat(IntStream.range(0, all.size()).mapToObj(flat::idOf))
          .containsExactlyElementsOf(all.stream().map(Receipt::id).toList());
      assertThat(flat.programs()).containsExactly(Hash.ZERO);
    }
  }

  @Test
  void theBytesThatAreKeptAreThoseOfThePlainList() {
    for (int count : new int[] {0, 1, 32, 33, 100}) {
      List<Receipt> kept = new EncodedReceipts(receipts(count), Workers.NONE);
      byte[] stored = new Encoder().list(kept, Receipt::encode).toArray();
      EncodedReceipts read = EncodedReceipts.fromBytes(stored);
      assertThat(read).isEqualTo(kept);
      assertThat(EncodedReceipts.encode(read, new Encoder()).toArray()).isEqualTo(stored);
      assertThat(read.sizes())
          .isEqualTo(kept.stream().map(it -> it.encode(new Encoder()).size()).toList());
      assertThat(ReceiptTree.of(Hash.ZERO, read).root())
          .isEqualTo(ReceiptTree.of(Hash.ZERO, kept).root());
      assertThat(EncodedReceipts.encode(kept, new Encoder()).toArray())
          .isEqualTo(new Encoder().list(receipts(count), Receipt::encode).toArray());
    }
  }

  @Test
  void needsAQuorum() {
    assertThat(certifiedBy(3).isValid(COMMITTEE)).isTrue();
    assertThat(certifiedBy(2).isValid(COMMITTEE)).isFalse();
  }

  @Test
  void noChangedBitGoesUnnoticed() {
    byte[] original = certifiedBy(3).encode(new Encoder()).toArray();
    assertThat(isValid(original)).isTrue();
    for (int bit = 0; bit < 8 * original.length; bit++) {
      byte[] changed = original.clone();
      changed[bit / 8] ^= (byte) (1 << bit % 8);
      assertThat(isValid(changed)).as("bit %d", bit).isFalse();
    }
  }

  private static boolean isValid(byte[] bytes) {
    try {
      return Decoder.whole(bytes, CertifiedReceipt::decode).isValid(COMMITTEE);
    } catch (MalformedException e) {
      return false;
    }
  }
}
