package tollgate.client;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Pattern;
import tollgate.codec.MalformedException;
import tollgate.crypto.PublicKey;
import tollgate.kernel.Program;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.protocol.Intent;
import tollgate.protocol.Policy;
import tollgate.protocol.Purse;

/** Which purse a name in a program's header stands for. */
public final class PurseNames {
  private static final Pattern JOINT = Pattern.compile(" (*) ", Pattern.LITERAL);
  private static final String THIS_PROGRAM = "#";

  private PurseNames() {}

  /**
   * {@code a (*) b} needs the keys of both, {@code a (*) #P} is for this program alone, and {@code
   * #P} is short for {@code payer (*) #P}.
   *
   * @param plain gives the purse of a name with no such parts
   */
  public static Purse resolve(String name, VerifiedProgram program, Function<String, Purse> plain) {
    List<String> parts = JOINT.splitAsStream(name).toList();
    List<String> owners = parts.stream().filter(part -> !part.startsWith(THIS_PROGRAM)).toList();
    if (owners.equals(List.of(name))) {
      return plain.apply(name);
    }
    List<PublicKey> keys =
        (owners.isEmpty() ? List.of(Draft.PAYER) : owners)
            .stream()
                .flatMap(owner -> plain.apply(owner).policy().keys().stream())
                .distinct()
                .toList();
    Policy policy = Policy.of(keys.size(), keys);
    return new Purse(owners.size() < parts.size() ? policy.onlyFor(program) : policy, "");
  }

  /**
   * A program's purses are its parties, and one that is left out is the caller's. So a party that
   * was forgotten would make the caller pay, or be paid, in its place.
   */
  public static void requireMeant(Program program, Intent intent, Set<String> given) {
    List<Purse> purses = intent.purses();
    PublicKey first = intent.signers().getFirst();
    List<PublicKey> owners =
        purses.stream()
            .map(it -> it.policy().keys())
            .filter(it -> !it.contains(first))
            .flatMap(List::stream)
            .toList();
    boolean hasIdleSigner = !intent.signers().stream().skip(1).allMatch(owners::contains);
    Map<Purse, String> parties = new HashMap<>();
    for (int i = 0; i < purses.size(); i++) {
      String name = program.header().purses().get(i);
      if (name.equals(Draft.PAYER) || name.startsWith(THIS_PROGRAM) || JOINT.matcher(name).find()) {
        continue;
      }
      String other = parties.put(purses.get(i), name);
      if (other != null && !given.containsAll(List.of(other, name))) {
        throw new MalformedException(
            "%s and %s would be one purse, since one that is left out is the caller's. Say whose each is, as with --purse NAME=PURSE"
                .formatted(other, name));
      }
      if (hasIdleSigner && !given.contains(name)) {
        throw new MalformedException(
            "%s is left out, and so is the first signer's, while another has no purse of their own. Say whose it is, as with --purse %s=PURSE, or with --from"
                .formatted(name, name));
      }
    }
  }
}
