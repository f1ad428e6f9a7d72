package tollgate.schema;

import java.util.Base64;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Encoder;
import tollgate.protocol.BalanceProof;
import tollgate.protocol.CertifiedBalance;
import tollgate.protocol.CertifiedCheckpoint;
import tollgate.protocol.CertifiedReceipt;
import tollgate.protocol.Checkpoint;
import tollgate.protocol.Import;
import tollgate.protocol.Receipt;
import tollgate.protocol.Refusal;

/**
 * The JSON of the ledger's types, the same from the API and from the command line. A certified one
 * has a {@code proof}: its whole binary encoding, of which the other fields are a readable copy.
 */
public final class Shapes {
  private Shapes() {}

  public static Map<String, @Nullable Object> of(Receipt receipt) {
    Refusal refusal = receipt.refusal();
    return Json.object(
        "id",
        receipt.id(),
        "status",
        receipt.status(),
        "height",
        receipt.height(),
        "timeMs",
        receipt.timeMs(),
        "program",
        receipt.program(),
        "bound",
        receipt.bound(),
        "reductions",
        receipt.reductions(),
        "surcharge",
        receipt.surcharge().tokens() == 0 ? null : receipt.surcharge(),
        "charge",
        receipt.charge(),
        "output",
        receipt.effects().output(),
        "errorOutput",
        receipt.effects().errorOutput(),
        "events",
        receipt.effects().events(),
        "faults",
        receipt.effects().faults(),
        "names",
        receipt.effects().names(),
        "debits",
        receipt.movements().debits(),
        "credits",
        receipt.movements().credits(),
        "refusal",
        refusal == null ? null : of(refusal));
  }

  public static Map<String, @Nullable Object> of(CertifiedReceipt certified) {
    return withProof(of(certified.receipt()), certified::encode);
  }

  /** A receipt that no one has issued, marked so that it cannot be taken for one. */
  public static Map<String, @Nullable Object> ofDryRun(Receipt receipt) {
    Map<String, @Nullable Object> json = of(receipt);
    json.put("dryRun", true);
    return json;
  }

  public static Map<String, @Nullable Object> of(Checkpoint checkpoint) {
    return Json.object(
        "height", checkpoint.height(),
        "hash", checkpoint.hash(),
        "parent", checkpoint.parent(),
        "cutHash", checkpoint.cutHash(),
        "timeMs", checkpoint.timeMs(),
        "stateHash", checkpoint.stateRoot(),
        "receiptsRoot", checkpoint.receiptsRoot(),
        "receiptCount", checkpoint.receiptCount(),
        "pairingHash", checkpoint.pairingHash(),
        "rules", checkpoint.rules(),
        "supply", checkpoint.supply());
  }

  public static Map<String, @Nullable Object> of(CertifiedCheckpoint certified) {
    Map<String, @Nullable Object> json = of(certified.checkpoint());
    json.put("votes", certified.votes().count());
    return withProof(json, certified::encode);
  }

  public static Map<String, @Nullable Object> of(CertifiedBalance certified) {
    BalanceProof proof = certified.proof();
    Checkpoint at = certified.certified().checkpoint();
    return withProof(
        Json.object(
            "address", proof.address(),
            "balance", proof.balance(),
            "height", at.height(),
            "timeMs", at.timeMs()),
        certified::encode);
  }

  public static Map<String, @Nullable Object> withProof(
      Map<String, @Nullable Object> json, UnaryOperator<Encoder> encode) {
    json.put("proof", base64(encode.apply(new Encoder(1024)).toArray()));
    return json;
  }

  public static String base64(byte[] bytes) {
    return Base64.getEncoder().encodeToString(bytes);
  }

  private static Map<String, @Nullable Object> of(Refusal refusal) {
    Map<String, @Nullable Object> json =
        Json.object("code", refusal.code(), "message", refusal.message());
    switch (refusal) {
      case Refusal.ShortOfFunds funds -> {
        json.put("purse", funds.purse());
        json.put("demand", funds.demand());
        json.put("shortfall", funds.shortfall());
      }
      case Refusal.QueueFull full -> json.put("purse", full.purse());
      case Refusal.ImportRetired(Import wanted) -> json.put("import", wanted);
      case Refusal.ImportMissing(Import wanted) -> json.put("import", wanted);
      case Refusal.Expired _, Refusal.TypeConflict _, Refusal.NoRoom _ -> {}
    }
    return json;
  }
}
