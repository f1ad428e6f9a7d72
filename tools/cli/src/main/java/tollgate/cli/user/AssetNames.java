package tollgate.cli.user;

import java.io.IOException;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tollgate.cli.Failure;
import tollgate.cli.language.Arguments;
import tollgate.client.Published;
import tollgate.codec.Hash;
import tollgate.codec.TextForm;
import tollgate.kernel.service.Service;
import tollgate.protocol.Movements;
import tollgate.protocol.Name;
import tollgate.schema.Asset;

/** The ways to name an asset on the command line, beside those to name an address. */
record AssetNames(Target target, Arguments.Addresses addresses) implements Arguments.Addresses {
  static final String HELP = "PUBLISHER/LABEL/NAME, such as dev:0/bank/dollar, or its id.";

  /** Only the label may have slashes of its own. */
  private static final Pattern FULL_NAME = Pattern.compile("(?s)([^/]+)/(.*)/([^/]+)");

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
    Matcher parts = FULL_NAME.matcher(reference);
    if (!parts.matches()) {
      throw Failure.usage(Shown.quoted(reference) + " is no asset. Expected: " + HELP);
    }
    Published found =
        target.session().published(new Name(References.address(parts.group(1)), parts.group(2)));
    List<Service.Asset> issued = LiveService.declaredBy(found).assets();
    return LiveService.member("asset", parts.group(3), issued, Service.Asset::name)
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
