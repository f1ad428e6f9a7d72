package tollgate.cli.user;

import java.io.IOException;
import java.util.List;
import tollgate.cli.language.Arguments;
import tollgate.client.Published;
import tollgate.codec.Hash;
import tollgate.codec.TextForm;
import tollgate.kernel.service.Service;
import tollgate.protocol.Movements;
import tollgate.schema.Asset;

/** The ways to name an asset on the command line, beside those to name an address. */
record AssetNames(Target target, Arguments.Addresses addresses) implements Arguments.Addresses {
  static final String HELP = "PUBLISHER/LABEL/NAME, such as dev:0/bank/dollar, or its id.";

  @Override
  public Hash of(String reference) throws IOException {
    return addresses.of(reference);
  }

  @Override
  public Hash asset(String reference) throws IOException {
    return idOf(reference, target);
  }

  /** Only a full name takes a look-up. */
  static Hash idOf(String reference, Target target) throws IOException {
    if (reference.equals("token")) {
      return Movements.TOKEN;
    }
    if (TextForm.isHex(reference)) {
      return Hash.fromHex(reference);
    }
    MemberName name = MemberName.parse(reference, "asset", HELP);
    Published found = name.service(target);
    List<Service.Asset> issued = LiveService.declaredBy(found).assets();
    return LiveService.member("asset", name.member(), issued, Service.Asset::name)
        .idIn(found.deployment());
  }

  /** Its full name, or its id if the validators do not give one. */
  static String shown(Hash id, Session session) {
    return session.asset(id).thenApply(AssetNames::shown).exceptionally(_ -> id.toString()).join();
  }

  static String shown(Asset asset) {
    return Shown.escaped(asset.fullName());
  }
}
