package tollgate.state;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tollgate.codec.Invariant;
import tollgate.kernel.Tariff;
import tollgate.machine.Budget;
import tollgate.machine.edition.Edition;

/**
 * The rules that a validator can run for one network.
 *
 * @param versions consecutive
 * @param hasGenesis whether they begin with those of the genesis
 */
public record Rulebook(List<Rules> versions, boolean hasGenesis) {
  /** For a network that is founded with this release. */
  public static final Rulebook CURRENT = from(Edition.NEWEST.version(), Tariff.DEVELOPMENT);

  public Rulebook {
    versions = List.copyOf(versions);
    for (int i = 1; i < versions.size(); i++) {
      Invariant.check(
          versions.get(i).version() == versions.get(i - 1).version() + 1, "no rules are skipped");
    }
  }

  public Rulebook(List<Rules> versions) {
    this(versions, true);
  }

  public static Rulebook of(Rules... versions) {
    return new Rulebook(List.of(versions));
  }

  /** Those from a version on, which is 4 or later. Throws if this release has none of them. */
  public static Rulebook from(int version, Tariff tariff) {
    Rulebook all =
        new Rulebook(
            Arrays.stream(Edition.values())
                .<Rules>map(each -> new GatedRules(each, Budget.DEFAULT, tariff))
                .toList());
    return new Rulebook(
        IntStream.rangeClosed(all.get(version).version(), all.newestVersion())
            .mapToObj(all::get)
            .toList());
  }

  /** The book of a network that was founded with the rules before these. */
  public Rulebook after(Rules earlier) {
    return new Rulebook(Stream.concat(Stream.of(earlier), versions.stream()).toList());
  }

  /** The same without the rules before a version. */
  public Rulebook since(int version) {
    List<Rules> kept = versions.stream().filter(it -> it.version() >= version).toList();
    return new Rulebook(kept, hasGenesis && kept.size() == versions.size());
  }

  public boolean hasRetired(int version) {
    return version < first().version();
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
