package tollgate.cli.user;

import static tollgate.cli.ReceiptText.count;
import static tollgate.cli.ReceiptText.row;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tollgate.cli.Action;
import tollgate.cli.Console;
import tollgate.client.Holdings;
import tollgate.client.PageCursor;
import tollgate.codec.Hash;
import tollgate.codec.TextForm;
import tollgate.kernel.service.AssetAccount;
import tollgate.protocol.CertifiedBalance;
import tollgate.protocol.Checkpoint;
import tollgate.protocol.Movements;
import tollgate.schema.AssetBalances;
import tollgate.schema.Shapes;

@Command(
    name = "balance",
    description = "Shows a purse's tokens and assets, and what of them is held.")
final class BalanceCommand implements Action {

  @Parameters(paramLabel = "ADDRESS", description = References.ADDRESS_HELP)
  String purse;

  @Option(names = "--min-height", paramLabel = "H", description = "Accept nothing older.")
  long minHeight;

  @Option(
      names = "--asset",
      paramLabel = "ASSET",
      description = "Only this one: " + AssetNames.HELP)
  @Nullable String asset;

  @Option(
      names = "--after",
      paramLabel = "CURSOR",
      description = "Go on with the assets from where an earlier call stopped, at the same height.")
  @Nullable String after;

  @Mixin Target target;

  @Override
  public int run(Console console) throws IOException {
    Hash address = References.address(purse);
    try (var _ = target) {
      Session session = target.session();
      Hash only = asset == null ? Movements.TOKEN : AssetNames.idOf(asset, target);
      if (!only.equals(Movements.TOKEN)) {
        showOne(
            Session.await(session.client().balance(address, only, minHeight)), session, console);
        return OK;
      }
      Holdings holdings = Session.await(session.client().holdings(address, minHeight));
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
      Checkpoint at = balance.certified().checkpoint();
      if (asset == null && at.rules() >= AssetBalances.FIRST_RULES) {
        Paging paging =
            Paging.of(
                "--after", Optional.ofNullable(after), after == null ? at.height() : minHeight);
        Hash last = paging.place().map(References::id).orElse(Hash.ZERO);
        AssetBalances assets =
            Session.await(
                paging.read(session.client(), it -> it.assets(address, last), AssetBalances::more));
        if (assets.more()) {
          json.put("after", cursorAfter(assets));
        }
        json.put("assets", assets.proofs().isEmpty() ? null : assets.toJson());
        lines.addAll(rows(assets, session));
      }
      console.result(json, String.join("\n", lines));
    }
    return OK;
  }

  private static void showOne(AssetBalances one, Session session, Console console) {
    AssetAccount account = one.accounts().getFirst();
    String name = AssetNames.shown(Session.await(session.asset(account.asset())));
    console.result(
        one.toJson(),
        String.join(
            "\n",
            describe(account, name),
            row("address", TextForm.ADDRESS.format(account.purse())),
            row("height", one.height() + ", verified here")));
  }

  private static List<String> rows(AssetBalances assets, Session session) {
    List<String> rows = new ArrayList<>();
    session.fetchAssets(assets.accounts().stream().map(AssetAccount::asset).toList());
    for (AssetAccount account : assets.accounts()) {
      rows.add(row("asset", describe(account, AssetNames.shown(account.asset(), session))));
    }
    if (assets.more()) {
      rows.add("For its other assets, add: --after " + cursorAfter(assets));
    }
    return rows;
  }

  private static String cursorAfter(AssetBalances page) {
    return new PageCursor(page.height(), page.accounts().getLast().asset().toString()).toString();
  }

  private static String describe(AssetAccount account, String name) {
    return count(account.balance())
        + (account.isFrozen() ? ", frozen," : "")
        + (account.held() > 0 ? " and " + count(account.held()) + " held in services," : "")
        + " of "
        + name;
  }
}
