package tollgate.cli.user;

import static tollgate.cli.ReceiptText.count;
import static tollgate.cli.ReceiptText.row;

import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import tollgate.cli.Failure;
import tollgate.cli.language.Cautions;
import tollgate.cli.language.ServiceTerms;
import tollgate.client.Published;
import tollgate.client.Review;
import tollgate.client.RunningContract;
import tollgate.codec.Hash;
import tollgate.codec.TextForm;
import tollgate.kernel.Data;
import tollgate.kernel.check.Instance;
import tollgate.kernel.service.Direct;
import tollgate.kernel.service.Service;
import tollgate.kernel.service.Type;
import tollgate.protocol.Call;
import tollgate.protocol.Import;
import tollgate.protocol.Movements;
import tollgate.protocol.Name;
import tollgate.schema.Asset;

/**
 * What a signer must know that a deployment's own bytes do not say: whose its assets are, who can
 * freeze them, and who can replace the code of a contract that it reaches.
 */
final class Powers {
  private static final String UNCHECKED =
      "no network has said whether its arguments have the names that their methods give them, its imports are those of its source or can be upgraded, or its assets frozen. To ask: tollgate sign FILE --network NETWORK";

  private Powers() {}

  /** For a file, which is also shown offline. A signer is then told what is not known. */
  static List<String> rows(Call call, Target target, boolean mustAsk) throws IOException {
    if (target.isGiven()
        && !target.network().networkId().equals(call.intent().domain().networkId())) {
      throw Failure.of(
          "wrong-network", "the deployment is not for the network of " + target.file());
    }
    if (call.intent().imports().isEmpty() && assetsOf(call).isEmpty()) {
      return List.of();
    }
    if (!mustAsk && !target.isInReach()) {
      List<String> rows = draws(call, Hash::toString);
      rows.add(row("unchecked", UNCHECKED));
      return rows;
    }
    Session session = target.session();
    List<String> rows = assetRows(call, session);
    for (Import wanted : call.intent().imports()) {
      Optional<Published> found =
          session.ifPublished(wanted.name(), 0).filter(it -> it.deployment().equals(wanted.pin()));
      rows.addAll(
          found
              .map(it -> over(wanted.name().label(), it, session))
              .orElse(List.of(notFound(wanted))));
    }
    return rows;
  }

  /** Who can replace the code behind a name, or any that it reaches, and what each can freeze. */
  static List<String> over(String label, Published called, Session session) {
    List<String> rows = overOne(Shown.quoted(label), called);
    if (called.running().filter(it -> it.program().source().isEmpty()).isPresent()) {
      rows.add(row("warning", Shown.quoted(label) + ": " + Review.NO_SOURCE));
    }
    rows.addAll(overImports(RunningContract.importsBehind(called, session.lookups()), session));
    return rows;
  }

  static List<String> overImports(List<Import> first, Session session) {
    Map<Name, Published> reached =
        LiveService.reachedFrom(first.stream().map(Import::name).toList(), session);
    Set<Import> pinned = new LinkedHashSet<>(first);
    reached
        .values()
        .forEach(it -> pinned.addAll(RunningContract.importsBehind(it, session.lookups())));
    List<String> rows = new ArrayList<>();
    for (Import wanted : pinned) {
      Published found = reached.get(wanted.name());
      if (found != null && found.deployment().equals(wanted.pin())) {
        rows.addAll(overOne(Shown.quoted(wanted.name().label()) + ", which it calls", found));
      } else {
        rows.add(notFound(wanted));
      }
    }
    return rows;
  }

  /** Who can replace a name's code as it stands, and what is posted. */
  static List<String> upgradeRows(String opening, Published found) {
    List<String> rows = new ArrayList<>();
    if (found.type().isUpgradable()) {
      rows.add(row("upgradable", opening + Cautions.REPLACEABLE));
    }
    found
        .upgradable()
        .ifPresent(
            it ->
                rows.add(
                    row(
                        "upgradable",
                        opening
                            + ServiceTerms.upgrading(
                                TextForm.ADDRESS.format(it.admin()), it.noticeMs()))));
    found
        .upgradable()
        .flatMap(Published.Upgradable::posted)
        .ifPresent(
            it ->
                rows.add(
                    row(
                        "posted",
                        "program %s replaces its code at %s"
                            .formatted(it.program(), Instant.ofEpochMilli(it.dueMs())))));
    return rows;
  }

  private static List<String> overOne(String subject, Published found) {
    List<String> rows = upgradeRows(subject + ": ", found);
    found.running().map(it -> it.program().service()).stream()
        .flatMap(it -> it.assets().stream())
        .filter(Service.Asset::isFreezable)
        .map(
            it ->
                "%s issues %s, and %s"
                    .formatted(subject, Shown.name(it.name()), ServiceTerms.FREEZING))
        .forEach(it -> rows.add(row("freezable", it)));
    if (found.intent().isEmpty()
        && found.program().filter(it -> it.program().header().imports().isEmpty()).isEmpty()) {
      rows.add(row("unchecked", subject + ": what it imports is not known"));
    }
    return rows;
  }

  private static String notFound(Import wanted) {
    return row(
        "unchecked",
        Shown.quoted(wanted.name().label())
            + ": the deployment that is pinned was not found running");
  }

  static List<String> inJson(List<String> rows) {
    return rows.stream().map(it -> it.strip().replaceFirst(" +", ": ")).toList();
  }

  /** What it draws of each asset, and what the issuer of each that it names can do. */
  static List<String> assetRows(Call call, Session session) {
    // One that no one has issued is a slip, and is not signed for.
    assetsOf(call).forEach(id -> Session.await(session.asset(id)));
    List<String> rows = draws(call, id -> AssetNames.shown(id, session));
    rows.addAll(freezable(call, session));
    return rows;
  }

  static List<String> freezable(Call call, Session session) {
    List<String> rows = new ArrayList<>();
    for (Hash id : assetsOf(call)) {
      Optional<Asset> asset = session.lookups().ifKept(session.asset(id));
      if (asset.isEmpty()) {
        rows.add(row("unchecked", "no issuer is known of asset " + id));
      } else if (asset.get().isFreezable()) {
        rows.add(row("freezable", AssetNames.shown(asset.get()) + ": " + ServiceTerms.FREEZING));
      }
    }
    return rows;
  }

  static List<String> draws(Call call, Function<Hash, String> nameOf) {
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
      addAssets(call.instance().arguments().get(i), direct.parameters().get(i), assets);
    }
    assets.remove(Movements.TOKEN);
    return assets;
  }

  private static void addAssets(Data value, Type type, Set<Hash> assets) {
    if (type.equals(Type.ASSET)) {
      assets.add(Hash.read(((Data.Blob) value).value().array(), 0));
    }
    List<Data> items = value.children();
    for (int i = 0; i < items.size(); i++) {
      addAssets(
          items.get(i), type.kind() == Type.Kind.LIST ? type.item() : type.parts().get(i), assets);
    }
  }
}
