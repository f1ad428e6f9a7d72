package tollgate.cli.user;

import static tollgate.cli.ReceiptText.count;
import static tollgate.cli.ReceiptText.row;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tollgate.cli.Failure;
import tollgate.client.Published;
import tollgate.codec.Hash;
import tollgate.codec.TextForm;
import tollgate.crypto.PublicKey;
import tollgate.kernel.service.Signature;
import tollgate.protocol.KeyLimits;
import tollgate.protocol.LimitedKey;
import tollgate.protocol.Movements;
import tollgate.protocol.Owners;
import tollgate.schema.CertifiedOwners;

/** Adds, revokes and shows the keys that sign for an account within limits. */
final class LimitedKeys {
  private static final String ANYONE = "any";
  private static final Pattern ALLOWANCE = Pattern.compile("(?:(.+)=)?(\\d{1,18})");

  private LimitedKeys() {}

  @Command(
      name = "allow",
      description =
          "Lets a key sign for an account, within limits. What is not listed is not allowed.")
  static final class Allow extends OwnersChange {
    @Parameters(paramLabel = "KEY", description = "A key file, dev:N or a public key.")
    String key = "";

    @Option(
        names = {"--daily", "--allowance"},
        paramLabel = "[ASSET=]N",
        description =
            "The most that it spends in a period. Repeat it for each asset. That of the token covers fuel and deposits too.")
    List<String> allowances = List.of();

    @Option(
        names = "--period",
        paramLabel = "DURATION",
        description = "How often allowances start again. Default: 1d, at midnight UTC.")
    String period = "1d";

    @Option(
        names = "--payee",
        paramLabel = "ADDRESS",
        description = "Whom it may pay. Repeat it, or say: any.")
    List<String> payees = List.of();

    @Option(
        names = "--method",
        paramLabel = "METHOD",
        description = "What it may call, as PUBLISHER/LABEL/METHOD. Repeat it for each.")
    List<String> methods = List.of();

    @Option(
        names = "--expires-in",
        paramLabel = "DURATION",
        description = "Such as 90m, 12h or 30d. Default: 90d.")
    String lifetime = "90d";

    @Option(
        names = "--save",
        paramLabel = "FILE",
        description = "The account file to write for that key. It must not exist yet.")
    @Nullable Path save;

    @Override
    Owners next(Owners present, Target target) throws IOException {
      PublicKey limited = References.publicKey(key);
      if (payees.isEmpty() && methods.isEmpty()) {
        throw Failure.usage("say what the key may do, with --payee or --method");
      }
      if (present.find(limited).isPresent()) {
        throw Failure.usage(key + " is an owner of that account, so no limit would bind it");
      }
      boolean paysAnyone = payees.equals(List.of(ANYONE));
      List<Hash> addresses = new ArrayList<>();
      for (String payee : paysAnyone ? List.<String>of() : payees) {
        addresses.add(signing.recipients.address(payee));
      }
      long untilMs = System.currentTimeMillis() + Validity.lengthMs("--expires-in", lifetime);
      return present.allowing(
          limited,
          new KeyLimits(
              untilMs,
              Validity.lengthMs("--period", period),
              allowances(target),
              paysAnyone,
              addresses,
              methods(target)));
    }

    private List<KeyLimits.Allowance> allowances(Target target) throws IOException {
      List<KeyLimits.Allowance> all = new ArrayList<>();
      for (String text : allowances) {
        Matcher parts = ALLOWANCE.matcher(text);
        if (!parts.matches()) {
          throw Failure.usage(Shown.quoted(text) + " is no allowance. Expected: N, or ASSET=N");
        }
        Hash asset =
            parts.group(1) == null ? Movements.TOKEN : AssetNames.idOf(parts.group(1), target);
        all.add(new KeyLimits.Allowance(asset, Long.parseLong(parts.group(2))));
      }
      return all;
    }

    private List<KeyLimits.Method> methods(Target target) throws IOException {
      List<KeyLimits.Method> all = new ArrayList<>();
      for (String text : methods) {
        MemberName name = MemberName.parse(text, "method", "PUBLISHER/LABEL/METHOD");
        Published found = name.service(target);
        Signature method =
            LiveService.member(
                "method",
                name.member(),
                LiveService.declaredBy(found).published(),
                Signature::name);
        all.add(new KeyLimits.Method(found.deployment(), method.name()));
      }
      return all;
    }

    @Override
    Optional<AccountFile.Unwritten> fileFor(Owners next) throws IOException {
      return save == null ? Optional.empty() : Optional.of(AccountFile.ofLimited(save, next, key));
    }
  }

  @Command(name = "revoke", description = "Takes a limited key away from an account.")
  static final class Revoke extends OwnersChange {
    @Parameters(paramLabel = "KEY", description = "A key file, dev:N or a public key.")
    String key = "";

    @Override
    Owners next(Owners present, Target target) throws IOException {
      PublicKey limited = References.publicKey(key);
      if (present.findLimited(limited).isEmpty()) {
        throw Failure.usage(key + " is no limited key of that account");
      }
      return present.revoking(limited);
    }
  }

  static List<String> rows(CertifiedOwners found) {
    List<String> rows = new ArrayList<>();
    for (LimitedKey key : found.owners().map(Owners::limited).orElse(List.of())) {
      rows.addAll(
          found.timeMs() > key.limits().untilMs()
              ? List.of(row("expired key", key.holder().key().toText()))
              : rows(key, asset -> ", of which " + count(found.left(key, asset)) + " are left"));
    }
    return rows;
  }

  static List<String> rows(LimitedKey key, Function<Hash, String> left) {
    KeyLimits limits = key.limits();
    String period = Validity.text(limits.periodMs());
    List<String> rows =
        new ArrayList<>(
            List.of(
                row("limited key", Roles.listed(key.holder())),
                row("", "until " + Instant.ofEpochMilli(limits.untilMs()))));
    for (KeyLimits.Allowance it : limits.allowances()) {
      String what = it.asset().equals(Movements.TOKEN) ? "tokens" : "of asset " + it.asset();
      rows.add(
          row(
              "",
              "may spend %s %s in each %s%s"
                  .formatted(count(it.amount()), what, period, left.apply(it.asset()))));
    }
    if (limits.paysAnyone()) {
      rows.add(row("", "may pay anyone"));
    }
    limits.payees().forEach(it -> rows.add(row("", "may pay " + TextForm.ADDRESS.format(it))));
    limits
        .methods()
        .forEach(
            it ->
                rows.add(
                    row("", "may call " + Shown.name(it.name()) + " of service " + it.service())));
    return rows;
  }
}
