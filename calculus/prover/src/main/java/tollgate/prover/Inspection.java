package tollgate.prover;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import tollgate.codec.Hash;
import tollgate.compiler.Outline;
import tollgate.compiler.ServiceImport;
import tollgate.compiler.ServiceInterface;
import tollgate.kernel.Data;
import tollgate.kernel.Header;
import tollgate.kernel.Position;
import tollgate.kernel.Program;
import tollgate.kernel.check.Instance;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.kernel.service.Direct;
import tollgate.kernel.service.Service;
import tollgate.kernel.service.Signature;
import tollgate.kernel.service.Type;
import tollgate.prover.check.Checks;
import tollgate.prover.check.ConditionSearch;
import tollgate.prover.check.Conditions;
import tollgate.prover.check.Publishers;
import tollgate.prover.check.Subject;
import tollgate.prover.check.TimeArguments;
import tollgate.prover.draft.Objection;
import tollgate.prover.draft.Places;
import tollgate.prover.flow.Handouts;
import tollgate.prover.flow.Lockups;

/** What a signer should know of a program, read from its bytes and not from its source. */
public final class Inspection {
  private Inspection() {}

  /** Empty unless it is a service. Only the columns' names are from its source. */
  public static Optional<Outline> outline(VerifiedProgram program) {
    return Optional.ofNullable(program.program().service())
        .map(service -> outline(service, program.program().source()));
  }

  /** With the names that a source gives, which may be empty. */
  public static Outline outline(Service service, String source) {
    return DeepStack.call(() -> Outline.of(service, source));
  }

  /** One of the parameters of a service or a block, with the names that its source gives. */
  public static Outline.Named parameter(Program program, int index) {
    String name = program.header().parameters().get(index).name();
    Type type = Objects.requireNonNull(program.direct()).parameters().get(index);
    return DeepStack.call(() -> Outline.parameterOf(name, type, program.source()));
  }

  /** What a program returns, with the names that its source and its imports give to columns. */
  public static Outline.Named result(
      Program program, String source, Function<String, Program> imported) {
    Direct direct = program.direct();
    Type type = direct == null ? Type.UNIT : direct.entry().signature().result();
    if (type.parts().isEmpty() && type.kind() != Type.Kind.TEXT) {
      return Outline.Named.of(type);
    }
    ServiceImport.Resolver resolver =
        wanted -> {
          Program found = imported.apply(wanted.name());
          Service service = found.service();
          if (service == null) {
            throw new ServiceImport.NotFoundException("it is no service", "");
          }
          return ServiceInterface.of(service, found.source());
        };
    return DeepStack.call(() -> Outline.resultOf(type, source, resolver));
  }

  /** The tokens that a deployment can hold with no deadline. */
  public static List<Lockups.Lockup> lockups(Instance deployment) {
    return DeepStack.call(() -> Lockups.of(deployment.program(), deployment));
  }

  /** The same, whatever the arguments. */
  public static List<Lockups.Lockup> lockups(VerifiedProgram program) {
    return DeepStack.call(() -> Lockups.of(program, null));
  }

  /**
   * Why today's checks would refuse a deployment, whichever release built its program.
   *
   * @param imported the programs of those imports that are at hand, by index
   * @param pins the deployments that its imports are pinned to, in order, or none
   */
  public static Optional<Unproved> objection(
      Instance deployment,
      Map<Integer, VerifiedProgram> imported,
      List<Hash> pins,
      LongSupplier supply,
      long nowMs) {
    return objectionToBuilt(deployment.program(), imported)
        .or(() -> objectionToPins(deployment.program(), pins))
        .or(() -> objectionToArguments(deployment, supply, nowMs));
  }

  /**
   * Why the prover would refuse a program that was built elsewhere, or by an earlier release.
   *
   * @param imported the programs of those imports that are at hand, by index
   */
  public static Optional<Unproved> objectionToBuilt(
      VerifiedProgram program, Map<Integer, VerifiedProgram> imported) {
    return objectionToBuilt(program, imported, program.program().source());
  }

  /** The same for one that has just been proved from this text, which it need not carry. */
  public static Optional<Unproved> objectionToBuilt(
      VerifiedProgram program, Map<Integer, VerifiedProgram> imported, String text) {
    return objection(() -> Subject.built(program, imported, Publishers.JUDGED))
        .or(() -> new CarriedSource(program, imported, text).objection());
  }

  /** Why it might, if no one can tell which programs the other imports were pinned to. */
  public static Optional<Unproved> doubtAboutBuilt(
      VerifiedProgram program, Map<Integer, VerifiedProgram> imported, String text) {
    boolean isOpen = imported.size() < program.program().header().imports().size();
    return (isOpen
            ? objection(() -> Subject.built(program, imported, Publishers.ANY))
            : Optional.<Unproved>empty())
        .or(() -> new CarriedSource(program, imported, text).doubt());
  }

  /** Why a program should not be deployed with these arguments, given the tokens and the time. */
  public static Optional<Unproved> objectionToArguments(
      Instance deployment, LongSupplier supply, long nowMs) {
    return objection(() -> Subject.withArguments(deployment, supply, nowMs));
  }

  /** The same for a run in memory, where any time will do. */
  public static Optional<Unproved> objectionToTrial(Instance deployment, long supply, long nowMs) {
    return objection(() -> Subject.inMemory(deployment, supply, nowMs));
  }

  /** Why it should not be deployed with its imports pinned to these deployments, in order. */
  public static Optional<Unproved> objectionToPins(VerifiedProgram program, List<Hash> pins) {
    return Set.copyOf(pins).size() == pins.size()
        ? Optional.empty()
        : objection(() -> Subject.pinned(program, pins));
  }

  private static Optional<Unproved> objection(Supplier<Subject> subject) {
    return DeepStack.call(
        () -> {
          try {
            Checks.apply(subject.get());
            return Optional.empty();
          } catch (Objection e) {
            return Optional.of(Prover.unproved(e, Places.NONE));
          }
        });
  }

  /** The conditions that were found, or why the program fails the checks. */
  public record Clearance(Conditions conditions, Optional<Unproved> objection) {
    public static Clearance refused(Unproved why) {
      return new Clearance(new Conditions(Map.of(), List.of()), Optional.of(why));
    }
  }

  /** Ranges of arguments, around any that are given, with which it passes every check. */
  public static Clearance clearance(
      VerifiedProgram program, Map<String, Data> given, long supply, long nowMs) {
    return DeepStack.call(
        () -> {
          try {
            Checks.apply(Subject.built(program, Map.of(), Publishers.JUDGED));
            return new Clearance(
                ConditionSearch.around(program, given, supply, nowMs), Optional.empty());
          } catch (Objection e) {
            return Clearance.refused(Prover.unproved(e, Places.NONE));
          }
        });
  }

  /** Where it takes its parameters as times. */
  public static List<TimeArguments.Use> times(VerifiedProgram program) {
    return DeepStack.call(() -> TimeArguments.usesIn(program));
  }

  /** The imports whose publishers can replace their code. The merge holds each to this type. */
  public static List<String> upgradableImports(VerifiedProgram program) {
    return program.program().header().imports().stream()
        .filter(it -> it.type().isUpgradable())
        .map(Header.Import::name)
        .toList();
  }

  /** The place of a send that cannot pay for the name which its imports would hand it. */
  public static OptionalInt underpaidSend(VerifiedProgram program, List<VerifiedProgram> imported) {
    return DeepStack.call(
        () -> new Handouts(program).shortOf(imported.stream().map(Handouts::new).toList()));
  }

  /** A dry run fires no timer, and release 0.3.0 built programs that offer nothing there. */
  public static Optional<Unproved> objectionToOffers(
      VerifiedProgram program, Map<Integer, VerifiedProgram> imported) {
    if (!mayBeUnderpaid(program)) {
      return Optional.empty();
    }
    String message = "this send offers less than the toll of the name that it gets";
    String advice =
        "Build the program again from its source, which now prices that name. To send it all the same, add --allow-faults.";
    return underpaidSend(program, List.copyOf(imported.values())).stream()
        .mapToObj(
            at ->
                new Unproved(
                    "toll-unknown", message, Position.line(at), Position.column(at), advice))
        .findFirst();
  }

  /** Whether it trades names or code with other deployments, at prices that no type shows. */
  public static boolean mayBeUnderpaid(VerifiedProgram program) {
    return DeepStack.call(() -> new Handouts(program).mayBeUnderpaid());
  }

  /** How the names of the methods that a program assumes contradict an import's, in words. */
  public static Optional<String> contradiction(List<Signature> assumed, Program imported) {
    return DeepStack.call(() -> ServiceInterface.assumed(assumed).contradiction(imported));
  }
}
