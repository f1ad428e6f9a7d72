package tollgate.api;

import java.util.List;
import tollgate.api.http.Weight;
import tollgate.kernel.Leg;
import tollgate.protocol.AssetFlow;
import tollgate.protocol.CertifiedCheckpoint;
import tollgate.protocol.CertifiedReceipt;
import tollgate.protocol.Effects;
import tollgate.protocol.EncodedProof;
import tollgate.protocol.Finality;
import tollgate.protocol.Receipt;

/** Estimates, from above, the heap that the ledger's types take, and that writing them takes. */
final class Weights {
  private static final int RECEIPT_BYTES = 400;
  private static final int AMOUNT_BYTES = 64;
  private static final int TEXT_BYTES = 48;
  private static final int ITEM_BYTES = 160;
  private static final int CHECKPOINT_BYTES = 400;
  private static final int STEP_BYTES = 24;

  /** Its encoding, that in base64, and its output as it is printed. */
  private static final int COPIES = 3;

  /** Data is decoded whole, and two of its bytes or characters can be a list. */
  static final int DECODED_BYTES_PER_BYTE = 40;

  private Weights() {}

  static Weight of(CertifiedReceipt proof) {
    long pathBytes = (long) STEP_BYTES * proof.path().steps().size();
    Weight receipt = of(proof.receipt());
    Weight certified = of(proof.certified());
    Finality finality = proof.finality();
    long ownBytes = pathBytes + (finality == null ? 0 : finality.cut().length());
    return new Weight(
        List.of(
            receipt.parts().getFirst(),
            certified.parts().getFirst(),
            new Weight.Part(proof, ownBytes)),
        Math.max(receipt.scratchBytes(), certified.scratchBytes()));
  }

  static Weight of(EncodedProof proof) {
    Weight certified = of(proof.certified());
    Finality finality = proof.finality();
    long ownBytes =
        (long) ITEM_BYTES
            + proof.bytes().length()
            + (finality == null ? 0 : finality.cut().length());
    return new Weight(
        List.of(certified.parts().getFirst(), new Weight.Part(proof, ownBytes)),
        certified.scratchBytes());
  }

  static Weight of(List<CertifiedReceipt> proofs) {
    return Weight.sum(proofs.stream().map(Weights::of).toList());
  }

  static Weight of(CertifiedCheckpoint certified) {
    long bytes = (long) CHECKPOINT_BYTES * certified.chain().size();
    return Weight.of(certified, bytes, COPIES * bytes);
  }

  static Weight of(Receipt receipt) {
    Effects effects = receipt.effects();
    Texts texts = new Texts();
    effects.stdout().forEach(texts::addValue);
    effects.stderr().forEach(texts::addValue);
    effects.events().forEach(event -> texts.addValue(event.value()));
    effects.faults().forEach(fault -> texts.add(fault.message()));
    effects.names().forEach(name -> texts.add(name.label()));
    long items = (long) effects.events().size() + effects.faults().size() + effects.names().size();
    List<Leg> legs = receipt.movements().legs();
    long amounts = legs == null ? 0 : legs.size();
    for (AssetFlow flow : receipt.movements().flows()) {
      amounts += flow.debits().size() + flow.credits().size();
    }
    long bytes = RECEIPT_BYTES + AMOUNT_BYTES * amounts + ITEM_BYTES * items + texts.bytes;
    return Weight.of(receipt, bytes, COPIES * bytes + ITEM_BYTES * amounts + texts.parsedBytes);
  }

  private static final class Texts {
    long bytes;
    long parsedBytes;

    void add(String text) {
      bytes += TEXT_BYTES + 2L * text.length();
    }

    void addValue(String text) {
      add(text);
      long perChar = text.startsWith("\"") ? Character.BYTES : DECODED_BYTES_PER_BYTE;
      parsedBytes = Math.max(parsedBytes, perChar * text.length());
    }
  }
}
