package tollgate.schema;

import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Encoder;
import tollgate.protocol.BalanceProof;
import tollgate.protocol.CertifiedBalance;
import tollgate.protocol.CertifiedCheckpoint;
import tollgate.protocol.CertifiedReceipt;
import tollgate.protocol.CertifiedRun;
import tollgate.protocol.Checkpoint;
import tollgate.protocol.Effects;
import tollgate.protocol.Import;
import tollgate.protocol.Item;
import tollgate.protocol.Receipt;
import tollgate.protocol.ReceiptForm;
import tollgate.protocol.Reference;
import tollgate.protocol.Refusal;
import tollgate.protocol.WholeRun;

/**
 * The JSON of the ledger's types, the same from the API and from the command line. A certified one
 * has a {@code proof}: its whole binary encoding, of which the other fields are a readable copy.
 *
 * <p>The {@code verify} of 0.3.0 compares each field that it knows with the proof, whole. So news
 * goes in new fields at the top, and never inside an old one.
 */
public final class Shapes {
  private Shapes() {}

  public static Map<String, @Nullable Object> of(Receipt receipt) {
    Refusal refusal = receipt.refusal();
    List<Item> items = receipt.items();
    List<Reference> references = receipt.references();
    Map<String, @Nullable Object> json =
        Json.object(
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
            receipt.namesAndNotes(),
            "debits",
            receipt.movements().debits(),
            "credits",
            receipt.movements().credits(),
            "assets",
            receipt.movements().assets().isEmpty() ? null : receipt.movements().assets(),
            "items",
            items.isEmpty() ? null : items,
            "references",
            references.isEmpty() ? null : references,
            "refusal",
            refusal == null ? null : of(refusal),
            "earlierReceipts",
            receipt.hasEarlier() ? "/v1/deployments/" + receipt.id() + "/history" : null);
    return receipt.effects().notes().isTyped() ? withData(json, List.of(receipt.effects())) : json;
  }

  /** A run's last receipt, and if it has earlier ones, those and what they all add up to. */
  public static Map<String, @Nullable Object> of(WholeRun run) {
    return withRun(run, run.parts(), Shapes::of);
  }

  public static Map<String, @Nullable Object> of(CertifiedRun run) {
    return withRun(run.whole(), run.parts(), Shapes::of);
  }

  private static <T> Map<String, @Nullable Object> withRun(
      WholeRun run, List<T> parts, Function<T, Map<String, @Nullable Object>> shape) {
    Map<String, @Nullable Object> json = shape.apply(parts.getLast());
    if (parts.size() > 1) {
      List<Effects> effects = run.effects();
      Map<String, @Nullable Object> whole =
          Json.object(
              "debits", run.debits(),
              "credits", run.credits(),
              "output", effects.stream().flatMap(each -> each.output().stream()).toList(),
              "errorOutput", effects.stream().flatMap(each -> each.errorOutput().stream()).toList(),
              "events", effects.stream().flatMap(each -> each.events().stream()).toList());
      withData(whole, effects).put("earlier", Json.each(parts.subList(0, parts.size() - 1), shape));
      json.put("wholeRun", whole);
    }
    return json;
  }

  public static Map<String, @Nullable Object> of(CertifiedReceipt certified) {
    Map<String, @Nullable Object> json = of(certified.receipt());
    if (certified.form() == ReceiptForm.SHORT) {
      json.put("form", certified.form());
    }
    return withProof(json, certified::encode);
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

  public static Map<String, @Nullable Object> of(Balances balances) {
    List<?> each =
        balances.proofs().stream()
            .map(proof -> Json.object("address", proof.address(), "balance", proof.balance()))
            .toList();
    long height = balances.certified().checkpoint().height();
    return withProof(Json.object("height", height, "balances", each), balances::encode);
  }

  public static Map<String, @Nullable Object> withProof(
      Map<String, @Nullable Object> json, UnaryOperator<Encoder> encode) {
    json.put("proof", base64(encode.apply(new Encoder(1024)).toArray()));
    return json;
  }

  public static String base64(byte[] bytes) {
    return Base64.getEncoder().encodeToString(bytes);
  }

  /** Adds the values of the output and the events, in their order. */
  private static Map<String, @Nullable Object> withData(
      Map<String, @Nullable Object> json, List<Effects> parts) {
    json.put("outputData", dataOf(parts, Effects::stdout));
    json.put("errorOutputData", dataOf(parts, Effects::stderr));
    json.put(
        "eventData",
        dataOf(parts, part -> part.events().stream().map(Effects.Event::value).toList()));
    return json;
  }

  private static List<@Nullable Object> dataOf(
      List<Effects> parts, Function<Effects, List<String>> texts) {
    record Value(Effects part, String text) {}
    List<Value> values = new ArrayList<>();
    for (Effects part : parts) {
      texts.apply(part).forEach(text -> values.add(new Value(part, text)));
    }
    return Json.each(values, it -> DataJson.of(it.part().dataOf(it.text()), it.text()));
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
      case Refusal.ShortOfAsset it ->
          json.putAll(
              Json.object(
                  "asset",
                  it.asset(),
                  "purse",
                  it.purse(),
                  "demand",
                  it.demand(),
                  "shortfall",
                  it.shortfall()));
      case Refusal.Frozen it -> json.putAll(Json.object("asset", it.asset(), "purse", it.purse()));
      case Refusal.QueueFull full -> json.put("purse", full.purse());
      case Refusal.ImportRetired(Import wanted) -> json.put("import", wanted);
      case Refusal.ImportMissing(Import wanted) -> json.put("import", wanted);
      case Refusal.NoRoom it -> json.put("reason", it.reason().code());
      case Refusal.Expired _, Refusal.TypeConflict _ -> {}
    }
    return json;
  }
}
