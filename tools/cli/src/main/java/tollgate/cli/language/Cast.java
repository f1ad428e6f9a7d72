package tollgate.cli.language;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tollgate.cli.Failure;
import tollgate.client.Draft;
import tollgate.client.PurseNames;
import tollgate.codec.Hash;
import tollgate.codec.TextForm;
import tollgate.crypto.PublicKey;
import tollgate.crypto.SigningKey;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.protocol.DevelopmentPurses;
import tollgate.protocol.Purse;

/** Who owns the purses of one deployment of {@code run}: development users, who all sign. */
final class Cast {
  private static final Pattern DEVELOPER = Pattern.compile("dev:(\\d{1,5})");

  /** Users for purses that the command line does not assign start here. */
  private static final int FIRST_EXTRA_USER = 10_000;

  private final Map<String, String> assigned;
  private final List<String> extras;
  private final Set<Integer> users = new LinkedHashSet<>();

  /**
   * {@code extras} lists the purse names that have been given a user, here or in an earlier file.
   */
  Cast(Map<String, String> assigned, List<String> extras) {
    this.assigned = assigned;
    this.extras = extras;
  }

  static Hash address(String reference) {
    if (reference.startsWith("dev:")) {
      return Purse.of(DevelopmentPurses.key(user(reference)).publicKey()).address();
    }
    return TextForm.ADDRESS.parseOrHex(reference);
  }

  private static int user(String reference) {
    Matcher matcher = DEVELOPER.matcher(reference);
    if (!matcher.matches()) {
      throw Failure.usage("expected dev:N with N up to 99999, but found \"" + reference + "\"");
    }
    return Integer.parseInt(matcher.group(1));
  }

  Purse purse(String name, VerifiedProgram program) {
    return PurseNames.resolve(name, program, plain -> Purse.of(key(plain)));
  }

  private PublicKey key(String name) {
    int user = 0;
    if (assigned.containsKey(name)) {
      user = user(assigned.get(name));
    } else if (!name.equals(Draft.PAYER)) {
      if (!extras.contains(name)) {
        extras.add(name);
      }
      user = FIRST_EXTRA_USER + extras.indexOf(name);
    }
    users.add(user);
    return DevelopmentPurses.key(user).publicKey();
  }

  List<String> references() {
    return users.stream().map(it -> "dev:" + it).toList();
  }

  /** The payer first. */
  List<SigningKey> signers() {
    return users.stream().map(DevelopmentPurses::key).toList();
  }
}
