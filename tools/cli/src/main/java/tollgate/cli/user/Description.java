package tollgate.cli.user;

import static tollgate.cli.ReceiptText.count;
import static tollgate.cli.ReceiptText.row;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tollgate.cli.Console;
import tollgate.cli.language.Cautions;
import tollgate.cli.language.ServiceTerms;
import tollgate.client.Payment;
import tollgate.client.ServiceMethod;
import tollgate.codec.TextForm;
import tollgate.crypto.PublicKey;
import tollgate.kernel.Data;
import tollgate.kernel.Header;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.kernel.service.Direct;
import tollgate.load.workload.Example;
import tollgate.protocol.Call;
import tollgate.protocol.Intent;
import tollgate.protocol.Purse;
import tollgate.prover.Inspection;
import tollgate.schema.Json;
import tollgate.schema.Particulars;

/**
 * All that a deployment's signers agree to, from its bytes. Every command that signs, sends or
 * tries one shows this, and no field of an intent can change without changing it.
 *
 * @param deposit the most that the payer puts up, if that is known
 * @param powers the rows from {@link Powers}
 */
record Description(Call call, Optional<Long> deposit, List<String> powers) {
  Map<String, @Nullable Object> toJson() {
    Intent intent = call.intent();
    Map<String, @Nullable Object> json =
        Json.object(
            "id", call.id(),
            "networkId", intent.domain().networkId(),
            "epoch", intent.domain().epoch(),
            "nonce", Long.toString(intent.nonce()),
            "program", intent.program(),
            "window", intent.window(),
            "arguments", arguments(call, (value, _) -> Shown.inJson(value)),
            "purses", call.parties().purses(),
            "imports", intent.imports(),
            "demand", call.demand(),
            "assetDemand", call.instance().assetDemand(),
            "cautions", Powers.inJson(powers),
            "deposit", deposit,
            "newOwners", Particulars.newOwnersIn(intent),
            "ceiling", intent.ceiling().stream().boxed().findAny(),
            "canHold", Inspection.lockups(call.instance()),
            "upgradable", Inspection.upgradableImports(call.program()),
            "signers", intent.signers(),
            "callers", particulars().callers(),
            "role", Json.word(intent.role()),
            "keys",
                Json.each(
                    intent.keys(),
                    it -> Json.object("key", it, "signsFor", intent.signersBehind(it))));
    json.putAll(ServiceTerms.of(call.instance()).toJson());
    return json;
  }

  /** For a deployment that is about to be sent or tried. */
  void announce(Console console) {
    console.progress(text(_ -> "key"));
  }

  /** {@code stateOf} gives the title of each key's row. */
  String text(Function<PublicKey, String> stateOf) {
    Intent intent = call.intent();
    List<String> lines = new ArrayList<>(List.of("deployment " + call.id()));
    lines.add(row("network", intent.domain().networkId()));
    lines.add(row("nonce", intent.nonce() + ", in epoch " + intent.domain().epoch()));
    lines.add(row("valid from", Instant.ofEpochMilli(intent.window().fromMs())));
    lines.add(row("until", Instant.ofEpochMilli(intent.window().untilMs())));
    lines.add(row("program", intent.program()));
    lines.add(
        row("", intent.change().isPresent() ? "It only changes keys" : originOf(call.program())));
    lines.addAll(inputsOf(call, true));
    for (var amount : call.demand()) {
      String purse = TextForm.ADDRESS.format(amount.purse());
      lines.add(row("takes", "up to " + count(amount.tokens()) + " from " + purse));
    }
    lines.addAll(powers);
    for (String label : call.instance().labels()) {
      String publisher = TextForm.ADDRESS.format(call.caller());
      lines.add(row("publishes", Shown.quoted(label) + " under " + publisher));
    }
    lines.add(DepositQuote.describe(deposit, call));
    intent
        .ceiling()
        .ifPresent(
            it ->
                lines.add(
                    row(
                        "ceiling",
                        count(it) + ". That ceiling is signed, and the ledger takes no more")));
    lines.addAll(Cautions.of(call.program(), Inspection.lockups(call.instance())));
    lines.addAll(ServiceTerms.of(call.instance()).rows(Shown::name));
    lines.addAll(Roles.rows(particulars()));
    lines.addAll(Roles.keyRows(intent, stateOf));
    return String.join("\n", lines);
  }

  private Particulars particulars() {
    return new Particulars(call.intent(), Optional.of(call.program()));
  }

  /** A block that only imitates one of the command's own has the same rows but for this. */
  private static String originOf(VerifiedProgram program) {
    if (program.hash().equals(Example.TRANSFER.program().hash())
        || (program.program().direct() != null
            && (program.hash().equals(TransferCommand.ofAsset().hash())
                || program.hash().equals(Payment.program().hash())))) {
      return "That is the program of: tollgate transfer";
    }
    return ServiceMethod.isCall(program)
        ? "That is the program of: tollgate call, or upgrade. It passes its arguments to one method"
        : "It decides who is paid. Compare it with what `tollgate build` gives for source that you trust";
  }

  /** A row for each argument, purse and import. */
  static List<String> inputsOf(Call call, boolean namesArguments) {
    Intent intent = call.intent();
    List<String> lines = new ArrayList<>();
    Direct direct = call.program().program().direct();
    BiFunction<Data, Integer, String> notation =
        (value, i) ->
            direct == null ? Shown.of(value) : Shown.of(value, direct.parameters().get(i));
    if (namesArguments) {
      arguments(call, notation).forEach(each -> lines.add(row("argument", each)));
    } else {
      List<Data> values = call.instance().arguments();
      for (int i = 0; i < values.size(); i++) {
        lines.add(row("argument", "#" + (i + 1) + " = " + notation.apply(values.get(i), i)));
      }
    }
    for (int i = 0; i < intent.purses().size(); i++) {
      Purse purse = intent.purses().get(i);
      String name = Shown.name(call.program().program().header().purses().get(i));
      lines.add(
          row(
              "purse",
              name
                  + " = "
                  + TextForm.ADDRESS.format(purse.address())
                  + ", "
                  + PurseFile.describe(purse)));
    }
    for (int i = 0; i < intent.imports().size(); i++) {
      var wanted = intent.imports().get(i);
      String name = Shown.name(call.program().program().header().imports().get(i).name());
      lines.add(
          row(
              "import",
              name
                  + " = "
                  + Shown.quoted(wanted.name().label())
                  + " of "
                  + TextForm.ADDRESS.format(wanted.name().publisher())));
      lines.add(row("", "pinned to deployment " + wanted.pin()));
    }
    return lines;
  }

  private static List<String> arguments(Call call, BiFunction<Data, Integer, String> notation) {
    List<Header.Parameter> parameters = call.program().program().header().parameters();
    List<Data> values = call.instance().arguments();
    List<String> arguments = new ArrayList<>();
    for (int i = 0; i < values.size(); i++) {
      arguments.add(
          Shown.name(parameters.get(i).name()) + " = " + notation.apply(values.get(i), i));
    }
    return arguments;
  }
}
