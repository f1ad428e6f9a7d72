package tollgate.client;

import java.util.List;
import java.util.function.Function;
import java.util.regex.Pattern;
import tollgate.codec.Hash;
import tollgate.crypto.PublicKey;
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
  public static Purse resolve(String name, Hash program, Function<String, Purse> plain) {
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
}
