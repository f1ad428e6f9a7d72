package tollgate.cli.user;

import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import picocli.CommandLine.Option;
import tollgate.cli.Failure;
import tollgate.codec.Hash;
import tollgate.codec.TextForm;
import tollgate.crypto.PublicKey;
import tollgate.protocol.Deployment;
import tollgate.protocol.Purse;
import tollgate.schema.Balances;

/**
 * The addresses that a deployment is given in hexadecimal. That has no checksum, so one is believed
 * only if it already has tokens, which a slip or a public key has not.
 */
final class Recipients {
  private static final Pattern HEX_LITERAL =
      Pattern.compile("\"(\\p{XDigit}{64})\"\\s*\\.\\s*hexToBytes\\s*\\(\\s*\\)");

  private static final Pattern HEX = Pattern.compile("\\b\\p{XDigit}{64}\\b");

  @Option(
      names = {"--accept-hex", "--new-address"},
      description =
          "Accept an address in hexadecimal that has no tokens. If it is wrong, they are lost.")
  boolean acceptsHex;

  private final Set<Hash> unchecked = new LinkedHashSet<>();

  /** Those that may as well be digests, and so count only if the deployment is seen to pay them. */
  private final Set<Hash> doubtful = new LinkedHashSet<>();

  Hash address(String reference) throws IOException {
    if (TextForm.isHex(reference)) {
      unchecked.add(Hash.fromHex(reference));
    }
    return References.address(reference);
  }

  /** Notes whatever could be an address in some Rholang. */
  void findIn(String rholang) {
    HEX_LITERAL
        .matcher(rholang)
        .results()
        .map(literal -> Hash.fromHex(literal.group(1)))
        .filter(value -> !TextForm.isMadeUp(value))
        .forEach(unchecked::add);
  }

  /** Notes hexadecimal in an argument of any sort, such as a String that the program converts. */
  void findInArgument(String text, boolean mayBeConverted) {
    HEX.matcher(text)
        .results()
        .map(digits -> Hash.fromHex(digits.group()))
        .filter(value -> !TextForm.isMadeUp(value))
        .forEach((mayBeConverted ? unchecked : doubtful)::add);
  }

  void check(Deployment deployment, Target target) throws IOException {
    if (!acceptsHex && !unchecked.containsAll(doubtful)) {
      payeesOf(deployment, target).stream().filter(doubtful::contains).forEach(unchecked::add);
    }
    if (acceptsHex || unchecked.isEmpty()) {
      return;
    }
    Optional<Hash> empty;
    try {
      empty = firstEmpty(target.session());
    } catch (Failure failure) {
      throw failure.explained("Addresses in hexadecimal are looked up. Offline, give them as tg1…");
    }
    if (empty.isPresent()) {
      throw refusal(empty.get(), target.session());
    }
  }

  /** Those that its code shows, and if a validator is in reach, those that a dry run pays. */
  private static List<Hash> payeesOf(Deployment deployment, Target target) throws IOException {
    List<Hash> payees =
        new ArrayList<>(DepositQuote.needOf(DeploymentFile.callOf(deployment)).payees());
    target
        .askIfInReach(client -> client.dryRun(deployment))
        .ifPresent(it -> it.movements().credits().forEach(credit -> payees.add(credit.purse())));
    return payees;
  }

  private Optional<Hash> firstEmpty(Session session) {
    List<Hash> all = new ArrayList<>(unchecked);
    for (int from = 0; from < all.size(); from += Balances.PURSES_MAX) {
      List<Hash> some = all.subList(from, Math.min(from + Balances.PURSES_MAX, all.size()));
      Balances balances = session.read(validator -> validator.balances(some, 0));
      for (int i = 0; i < some.size(); i++) {
        if (balances.proofs().get(i).balance() == 0) {
          return Optional.of(some.get(i));
        }
      }
    }
    return Optional.empty();
  }

  private static Failure refusal(Hash hex, Session session) {
    Hash owners = Purse.of(PublicKey.of(hex)).address();
    if (session.read(validator -> validator.balance(owners, 0)).proof().balance() > 0) {
      return Failure.of(
          "bad-address",
          "%s is a public key, not an address. Its owner is paid at %s"
              .formatted(hex, TextForm.ADDRESS.format(owners)));
    }
    return Failure.of(
            "new-address",
            hex + " has no checksum and no tokens, so it may be mistyped, or a public key")
        .with("address", hex)
        .explained(
            "Nothing was sent. Ask its owner for the tg1… that `tollgate key show` prints.\n"
                + "If a program wrote it, or it is not meant as an address, add --accept-hex.");
  }
}
