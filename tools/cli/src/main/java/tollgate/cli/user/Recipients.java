package tollgate.cli.user;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import picocli.CommandLine.Option;
import tollgate.cli.Failure;
import tollgate.codec.Hash;
import tollgate.codec.TextForm;
import tollgate.crypto.PublicKey;
import tollgate.protocol.Call;
import tollgate.protocol.Purse;
import tollgate.schema.Balances;

/**
 * The addresses that a deployment is given in hexadecimal. That has no checksum, so one is believed
 * only if it already has tokens, which a slip or a public key has not.
 */
final class Recipients {
  @Option(
      names = {"--accept-hex", "--new-address"},
      description =
          "Accept an address in hexadecimal that has no tokens. If it is wrong, they are lost.")
  boolean acceptsHex;

  private final Set<Hash> unchecked = new LinkedHashSet<>();

  /** By the purse file that names each. */
  private final Map<String, Hash> soleSpenders = new LinkedHashMap<>();

  Hash address(String reference) throws IOException {
    if (TextForm.isHex(reference)) {
      unchecked.add(Hash.fromHex(reference));
    }
    References.soleSpenderOf(reference).ifPresent(it -> soleSpenders.put(reference, it));
    return References.address(reference);
  }

  /** A value that is said to be a digest is let through, unless the code plainly pays it. */
  void add(Set<Hash> payable, List<String> digests, Call call) {
    Set<Hash> harmless = new HashSet<>();
    for (String digest : digests) {
      if (!TextForm.isHex(digest)) {
        throw Failure.usage("--digest takes 64 hexadecimal digits, not " + digest);
      }
      harmless.add(Hash.fromHex(digest));
    }
    if (!harmless.isEmpty()) {
      DepositQuote.needOf(call).payees().forEach(harmless::remove);
    }
    payable.stream().filter(value -> !harmless.contains(value)).forEach(unchecked::add);
  }

  void check(Target target) throws IOException {
    for (var purse : soleSpenders.entrySet()) {
      if (target
          .askIfInReach(client -> client.program(purse.getValue()))
          .filter(it -> !it.program().header().imports().isEmpty())
          .isPresent()) {
        throw Failure.of(
                "unbound-import",
                purse.getKey()
                    + " is bound to a program with an import, so its key alone can take all that it holds")
            .explained(
                "Nothing was sent. Empty that purse, and use another. To pay it all the same, give its tg1….");
      }
    }
    if (acceptsHex || unchecked.isEmpty()) {
      return;
    }
    Optional<Hash> empty;
    try {
      empty = firstEmpty(target.session());
    } catch (Failure failure) {
      throw failure.explained(
          "Addresses in hexadecimal are looked up. Offline, give them as tg1…, and name digests with --digest");
    }
    if (empty.isPresent()) {
      throw refusal(empty.get(), target.session());
    }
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
                + "If it is a digest in a deployment, add --digest "
                + hex
                + "\nTo pay it all the same, because a program wrote it, add --accept-hex.");
  }
}
