package tollgate.compiler;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tollgate.kernel.ChannelType;
import tollgate.kernel.Header;
import tollgate.kernel.Program;
import tollgate.kernel.check.Checker;
import tollgate.kernel.check.Refusal;
import tollgate.kernel.check.Refused;
import tollgate.kernel.service.Direct;
import tollgate.kernel.service.Field;
import tollgate.kernel.service.Routine;
import tollgate.kernel.service.Service;
import tollgate.kernel.service.Succession;
import tollgate.kernel.service.TimedMethods;
import tollgate.syntax.Position;
import tollgate.syntax.service.Declaration;
import tollgate.syntax.service.Node;
import tollgate.syntax.service.ServiceParser;
import tollgate.syntax.service.ServiceSource;

/** Compiles a file that is one service or one {@code atomic} block. */
public final class ServiceCompiler {
  private final String text;
  private final ServiceSource source;
  private final Diagnostics errors;
  private final Globals globals;
  private final Declarations declarations;
  private final List<Header.Publication> publications = new ArrayList<>();

  private final List<Declaration> all = new ArrayList<>();
  private final Upgradability upgradability;

  /** The program that this one is to replace, if any. */
  private final @Nullable Program last;

  private final List<Program> earlier;

  private ServiceCompiler(String text, ServiceImport.Resolver resolver, List<Program> earlier) {
    this.earlier = earlier;
    this.last = earlier.isEmpty() ? null : earlier.getLast();
    this.text = text;
    this.source = ServiceParser.parse(text);
    this.errors = new Diagnostics(source);
    this.globals = new Globals(errors);
    globals.isUpgrade = last != null;
    this.upgradability = new Upgradability(globals, last == null ? null : last.service());
    this.declarations = new Declarations(globals, resolver, last != null);
  }

  /** It recurses through nesting and calls, so a hostile source needs a deep stack. */
  public static Compilation compile(String text, ServiceImport.Resolver resolver) {
    return compileUpgrade(text, resolver, List.of());
  }

  /**
   * The same for the code that is to replace a service's, which keeps the costs published there.
   *
   * @param earlier the programs that the service is known to have run, the one in force last
   */
  public static Compilation compileUpgrade(
      String text, ServiceImport.Resolver resolver, List<Program> earlier) {
    ServiceImport.Resolver once = new Resolved(resolver);
    return new ServiceCompiler(withCopies(text, once, earlier), once, earlier).compile();
  }

  private static String withCopies(
      String text, ServiceImport.Resolver resolver, List<Program> earlier) {
    ServiceCompiler probe = new ServiceCompiler(text, resolver, earlier);
    probe.errors.passes(probe::declare);
    return SharedNames.copiedTo(text, probe.globals);
  }

  /** The types of a source's methods, without their costs. They do not depend on its imports. */
  static ServiceInterface declaredIn(String text) {
    return withoutImports(text).declared();
  }

  /** The same for its cells and tables. */
  static Globals globalsIn(String text) {
    return withoutImports(text).globals;
  }

  static Globals globalsIn(String text, ServiceImport.Resolver resolver) {
    return typed(withCopies(text, resolver, List.of()), resolver).globals;
  }

  private static ServiceCompiler withoutImports(String text) {
    return typed(text, _ -> new ServiceInterface(List.of()));
  }

  private static ServiceCompiler typed(String text, ServiceImport.Resolver resolver) {
    ServiceCompiler compiler = new ServiceCompiler(text, resolver, List.of());
    compiler.errors.passes(compiler::code);
    return compiler;
  }

  private ServiceInterface declared() {
    return ServiceInterface.declaredIn(globals);
  }

  private Compilation compile() {
    Optional<Direct> code = errors.attempt(this::code);
    if (errors.rejections() > 0) {
      return new Compilation.Failed(errors.inOrder());
    }
    try {
      Program priced =
          Checker.price(new Program(header(), code.orElseThrow(), ""), upgradability::stated);
      String difference = last == null ? null : Succession.difference(last, priced, true);
      if (last != null && difference == null) {
        difference =
            Succession.harm(
                last, earlier.stream().distinct().map(TimedMethods::waiting).toList(), priced);
      }
      if (difference != null) {
        throw Rejected.of(
            "unfit-upgrade",
            Position.START,
            "this cannot replace the service's code: " + difference,
            "");
      }
      Service service = priced.service();
      return new Compilation.Compiled(
          priced,
          globals.imports.values().stream().map(ImportedService::source).toList(),
          service == null ? declared() : ServiceInterface.of(service, declared()),
          text,
          errors.faults());
    } catch (Rejected rejected) {
      errors.report(rejected);
      return new Compilation.Failed(errors.inOrder());
    } catch (Refused refused) {
      return new Compilation.Failed(List.of(explained(refused.refusal())));
    }
  }

  /** The checker's refusal of a compiled program, as an error in its source. */
  public static Diagnostic explained(Refusal refusal) {
    int line = Math.max(1, tollgate.kernel.Position.line(refusal.at()));
    int column = Math.max(1, tollgate.kernel.Position.column(refusal.at()));
    String message = refusal.message();
    return switch (refusal.cause()) {
      case LIMIT, OVERFLOW, MALFORMED ->
          new Diagnostic(
              "too-large",
              message,
              line,
              column,
              "Lower the limits of its lists and `rows(n)`, or split it among several methods, calls or services.");
      default -> new Diagnostic("checker-refused", message, line, column, "");
    };
  }

  /** Enters the declarations, and gives the service or the block. */
  private Declaration declare() {
    Declaration main = main();
    all.addAll(source.declarations());
    if (main instanceof Declaration.Service service) {
      globals.isService = true;
      globals.hasEnd = service.end() != null;
      all.addAll(service.members());
    }
    declarations.enter(all);
    return main;
  }

  private Direct code() {
    Declaration main = declare();
    Lifecycle lifecycle = new Lifecycle(globals);
    if (!(main instanceof Declaration.Service service)) {
      return direct(null, lifecycle.block((Declaration.Atomic) main));
    }
    errors.passes(
        () ->
            publications.add(
                new Header.Publication(
                    service.label().text(),
                    declarations.suffixOf(service.label()),
                    ChannelType.PLAIN)));
    globals.methods.compileAll();
    Service.Ending ending = lifecycle.ending(service).orElse(null);
    Routine birth = lifecycle.start(service);
    Service before = last == null ? null : last.service();
    Routine start = before == null ? birth : lifecycle.upgrade(service, before);
    Declaration.Upgradable upgradable = service.upgradable();
    Service.Upgrading upgrading =
        upgradable == null
            ? null
            : errors.attempt(() -> upgradability.terms(upgradable, lifecycle)).orElse(null);
    Node heir = service.heir();
    errors.passes(
        () ->
            globals.wayOut.provide(
                service.at(),
                heir == null ? null : lifecycle.given(heir, SourceType.ADDRESS),
                birth));
    if (last != null) {
      errors.passes(() -> declarations.keepPins(last, service.at()));
    }
    if (upgrading != null) {
      errors.passes(upgradability::keepNames);
    }
    lifecycle.check(service);
    globals.pools.check(errors);
    earlier.forEach(it -> globals.methods.checkTimersOf(it, globalsIn(it.source()).methods));
    if (last != null) {
      Globals written = globalsIn(last.source());
      upgradability.requireNames(written);
      upgradability.requireStoredRows(written);
      globals.refuseAmbiguousToken();
    }
    globals.methods.checkTimers();
    declarations.reportUnknownImports();
    if (errors.rejections() == 0) {
      declarations.requireSends(all);
    }
    return direct(
        new Service(
            List.copyOf(globals.assets),
            globals.cells.values().stream()
                .map(it -> new Field(it.name(), it.type().erased()))
                .toList(),
            globals.tables.values().stream()
                .map(it -> new Service.Table(it.name(), it.key().erased(), it.row().erased()))
                .toList(),
            globals.methods.compiled.values().stream().map(Methods.Compiled::routine).toList(),
            ending,
            upgrading),
        start);
  }

  private Declaration main() {
    List<Declaration> found = new ArrayList<>();
    for (Declaration each : source.declarations()) {
      Position at =
          each instanceof Declaration.Service it
              ? it.at()
              : each instanceof Declaration.Atomic it ? it.at() : null;
      if (at != null && found.add(each) && found.size() > 1) {
        errors.report(notOne(at));
      }
    }
    if (found.isEmpty()) {
      throw source.errors().isEmpty() ? notOne(Position.START) : Rejected.silently();
    }
    return found.getFirst();
  }

  private static Rejected notOne(Position at) {
    return Rejected.invalid(
        at,
        "a file has one `service` or one `atomic` block",
        "Give each a file of its own. For what a service does when it is deployed, write `on start { ... }`.");
  }

  private Direct direct(@Nullable Service service, Routine entry) {
    return new Direct(
        globals.parameters.values().stream().map(SourceType::erased).toList(),
        List.copyOf(globals.draws.types),
        globals.imports.values().stream().map(it -> List.copyOf(it.assumed())).toList(),
        service,
        entry,
        List.of());
  }

  private Header header() {
    return new Header(
        globals.parameters.entrySet().stream()
            .map(it -> new Header.Parameter(it.getKey(), it.getValue().erased().sort()))
            .toList(),
        List.copyOf(globals.draws.formulas),
        List.copyOf(globals.purses),
        globals.imports.values().stream().map(ImportedService::toHeader).toList(),
        List.copyOf(publications),
        List.of(),
        List.copyOf(globals.draws.all));
  }
}
