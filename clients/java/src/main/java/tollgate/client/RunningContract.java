package tollgate.client;

import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import tollgate.codec.Hash;
import tollgate.kernel.Header;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.protocol.Call;
import tollgate.protocol.CertifiedReceipt;
import tollgate.protocol.Import;
import tollgate.protocol.Name;
import tollgate.protocol.Receipt;
import tollgate.schema.Terms;

/**
 * All that the network can show of a deployment.
 *
 * @param signers their addresses, or none if they are not known
 * @param terms absent if it began before rules 6, or has ended
 * @param replaced for a service's new code, the terms that the service was deployed with
 */
public record RunningContract(
    Hash id,
    VerifiedProgram program,
    List<Hash> signers,
    Optional<Terms> terms,
    Optional<Terms> replaced) {
  public RunningContract(Terms terms) {
    this(terms.id(), terms.program(), terms.signers(), Optional.of(terms));
  }

  public RunningContract(
      Hash id, VerifiedProgram program, List<Hash> signers, Optional<Terms> terms) {
    this(id, program, signers, terms, Optional.empty());
  }

  /** The terms that give its arguments and its imports. */
  public Optional<Terms> bindings() {
    return terms.or(this::replaced);
  }

  /** In the order of its header, or none if its terms are not known. */
  public List<Import> imports() {
    return bindings().map(it -> Import.allOf(it.intent(), program.program())).orElse(List.of());
  }

  /** Those of them that came with an upgrade. */
  public List<Import> addedImports() {
    int first = bindings().map(it -> it.intent().imports().size()).orElse(0);
    return imports().stream().skip(first).toList();
  }

  /**
   * All the code that can answer a name, each empty if it cannot be had. A service's upgrade
   * replaces its code, where a plain one leaves the first version running, and whatever the others
   * have left waiting.
   */
  static List<Optional<RunningContract>> answering(
      Published name, Collection<Published> beside, Lookups network) {
    List<Optional<RunningContract>> versions = new ArrayList<>();
    if (name.upgrade().isEmpty() || name.upgradable().isEmpty()) {
      versions.add(behind(name));
    }
    name.upgrade().ifPresent(id -> versions.add(upgradeOf(name, id, network)));
    Stream.concat(
            beside.stream().flatMap(it -> it.upgrade().stream()), name.otherUpgrades().stream())
        .filter(id -> !name.upgrade().equals(Optional.of(id)))
        .distinct()
        .forEach(id -> versions.add(find(id, 0, network)));
    return versions;
  }

  /**
   * A plain program's upgradable names, if it has several. They may share its state and its money.
   */
  static Map<Name, Published> upgradableBeside(Published name, Lookups network) {
    Terms terms = name.terms().orElse(null);
    List<Header.Publication> all =
        terms == null ? List.of() : terms.program().program().header().publications();
    if (terms == null || all.size() < 2) {
      return Map.of();
    }
    List<Name> names = Call.of(terms.intent(), terms.program()).orThrow().names();
    Map<Name, Published> found = new LinkedHashMap<>();
    for (int i = 0; i < all.size(); i++) {
      Name other = names.get(names.size() - all.size() + i);
      if (all.get(i).type().isUpgradable()) {
        network
            .ifPublished(other)
            .filter(it -> it.deployment().equals(name.deployment()))
            .ifPresent(it -> found.put(other, it));
      }
    }
    return found;
  }

  /** What a call to a name can reach next, by any of that code. */
  public static List<Import> importsBehind(Published name, Lookups network) {
    return answering(name, upgradableBeside(name, network).values(), network).stream()
        .flatMap(Optional::stream)
        .flatMap(it -> it.imports().stream())
        .distinct()
        .toList();
  }

  /** The code that now answers a name, which that deployment brought. */
  public static Optional<RunningContract> upgradeOf(Published name, Hash id, Lookups network) {
    return name.upgradable().isEmpty()
        ? find(id, 0, network)
        : name.running()
            .map(it -> new RunningContract(id, it, List.of(), Optional.empty(), name.terms()));
  }

  /** The code whose notice is running, unless that has just been withdrawn. */
  public static Optional<RunningContract> postedFor(Published name, Lookups network) {
    return name.upgradable()
        .flatMap(Published.Upgradable::posted)
        .flatMap(
            posted ->
                network
                    .ifKept(network.client().program(posted.program()))
                    .map(
                        it ->
                            new RunningContract(
                                posted.deployment(),
                                it,
                                List.of(),
                                Optional.empty(),
                                name.terms())));
  }

  public static Optional<RunningContract> behind(Published name) {
    return name.program()
        .map(
            program ->
                new RunningContract(name.deployment(), program, name.signers(), name.terms()));
  }

  /** With no terms, its receipt tells its program. */
  public static Optional<RunningContract> find(Hash id, long minHeight, Lookups network) {
    return network
        .ifKept(network.client().terms(id, minHeight))
        .map(RunningContract::new)
        .or(
            () ->
                network
                    .ifKept(network.client().receipt(id, 0))
                    .map(CertifiedReceipt::receipt)
                    .filter(it -> it.refusal() == null && it.status() != Receipt.Status.FOLLOW_UP)
                    .flatMap(it -> network.ifKept(network.client().program(it.program())))
                    .map(program -> new RunningContract(id, program, List.of(), Optional.empty())));
  }
}
