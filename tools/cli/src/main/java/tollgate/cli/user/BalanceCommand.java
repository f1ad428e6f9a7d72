package tollgate.cli.user;

import static tollgate.cli.ReceiptText.count;
import static tollgate.cli.ReceiptText.row;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tollgate.cli.Action;
import tollgate.cli.Console;
import tollgate.client.Holdings;
import tollgate.codec.Hash;
import tollgate.codec.TextForm;
import tollgate.protocol.CertifiedBalance;
import tollgate.schema.Shapes;

@Command(name = "balance", description = "Shows a purse's balance, and what of it is held where.")
final class BalanceCommand implements Action {
  @Parameters(paramLabel = "ADDRESS", description = References.ADDRESS_HELP)
  String purse;

  @Option(names = "--min-height", paramLabel = "H", description = "Accept nothing older.")
  long minHeight;

  @Mixin Target target;

  @Override
  public int run(Console console) throws IOException {
    Hash address = References.address(purse);
    try (var _ = target) {
      Holdings holdings = Session.await(target.session().client().holdings(address, minHeight));
      CertifiedBalance balance = holdings.balance();
      Map<String, @Nullable Object> json = Shapes.of(balance);
      json.put("held", holdings.held());
      json.put("holdings", holdings.places());
      json.put("unlisted", holdings.unlisted());
      List<String> lines = new ArrayList<>();
      lines.add(count(balance.proof().balance()) + " tokens");
      // A checksum on unused hexadecimal would hide a slip in it.
      boolean isUnchecked = TextForm.isHex(purse) && balance.proof().balance() == 0;
      lines.add(row("address", isUnchecked ? purse : TextForm.ADDRESS.format(address)));
      lines.add(row("height", balance.certified().checkpoint().height() + ", verified here"));
      lines.add(row("held", count(holdings.held()) + " more, by the validators' word"));
      for (Holdings.Place place : holdings.places()) {
        lines.add(
            row(
                "",
                count(place.amount())
                    + " ("
                    + place.kind()
                    + ") by "
                    + (place.deployment().equals(Hash.ZERO) ? "a contract" : place.deployment())
                    + (place.line() == 0 ? "" : ", line " + place.line())));
      }
      if (holdings.unlisted() > 0) {
        lines.add(row("", count(holdings.unlisted()) + " in places that are not listed"));
      }
      console.result(json, String.join("\n", lines));
    }
    return OK;
  }
}
