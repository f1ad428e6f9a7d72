package tollgate.cli.user;

import static tollgate.cli.ReceiptText.count;
import static tollgate.cli.ReceiptText.row;

import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import tollgate.cli.Failure;
import tollgate.cli.language.ServiceTerms;
import tollgate.codec.Hash;
import tollgate.codec.TextForm;
import tollgate.kernel.Data;
import tollgate.kernel.check.Instance;
import tollgate.kernel.service.Direct;
import tollgate.kernel.service.Type;
import tollgate.protocol.Call;
import tollgate.protocol.Import;
import tollgate.protocol.Movements;
import tollgate.schema.Asset;

/**
 * What a signer must know that a deployment's own bytes do not say: whose its assets are, who can
 * freeze them, and who can replace the code of a service that it calls.
 */
final class Powers {
  private static final String UNCHECKED =
      "no network has said whether its services can be upgraded, or its assets frozen. To ask: tollgate sign FILE --network NETWORK";

  private Powers() {}

  /** For a file, which is also shown offline. A signer is then told what is not known. */
  static List<String> rows(Call call, Target target, boolean mustAsk) throws IOException {
    if (target.isGiven()
        && !target.network().networkId().equals(call.intent().domain().networkId())) {
      throw Failure.of(
          "wrong-network", "the deployment is not for the network of " + target.file());
    }
    if (!call.isDirect() || (call.intent().imports().isEmpty() && assetsOf(call).isEmpty())) {
      return List.of();
    }
    if (!mustAsk
        && (!target.isGiven() || target.askIfInReach(it -> it.balance(Hash.ZERO, 0)).isEmpty())) {
      List<String> rows = draws(call, Hash::toString);
      rows.add(row("unchecked", UNCHECKED));
      return rows;
    }
    Session session = target.session();
    List<String> rows = assetRows(call, session);
    for (Import wanted : call.intent().imports()) {
      String label = wanted.name().label();
      TollProbe.published(wanted.name(), session.client())
          .filter(it -> it.deployment().equals(wanted.pin()))
          .ifPresentOrElse(
              it -> rows.addAll(LiveService.upgradeRowsThrough(label, it, session)),
              () ->
                  rows.add(
                      row(
                          "unchecked",
                          Shown.quoted(label) + ": the deployment that it pins does not run now")));
    }
    return rows;
  }

  /** What it draws of each asset, and what the issuer of each that it names can do. */
  static List<String> assetRows(Call call, Session session) {
    List<String> rows = draws(call, id -> AssetNames.shown(id, session));
    for (Hash id : assetsOf(call)) {
      Asset asset = Session.await(session.asset(id));
      String name = AssetNames.shown(asset);
      if (asset.isFreezable()) {
        rows.add(row("freezable", name + ": " + ServiceTerms.FREEZING));
      }
    }
    return rows;
  }

  private static List<String> draws(Call call, Function<Hash, String> nameOf) {
    List<String> rows = new ArrayList<>();
    for (Instance.AssetClaim claim : call.instance().assetDemand()) {
      String purse = TextForm.ADDRESS.format(claim.purse());
      rows.add(
          row(
              "takes",
              "up to %s of asset %s from %s"
                  .formatted(count(claim.amount()), nameOf.apply(claim.asset()), purse)));
    }
    return rows;
  }

  /** Every draw's asset is among its arguments. */
  private static Set<Hash> assetsOf(Call call) {
    Direct direct = call.program().program().direct();
    Set<Hash> assets = new LinkedHashSet<>();
    for (int i = 0; direct != null && i < direct.parameters().size(); i++) {
      if (direct.parameters().get(i).equals(Type.ASSET)) {
        assets.add(Hash.read(((Data.Blob) call.instance().arguments().get(i)).value().array(), 0));
      }
    }
    assets.remove(Movements.TOKEN);
    return assets;
  }
}
