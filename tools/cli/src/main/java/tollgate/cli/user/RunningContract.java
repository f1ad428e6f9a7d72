package tollgate.cli.user;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.IntStream;
import tollgate.client.ApiException;
import tollgate.client.Published;
import tollgate.codec.Hash;
import tollgate.kernel.Header;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.protocol.Call;
import tollgate.protocol.CertifiedReceipt;
import tollgate.protocol.Import;
import tollgate.protocol.Name;
import tollgate.protocol.Receipt;
import tollgate.schema.ErrorCode;
import tollgate.schema.Problem;
import tollgate.schema.Terms;

/**
 * All that the network can show of a deployment.
 *
 * @param signers their addresses, or none if they are not known
 * @param terms absent if it began before rules 6, or has ended
 * @param replaced for a service's new code, the terms that the service was deployed with
 */
record RunningContract(
    Hash id,
    VerifiedProgram program,
    List<Hash> signers,
    Optional<Terms> terms,
    Optional<Terms> replaced) {
  RunningContract(Terms terms) {
    this(terms.id(), terms.program(), terms.signers(), Optional.of(terms));
  }

  RunningContract(Hash id, VerifiedProgram program, List<Hash> signers, Optional<Terms> terms) {
    this(id, program, signers, terms, Optional.empty());
  }

  /** The terms that give its arguments and its imports. */
  Optional<Terms> bindings() {
    return terms.or(this::replaced);
  }

  /** In the order of its header, or none if its terms are not known. */
  List<Import> imports() {
    return bindings().map(it -> Import.allOf(it.intent(), program.program())).orElse(List.of());
  }

  /** Those of them that came with an upgrade. */
  List<Import> addedImports() {
    int first = bindings().map(it -> it.intent().imports().size()).orElse(0);
    return imports().stream().skip(first).toList();
  }

  /**
   * All the code that can answer a name, each empty if it cannot be had. A service's upgrade
   * replaces its code, where a plain one leaves the first version running.
   */
  static List<Optional<RunningContract>> answering(Published name, Session session) {
    List<Optional<RunningContract>> versions = new ArrayList<>();
    if (name.upgrade().isEmpty() || name.upgradable().isEmpty()) {
      versions.add(behind(name));
    }
    name.upgrade().ifPresent(id -> versions.add(upgradeOf(name, id, session)));
    upgradesBeside(name, session).forEach(id -> versions.add(find(id, 0, session)));
    return versions;
  }

  /** Those of a plain program's other names, which may share its state and its money. */
  private static List<Hash> upgradesBeside(Published name, Session session) {
    Terms terms = name.terms().orElse(null);
    List<Header.Publication> all =
        terms == null ? List.of() : terms.program().program().header().publications();
    if (terms == null || all.size() < 2) {
      return List.of();
    }
    List<Name> names = Call.of(terms.intent(), terms.program()).orThrow().names();
    return IntStream.range(0, all.size())
        .filter(i -> all.get(i).type().isUpgradable())
        .mapToObj(i -> session.ifPublished(names.get(names.size() - all.size() + i), 0))
        .flatMap(Optional::stream)
        .filter(it -> it.deployment().equals(name.deployment()))
        .flatMap(it -> it.upgrade().stream())
        .filter(id -> !name.upgrade().equals(Optional.of(id)))
        .distinct()
        .toList();
  }

  /** What a call to a name can reach next, by any of that code. */
  static List<Import> importsBehind(Published name, Session session) {
    return answering(name, session).stream()
        .flatMap(Optional::stream)
        .flatMap(it -> it.imports().stream())
        .distinct()
        .toList();
  }

  /** The code that now answers a name, which that deployment brought. */
  static Optional<RunningContract> upgradeOf(Published name, Hash id, Session session) {
    return name.upgradable().isEmpty()
        ? find(id, 0, session)
        : name.running()
            .map(it -> new RunningContract(id, it, List.of(), Optional.empty(), name.terms()));
  }

  /** The code whose notice is running, unless that has just been withdrawn. */
  static Optional<RunningContract> postedFor(Published name, Session session) {
    return name.upgradable()
        .flatMap(Published.Upgradable::posted)
        .flatMap(
            posted ->
                ifKept(session.client().program(posted.program()))
                    .map(
                        it ->
                            new RunningContract(
                                posted.deployment(),
                                it,
                                List.of(),
                                Optional.empty(),
                                name.terms())));
  }

  static Optional<RunningContract> behind(Published name) {
    return name.program()
        .map(
            program ->
                new RunningContract(name.deployment(), program, name.signers(), name.terms()));
  }

  /** With no terms, its receipt tells its program. */
  static Optional<RunningContract> find(Hash id, long minHeight, Session session) {
    return ifKept(session.client().terms(id, minHeight))
        .map(RunningContract::new)
        .or(
            () ->
                ifKept(session.client().receipt(id, 0))
                    .map(CertifiedReceipt::receipt)
                    .filter(it -> it.refusal() == null && it.status() != Receipt.Status.FOLLOW_UP)
                    .flatMap(it -> ifKept(session.client().program(it.program())))
                    .map(program -> new RunningContract(id, program, List.of(), Optional.empty())));
  }

  static <T> Optional<T> ifKept(CompletableFuture<T> answer) {
    try {
      return Optional.of(answer.join());
    } catch (CompletionException e) {
      Problem problem = ApiException.problemOf(e);
      if (List.of(ErrorCode.UNKNOWN, ErrorCode.PRUNED, ErrorCode.NO_SUCH_PATH)
          .contains(problem.code())) {
        return Optional.empty();
      }
      throw Session.failureOf(problem);
    }
  }
}
