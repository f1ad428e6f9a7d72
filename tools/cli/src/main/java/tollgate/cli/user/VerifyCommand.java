package tollgate.cli.user;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tollgate.cli.Action;
import tollgate.cli.Console;
import tollgate.cli.Failure;
import tollgate.cli.ReceiptText;
import tollgate.codec.Decoder;
import tollgate.codec.MalformedException;
import tollgate.codec.TextForm;
import tollgate.crypto.Committee;
import tollgate.protocol.BalanceProof;
import tollgate.protocol.CertifiedBalance;
import tollgate.protocol.CertifiedCheckpoint;
import tollgate.protocol.CertifiedReceipt;
import tollgate.protocol.CertifiedRun;
import tollgate.protocol.Receipt;
import tollgate.protocol.ReceiptForm;
import tollgate.schema.AssetBalances;
import tollgate.schema.Balances;
import tollgate.schema.CertifiedOwners;
import tollgate.schema.Json;
import tollgate.schema.JsonValue;
import tollgate.schema.Particulars;
import tollgate.schema.RowProof;
import tollgate.schema.Shapes;

@Command(
    name = "verify",
    description =
        "Checks a saved receipt, history, balance, account, page of rows or checkpoint against a network file. Offline.")
final class VerifyCommand implements Action {
  /** A file that release 0.3.0 saved has none of these. */
  private static final Set<String> ADDED_FIELDS =
      Set.of(
          "outputData",
          "errorOutputData",
          "eventData",
          "earlierReceipts",
          "rules",
          "form",
          "assets",
          "items",
          "references",
          "wholeRun");

  @Parameters(paramLabel = "FILE", description = "What --json or the API printed.")
  Path file;

  @Option(
      names = "--receipts",
      paramLabel = "FORM",
      description =
          "short: also take a receipt whose result only a third of the validators signed.")
  ReceiptForm form = ReceiptForm.FULL;

  @Mixin Target target;

  private record Claim(boolean holds, Map<String, @Nullable Object> json, String text) {}

  @Override
  public int run(Console console) throws IOException {
    Committee committee = target.network().newCommittee();
    JsonValue saved = JsonValue.read(file, Function.identity());
    Set<String> uncovered = new LinkedHashSet<>();
    Claim claim =
        saved.find("receipts").isPresent() && saved.find("proof").isEmpty()
            ? checkedPage(saved, committee, uncovered)
            : checked(saved, committee, uncovered);
    claim.json().put("verified", true);
    if (!uncovered.isEmpty()) {
      console.progress(
          "the proof does not cover these fields: "
              + uncovered.stream().map(Shown::name).collect(Collectors.joining(", ")));
      claim.json().put("uncovered", List.copyOf(uncovered));
    }
    console.result(claim.json(), "verified: " + claim.text());
    return OK;
  }

  private Claim checkedPage(JsonValue saved, Committee committee, Set<String> uncovered) {
    JsonValue copy = JsonValue.parse(Json.toText(Json.object("receipts", saved.get("receipts"))));
    requireSame(Json.EXACT, saved, copy, false);
    List<Claim> all = saved.get("receipts").list(it -> checked(it, committee, uncovered));
    if (all.isEmpty()) {
      throw Failure.of("not-certified", "the page has no receipts");
    }
    saved.fields().keySet().stream()
        .filter(it -> !it.equals("receipts") && !it.equals(Json.EXACT))
        .forEach(uncovered::add);
    return new Claim(
        true,
        Json.object("receipts", all.stream().map(Claim::json).toList()),
        "each of these, but not that none is left out\n"
            + all.stream().map(Claim::text).collect(Collectors.joining("\n")));
  }

  /** Release 0.8.0 named arguments also where the receipt proves only their places. */
  private static boolean onlyAddsNames(JsonValue saved, JsonValue proved) {
    List<String> values = ofArguments(proved, "value");
    return ofArguments(proved, "name").stream().allMatch(String::isEmpty)
        && !ofArguments(saved, "name").stream().allMatch(String::isEmpty)
        && values.equals(ofArguments(saved, "value"));
  }

  /** The API gives a call's names as its signer's claim, which the receipt may bear out. */
  private static boolean onlyClaimsNames(JsonValue saved, JsonValue proved) {
    List<Set<String>> fields =
        saved.find("arguments").map(all -> all.list(it -> it.fields().keySet())).orElse(List.of());
    return proved.find("call").isPresent()
        && !fields.isEmpty()
        && fields.stream()
            .allMatch(
                it -> it.contains("claimedName") && Set.of("claimedName", "value").containsAll(it))
        && ofArguments(saved, "value").equals(ofArguments(proved, "value"));
  }

  private static List<String> ofArguments(JsonValue json, String field) {
    return json.find("arguments")
        .map(all -> all.list(it -> it.find(field).map(Json::toText).orElse("")))
        .orElse(List.of());
  }

  /** Adds the names of the fields that its proof does not cover. */
  private Claim checked(JsonValue saved, Committee committee, Set<String> uncovered) {
    Claim claim = claimOf(saved, committee);
    if (!claim.holds()) {
      throw Failure.of("not-certified", "this network's committee did not certify " + file)
          .explained(
              "If the committee has changed since the network file was saved: tollgate committee follow");
    }
    // Whoever opens the file reads its fields, and not its proof.
    JsonValue proved = JsonValue.parse(Json.toText(claim.json()));
    Set<String> checked = new LinkedHashSet<>(claim.json().keySet());
    checked.addAll(ADDED_FIELDS);
    if (saved.find("status").isPresent()) {
      checked.addAll(Particulars.FIELDS);
      if (onlyAddsNames(saved, proved)) {
        checked.remove("arguments");
        uncovered.add("arguments");
      } else if (onlyClaimsNames(saved, proved)) {
        checked.remove("arguments");
        if (!ofArguments(saved, "claimedName").equals(ofArguments(proved, "name"))) {
          uncovered.add("arguments");
        }
      }
    }
    for (String name : checked) {
      requireSame(
          name,
          saved,
          proved,
          !ADDED_FIELDS.contains(name) && !Particulars.ADDED_FIELDS.contains(name));
      if (saved.find(Json.EXACT).isPresent()) {
        requireSame(name, saved.get(Json.EXACT), proved.find(Json.EXACT).orElse(proved), false);
      }
    }
    Set<String> others = new LinkedHashSet<>(saved.fields().keySet());
    if (others.remove(Json.EXACT)) {
      for (String name : saved.get(Json.EXACT).fields().keySet()) {
        // Readers lay these over the others.
        if (!others.contains(name)) {
          throw Failure.of(
              "altered", "\"exact\" has " + Shown.quoted(name) + ", which is no copy of a field");
        }
      }
    }
    others.removeAll(claim.json().keySet());
    uncovered.addAll(others);
    return claim;
  }

  private static void requireSame(
      String name, JsonValue saved, JsonValue proved, boolean isNeeded) {
    Optional<Object> shown = saved.find(name).map(JsonValue::plain);
    if ((isNeeded || shown.isPresent()) && !shown.equals(proved.find(name).map(JsonValue::plain))) {
      throw Failure.of("altered", "\"" + name + "\" is not what the proof says");
    }
  }

  private CertifiedReceipt receiptIn(byte[] bytes) {
    CertifiedReceipt proof = Decoder.whole(bytes, CertifiedReceipt::decode);
    if (proof.form() == ReceiptForm.SHORT && form != ReceiptForm.SHORT) {
      throw Failure.of(
              "short-form",
              "it is in the short form, so only a third of the validators vouch for its result")
          .explained(
              "Fetch the full one: tollgate receipt "
                  + proof.receipt().id()
                  + " --json. Or add: --receipts short");
    }
    return proof;
  }

  /** Its movements and events are only the last of its run's, which its reader must be told. */
  private static String cautionOn(Receipt receipt, JsonValue saved) {
    if (!receipt.hasEarlier()) {
      return "";
    }
    if (receipt.effects().notes().previousHeight() > 0 && saved.find("earlierReceipts").isEmpty()) {
      throw Failure.of("altered", "\"earlierReceipts\" has been removed");
    }
    return "only the last cut of a longer run, ";
  }

  private static Claim claimOfOne(JsonValue saved, CertifiedReceipt proof, Committee committee) {
    String cautions =
        (proof.form() == ReceiptForm.SHORT ? "in the short form, " : "")
            + cautionOn(proof.receipt(), saved);
    return new Claim(
        proof.isValid(committee), Shapes.of(proof), cautions + ReceiptText.of(proof.receipt()));
  }

  private Claim claimOfRun(JsonValue wholeRun, CertifiedReceipt last, Committee committee) {
    List<CertifiedReceipt> parts =
        new ArrayList<>(
            wholeRun.get("earlier").list(each -> receiptIn(each.get("proof").base64())));
    parts.add(last);
    CertifiedRun run =
        CertifiedRun.of(parts)
            .orElseThrow(() -> Failure.of("altered", "\"wholeRun\" lacks a receipt of the run"));
    boolean holds = parts.stream().allMatch(part -> part.isValid(committee));
    return new Claim(holds, Shapes.of(run), ReceiptText.of(run.whole()));
  }

  private Claim claimOf(JsonValue saved, Committee committee) {
    JsonValue field =
        saved
            .find("proof")
            .orElseThrow(
                () ->
                    Failure.of(
                        "not-certified",
                        "the file has no proof. Save a receipt, a balance or a page of rows with --json"));
    byte[] bytes = field.base64();
    try {
      return claimOf(saved, bytes, committee);
    } catch (MalformedException e) {
      throw new MalformedException(
          file + ": proof is damaged, or the file lacks a field: " + e.getMessage());
    }
  }

  private Claim claimOf(JsonValue saved, byte[] bytes, Committee committee) {
    if (saved.find("status").isPresent()) {
      CertifiedReceipt proof = receiptIn(bytes);
      Claim claim =
          saved.find("wholeRun").isPresent()
              ? claimOfRun(saved.get("wholeRun"), proof, committee)
              : claimOfOne(saved, proof, committee);
      Signers signers = Signers.in(saved, proof.receipt().id());
      return new Claim(
          claim.holds(),
          signers.addTo(claim.json(), proof),
          claim.text() + (signers.byId().isEmpty() ? "" : signers.rows(proof)));
    }
    if (saved.find("rows").isPresent()) {
      RowProof proof = Decoder.whole(bytes, RowProof::decode);
      if (!proof.certified().isValid(committee)) {
        return new Claim(false, Json.object(), "");
      }
      RowProof.Page page = proof.read();
      Map<String, @Nullable Object> json = proof.toJson();
      if (saved.find("cursor").isPresent()) {
        json.put("cursor", RowsText.cursorAfter(page.rows(), page.more(), proof.height()));
      }
      return new Claim(true, json, RowsText.of(proof, page));
    }
    if (saved.find("balance").isPresent()) {
      CertifiedBalance proof = Decoder.whole(bytes, CertifiedBalance::decode);
      String text = describe(proof.proof(), proof.certified());
      Optional<Claim> assets =
          saved.find("assets").map(it -> claimOfAssets(assetsBeside(proof, it), committee));
      Map<String, @Nullable Object> json = Shapes.of(proof);
      json.put("assets", assets.map(Claim::json));
      return new Claim(
          proof.isValid(committee) && assets.stream().allMatch(Claim::holds),
          json,
          text + assets.map(it -> "\n" + it.text()).orElse(""));
    }
    if (saved.find("accounts").isPresent()) {
      return claimOfAssets(Decoder.whole(bytes, AssetBalances::decode), committee);
    }
    if (saved.find("balances").isPresent()) {
      Balances all = Decoder.whole(bytes, Balances::decode);
      List<String> lines = all.proofs().stream().map(it -> describe(it, all.certified())).toList();
      return new Claim(all.isValid(committee), Shapes.of(all), String.join("\n", lines));
    }
    if (saved.find("owners").isPresent()) {
      return claimOfOwners(Decoder.whole(bytes, CertifiedOwners::decode), committee);
    }
    if (saved.find("stateHash").isEmpty()) {
      throw Failure.of(
          "not-certified", file + " is of no kind that verify takes, or lacks a field");
    }
    CertifiedCheckpoint proof = Decoder.whole(bytes, CertifiedCheckpoint::decode);
    String text =
        "state " + proof.checkpoint().stateRoot() + " at height " + proof.checkpoint().height();
    return new Claim(proof.isValid(committee), Shapes.of(proof), text);
  }

  private static Claim claimOfOwners(CertifiedOwners found, Committee committee) {
    if (!found.proof().isIn(found.certified().checkpoint().stateRoot())) {
      return new Claim(false, Json.object(), "");
    }
    String text =
        "%s at height %d\n%s"
            .formatted(
                TextForm.ADDRESS.format(found.proof().address()),
                found.height(),
                String.join("\n", AccountReport.rows(found, Optional.empty())));
    return new Claim(found.certified().isValid(committee), found.toJson(), text);
  }

  private static AssetBalances assetsBeside(CertifiedBalance tokens, JsonValue saved) {
    AssetBalances assets = Decoder.whole(saved.get("proof").base64(), AssetBalances::decode);
    if (!assets.accounts().stream().allMatch(it -> it.purse().equals(tokens.proof().address()))) {
      throw Failure.of("altered", "\"assets\" are another purse's");
    }
    return assets;
  }

  private static Claim claimOfAssets(AssetBalances all, Committee committee) {
    String text =
        all.accounts().stream()
            .map(
                it ->
                    "%s held %d of asset %s at height %d"
                        .formatted(it.purse(), it.balance(), it.asset(), all.height()))
            .collect(Collectors.joining("\n"));
    return new Claim(all.areIncluded() && all.certified().isValid(committee), all.toJson(), text);
  }

  private static String describe(BalanceProof proof, CertifiedCheckpoint at) {
    return "%s held %d at height %d"
        .formatted(proof.address(), proof.balance(), at.checkpoint().height());
  }
}
