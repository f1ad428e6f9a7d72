package tollgate.cli.user;

import static tollgate.cli.ReceiptText.count;
import static tollgate.cli.ReceiptText.row;

import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tollgate.cli.Action;
import tollgate.cli.Console;
import tollgate.cli.language.ServiceTerms;
import tollgate.codec.Hash;
import tollgate.codec.TextForm;
import tollgate.schema.Asset;

@Command(name = "asset", description = "Shows an asset's id, its issuer and its supply.")
final class AssetCommand implements Action {
  @Parameters(paramLabel = "ASSET", description = AssetNames.HELP)
  String reference;

  @Option(names = "--min-height", paramLabel = "H", description = "Accept nothing older.")
  long minHeight;

  @Mixin Target target;

  @Override
  public int run(Console console) throws IOException {
    try (var _ = target) {
      Hash id = AssetNames.idOf(reference, target);
      Asset asset = Session.await(target.session().client().asset(id, minHeight));
      console.result(
          asset.toJson(),
          String.join(
              "\n",
              AssetNames.shown(asset),
              row("id", id),
              row("issuer", TextForm.ADDRESS.format(asset.issuer())),
              row("freezable", asset.isFreezable() ? "yes: " + ServiceTerms.FREEZING : "no"),
              row(
                  "supply",
                  count(asset.supply()) + ", of which services hold " + count(asset.held())),
              row("height", asset.height() + ", by the validators' word")));
    }
    return OK;
  }
}
