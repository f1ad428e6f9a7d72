package tollgate.cli.user;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tollgate.cli.Console;
import tollgate.cli.Failure;
import tollgate.cli.ReceiptText;
import tollgate.codec.Hash;
import tollgate.codec.TextForm;
import tollgate.protocol.Call;
import tollgate.protocol.CertifiedReceipt;
import tollgate.protocol.EmptyBlock;
import tollgate.protocol.Receipt;
import tollgate.schema.JsonValue;
import tollgate.schema.Particulars;

/** Who signed some receipts' deployments and what they called, as commands show it. */
record Signers(Map<Hash, Particulars> byId) {
  /** Receipts are still worth showing if this fails. */
  static Signers of(List<Receipt> receipts, Session session, Console console) {
    if (receipts.isEmpty()) {
      return new Signers(Map.of());
    }
    try {
      return new Signers(Session.await(session.client().particulars(receipts)));
    } catch (Failure failure) {
      console.progress("the signers could not be read: " + failure.getMessage());
      return new Signers(Map.of());
    }
  }

  /** Whether it may be a change of keys, which a receipt does not show, and an owner must see. */
  static boolean mayChangeKeys(Receipt receipt) {
    return receipt.program().equals(EmptyBlock.PROGRAM.hash());
  }

  /** What a saved receipt says of them, if that hashes to its id. */
  static Signers in(JsonValue saved, Hash id) {
    if (saved.find("intent").isEmpty()) {
      return new Signers(Map.of());
    }
    Particulars claimed = Particulars.fromJson(saved, Particulars::check);
    if (!claimed.id().equals(id)) {
      throw Failure.of("altered", "\"intent\" is another deployment's");
    }
    return new Signers(Map.of(id, claimed));
  }

  Map<String, @Nullable Object> addTo(Map<String, @Nullable Object> json, CertifiedReceipt proof) {
    Optional.ofNullable(byId.get(proof.receipt().id()))
        .ifPresent(it -> json.putAll(it.toJson(proof)));
    return json;
  }

  /** Each row begins with a line break. */
  String rows(CertifiedReceipt proof) {
    Receipt receipt = proof.receipt();
    Particulars found = byId.get(receipt.id());
    if (found != null) {
      return rowsOf(found, !found.mayMisname(proof)).stream()
          .collect(Collectors.joining("\n", "\n", ""));
    }
    return "\n"
        + ReceiptText.row(
            "signer",
            receipt.isOfMessage()
                ? "none: a service sent it"
                : "not known. Only a node that keeps its cut can tell, such as an archive")
        + (mayChangeKeys(receipt)
            ? "\n"
                + ReceiptText.row(
                    "warning", "it may change keys, or propose to. See: tollgate account show")
            : "");
  }

  private static List<String> rowsOf(Particulars found, boolean namesArguments) {
    List<String> rows = new ArrayList<>(Roles.rows(found));
    if (found.intent().concernsOwners()) {
      rows.addAll(Roles.keyRows(found.intent(), _ -> "signed by"));
    }
    if (found.program().isEmpty()) {
      rows.add(ReceiptText.row("program", found.intent().program() + ", which no validator keeps"));
      found.arguments().forEach(it -> rows.add(ReceiptText.row("argument", Shown.of(it))));
      found.purses().forEach(it -> rows.add(ReceiptText.row("purse", TextForm.ADDRESS.format(it))));
      return rows;
    }
    if (found.call().isPresent()) {
      rows.add(ReceiptText.row("method", Shown.name(found.call().get().method())));
    } else {
      rows.add(ReceiptText.row("program", found.intent().program()));
      IntStream.range(0, found.intent().imports().size())
          .mapToObj(found::methodsOf)
          .flatMap(it -> it.orElse(List.of()).stream())
          .forEach(it -> rows.add(ReceiptText.row("may call", Shown.name(it))));
    }
    rows.addAll(
        Description.inputsOf(
            Call.of(found.intent(), found.program().get()).orThrow(), namesArguments));
    return rows;
  }
}
