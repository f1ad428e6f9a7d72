package tollgate.cli.user;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.bouncycastle.math.ec.rfc8032.Ed25519;
import tollgate.cli.Failure;
import tollgate.client.Signatory;
import tollgate.codec.Hash;
import tollgate.codec.MalformedException;
import tollgate.codec.TextForm;
import tollgate.crypto.PublicKey;
import tollgate.crypto.UserKey;
import tollgate.protocol.DevelopmentPurses;
import tollgate.protocol.Purse;
import tollgate.schema.JsonValue;

/**
 * The ways to name a key or a purse on the command line: a file, a {@link TextForm}, hexadecimal,
 * or {@code dev:N} for a development user. Wherever a purse is wanted, a key stands for its main
 * purse.
 */
final class References {
  static final String KEY_HELP = "A key file, or dev:N.";
  static final String PURSE_HELP = "A purse file, a key file, or dev:N.";
  static final String ADDRESS_HELP = "An address (tg1…), a purse file, a key file, or dev:N.";

  /** No one gives a file such a name, so a badly mistyped address is not looked for as one. */
  private static final Pattern PASTED = Pattern.compile("(?i)tg(pub)?1[^./]{20,}|[^./]{56,}");

  private static final Pattern DEVELOPER = Pattern.compile("dev:(\\d{1,5})");

  private static final String BEFORE_PIN = "@(?=\\p{XDigit}{64}$)";

  private References() {}

  /** The address in PUBLISHER[@ID]. */
  static Hash publisher(String text) throws IOException {
    return address(text.split(BEFORE_PIN, 2)[0]);
  }

  /** The id in PUBLISHER[@ID]. */
  static Optional<Hash> pin(String text) {
    String[] parts = text.split(BEFORE_PIN, 2);
    return parts.length == 2 ? Optional.of(id(parts[1])) : Optional.empty();
  }

  /** Refuses another deployment than the one that PUBLISHER@ID pins. */
  static void requirePin(String publisher, Hash found) {
    if (!pin(publisher).orElse(found).equals(found)) {
      throw Failure.of("replaced", "that name now belongs to another deployment, " + found);
    }
  }

  static boolean isPasted(String reference) {
    // A file that is named like an address must not take its place.
    return TextForm.isHex(reference)
        || TextForm.resembles(reference)
        || (PASTED.matcher(reference).matches() && !Files.exists(Path.of(reference)));
  }

  static UserKey key(String reference) throws IOException {
    Optional<UserKey> development = developmentKey(reference);
    return development.isPresent() ? development.get() : KeyFile.read(file(reference, KEY_HELP));
  }

  /** A key that signs for itself, or an account with its keys at hand. */
  static Signatory signatory(String reference) throws IOException {
    return isAccount(reference)
        ? AccountFile.read(Path.of(reference))
        : Signatory.of(key(reference));
  }

  static List<PublicKey> publicKeys(List<String> references) throws IOException {
    List<PublicKey> all = new ArrayList<>();
    for (String reference : references) {
      all.add(publicKey(reference));
    }
    return all;
  }

  static List<Signatory> signatories(List<String> references) throws IOException {
    List<Signatory> all = new ArrayList<>();
    for (String reference : references) {
      all.add(signatory(reference));
    }
    return all;
  }

  static boolean isDeveloper(String reference) {
    return DEVELOPER.matcher(reference).matches();
  }

  static boolean isAccount(String reference) throws IOException {
    return !isDeveloper(reference)
        && JsonValue.read(file(reference, KEY_HELP), json -> json.get("format").text())
            .equals(AccountFile.FORMAT);
  }

  /** An account's is its name. */
  static PublicKey publicKey(String reference) throws IOException {
    if (!isPasted(reference)) {
      return isAccount(reference)
          ? AccountFile.ownersIn(Path.of(reference)).name()
          : key(reference).publicKey();
    }
    PublicKey key = PublicKey.of(pasted(TextForm.PUBLIC_KEY, reference));
    // In hexadecimal an address looks the same, and no one could sign for it. This tells apart 15
    // in 16. Any 32 bytes may name a key of another kind, so that needs the text form.
    if (TextForm.isHex(reference) && !Ed25519.validatePublicKeyFull(key.bytes().array(), 0)) {
      throw Failure.usage(reference + " is not a public key. Is it an address?")
          .explained(
              "Its owner can print both with: tollgate key show. Give a P-256 key or a passkey as tgpub1…");
    }
    return key;
  }

  static Purse purse(String reference) throws IOException {
    if (isPasted(reference)) {
      throw Failure.usage("an address or a public key alone cannot spend. Expected: " + PURSE_HELP);
    }
    return isMainPurse(reference)
        ? Purse.of(publicKey(reference))
        : JsonValue.read(Path.of(reference), PurseFile::fromJson);
  }

  /** Whether a purse is named by its key or its account, and not by a purse file. */
  static boolean isMainPurse(String reference) throws IOException {
    return developmentKey(reference).isPresent()
        || List.of(KeyFile.FORMAT, AccountFile.FORMAT)
            .contains(
                JsonValue.read(file(reference, ADDRESS_HELP), json -> json.get("format").text()));
  }

  static Hash address(String reference) throws IOException {
    return isPasted(reference) ? pasted(TextForm.ADDRESS, reference) : purse(reference).address();
  }

  /** The only program that may spend a purse, if its file is named and says so. */
  static Optional<Hash> soleSpenderOf(String reference) throws IOException {
    return isPasted(reference)
        ? Optional.empty()
        : Optional.ofNullable(purse(reference).policy().program());
  }

  private static Hash pasted(TextForm form, String text) {
    try {
      return form.parseOrHex(text);
    } catch (MalformedException e) {
      throw Failure.of("bad-address", String.valueOf(e.getMessage()));
    }
  }

  static Hash id(String text) {
    try {
      return Hash.fromHex(text);
    } catch (MalformedException e) {
      throw Failure.usage("\"" + text + "\" is not an id, which has 64 hexadecimal digits");
    }
  }

  private static Optional<UserKey> developmentKey(String reference) {
    Matcher matcher = DEVELOPER.matcher(reference);
    if (!matcher.matches()) {
      return Optional.empty();
    }
    int user = Integer.parseInt(matcher.group(1));
    if (user >= DevelopmentPurses.USERS_MAX) {
      throw Failure.usage("development users go up to dev:" + (DevelopmentPurses.USERS_MAX - 1));
    }
    return Optional.of(DevelopmentPurses.key(user));
  }

  private static Path file(String reference, String help) {
    Path file = Path.of(reference);
    if (!Files.exists(file)) {
      throw Failure.of("no-such-file", reference + " does not exist. Expected: " + help);
    }
    return file;
  }
}
