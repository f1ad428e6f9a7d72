package tollgate.state;

import java.util.List;
import tollgate.codec.Invariant;

/**
 * The rules that a validator can run for one network.
 *
 * @param versions consecutive, beginning with those of the genesis
 */
public record Rulebook(List<Rules> versions) {
  /** For a network that is founded with this release. */
  public static final Rulebook CURRENT = of(Rules4.STANDARD);

  public Rulebook {
    versions = List.copyOf(versions);
    for (int i = 1; i < versions.size(); i++) {
      Invariant.check(
          versions.get(i).version() == versions.get(i - 1).version() + 1, "no rules are skipped");
    }
  }

  public static Rulebook of(Rules... versions) {
    return new Rulebook(List.of(versions));
  }

  public Rules first() {
    return versions.getFirst();
  }

  public int newestVersion() {
    return versions.getLast().version();
  }

  /** Throws {@link UnsupportedRulesException} if they are not in the book. */
  public Rules get(int version) {
    if (version > newestVersion()) {
      throw new UnsupportedRulesException(
          ("the network has switched to rules %d, and this release runs none after rules %d. Start "
                  + "a newer release on the same files, and it will catch up.")
              .formatted(version, newestVersion()));
    }
    return versions.get(version - first().version());
  }
}
