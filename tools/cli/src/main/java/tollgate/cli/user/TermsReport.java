package tollgate.cli.user;

import static tollgate.cli.ReceiptText.row;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tollgate.cli.language.ServiceTerms;
import tollgate.client.Review;
import tollgate.client.RunningContract;
import tollgate.codec.TextForm;
import tollgate.protocol.Call;
import tollgate.protocol.Import;
import tollgate.prover.Inspection;
import tollgate.prover.SourceCheck;
import tollgate.schema.Json;
import tollgate.schema.Terms;

/** A contract's terms as {@code name} and {@code terms} show them, with what was checked. */
record TermsReport(
    RunningContract contract, Review review, List<String> powers, boolean isReplaced) {
  static TermsReport of(RunningContract contract, Session session) {
    List<String> powers = new ArrayList<>();
    contract
        .terms()
        .ifPresent(
            it -> {
              powers.addAll(
                  Powers.freezable(Call.of(it.intent(), it.program()).orThrow(), session));
              powers.addAll(Powers.overImports(it.intent().imports(), session));
            });
    powers.addAll(Powers.overImports(contract.addedImports(), session));
    return new TermsReport(contract, Review.of(contract, session.lookups()), powers, false);
  }

  TermsReport replaced() {
    return new TermsReport(contract, review, powers, true);
  }

  Map<String, @Nullable Object> toJson() {
    Map<String, @Nullable Object> json =
        contract
            .terms()
            .map(Terms::toJson)
            .orElseGet(() -> Terms.outline(contract.id(), contract.signers(), contract.program()));
    if (!contract.addedImports().isEmpty()) {
      json.put(
          "addedImports",
          Json.each(
              contract.addedImports(),
              it ->
                  Json.object(
                      "publisher",
                      TextForm.ADDRESS.format(it.name().publisher()),
                      "label",
                      it.name().label(),
                      "pin",
                      it.pin())));
    }
    json.put("checks", review.toJson(isReplaced));
    json.put("cautions", Powers.inJson(powers));
    return json;
  }

  String rows() {
    StringJoiner lines = new StringJoiner("\n");
    String source = isSourceTrue() ? contract.program().program().source() : "";
    Optional.ofNullable(contract.program().program().service())
        .map(service -> LiveService.describe(Inspection.outline(service, source)))
        .ifPresent(rows -> rows.forEach(lines::add));
    lines.add(row("deployment", contract.id()));
    lines.add(row("program", contract.program().hash()));
    contract.signers().forEach(it -> lines.add(row("signer", TextForm.ADDRESS.format(it))));
    if (contract.terms().isPresent()) {
      Call call = Call.of(contract.terms().get().intent(), contract.program()).orThrow();
      Description.inputsOf(call, true).forEach(lines::add);
      ServiceTerms.of(call.instance()).rows(Shown::name).forEach(lines::add);
      lines.add(row("verified", "these terms and the program hash to the deployment's id"));
    } else if (contract.replaced().isEmpty()) {
      String unknown = contract.signers().isEmpty() ? "signers and arguments" : "arguments";
      lines.add(
          row(
              "not known",
              "its "
                  + unknown
                  + ", which are kept only while a contract of rules 6 or later runs"));
      lines.add(row("", "Its signers' file shows them, with this id: tollgate sign FILE"));
      lines.add(row("", "For what it drew and printed: tollgate receipt " + contract.id()));
    }
    contract.addedImports().forEach(it -> lines.add(rowOf(it)));
    if (isSourceTrue()) {
      lines.add(row("verified", "its source proves to that program"));
    }
    if (isReplaced) {
      lines.add(row("replaced", "an upgrade has since replaced code of that program"));
    }
    powers.forEach(lines::add);
    review.warnings().forEach(it -> lines.add(row("warning", it)));
    return lines.toString();
  }

  static String rowOf(Import added) {
    String publisher = TextForm.ADDRESS.format(added.name().publisher());
    String label = Shown.quoted(added.name().label());
    return row("new import", label + " of " + publisher + ", pinned to " + added.pin());
  }

  /** Each line is marked, so that no stranger's text can pass for a row. */
  String source() {
    String text = contract.program().program().source();
    String heading =
        isSourceTrue() ? "The source of %s" : "What %s gives as its source, NOT verified";
    return text.isEmpty()
        ? ""
        : "\n\n"
            + heading.formatted(contract.id())
            + (isReplaced ? ", since REPLACED:\n" : ":\n")
            + text.stripTrailing()
                .lines()
                .map(Shown::code)
                .collect(Collectors.joining("\n| ", "| ", ""));
  }

  private boolean isSourceTrue() {
    return review.source().equals(Optional.of(SourceCheck.MATCHES));
  }
}
