package tollgate.prover;

import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tollgate.compiler.Compilation;
import tollgate.compiler.Diagnostic;
import tollgate.compiler.DroppedTimers;
import tollgate.compiler.ServiceCompiler;
import tollgate.compiler.ServiceImport;
import tollgate.compiler.ServiceInterface;
import tollgate.compiler.Shortfalls;
import tollgate.kernel.Program;
import tollgate.kernel.check.Checker;
import tollgate.kernel.check.Refusal;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.kernel.service.AddedImports;
import tollgate.kernel.service.Cost;
import tollgate.kernel.service.Direct;
import tollgate.kernel.service.Routine;
import tollgate.kernel.service.Service;
import tollgate.kernel.service.ServiceLimits;
import tollgate.kernel.service.Signature;
import tollgate.prover.check.Publisher;
import tollgate.prover.draft.Objection;
import tollgate.prover.toll.Explanation;
import tollgate.syntax.service.ServiceParser;

/** Proves a service or an {@code atomic} block: finds its imports, compiles it and checks it. */
final class ServiceProver implements ServiceImport.Resolver {
  /** One file may be reached by many paths. */
  private static final int PATHS_MAX = 256;

  private final Options options;
  private final @Nullable Program built;
  private final boolean assumesPools;
  private final Map<String, Compilation> files = new HashMap<>();
  private final List<String> reading = new ArrayList<>();

  ServiceProver(Options options) {
    this(options, null, false);
  }

  /**
   * For a text that is compiled again.
   *
   * @param built gives the methods of imported services whose programs are not known
   * @param assumesPools whether a plain import whose program is not known is taken to pool
   */
  ServiceProver(Options options, @Nullable Program built, boolean assumesPools) {
    this.built = built;
    this.options = options;
    this.assumesPools = assumesPools;
  }

  Attempt prove(String text) {
    return attempt(ServiceCompiler.compile(text, this), List.of());
  }

  Attempt proveUpgrade(String text, List<Program> earlier) {
    return attempt(ServiceCompiler.compileUpgrade(text, this, earlier), earlier);
  }

  /** An import's timers are not judged here, so that its users can still get their money out. */
  private Attempt attempt(Compilation compilation, List<Program> earlier) {
    return switch (compilation) {
      case Compilation.Failed failed -> unproved(failed.errors());
      case Compilation.Compiled compiled -> {
        List<Diagnostic> dropped = DroppedTimers.in(compiled.program(), earlier);
        yield dropped.isEmpty() ? checked(compiled) : unproved(dropped);
      }
    };
  }

  private Attempt checked(Compilation.Compiled compiled) {
    Direct code = Objects.requireNonNull(compiled.program().direct());
    List<Diagnostic> faults =
        options.allowsFaults()
            ? List.of()
            : Stream.concat(
                    built == null ? compiled.faults().stream() : Stream.empty(),
                    Shortfalls.in(code).stream())
                .toList();
    if (!faults.isEmpty()) {
      return unproved(faults);
    }
    return switch (Checker.check(options.encode(compiled.program(), compiled.source()))) {
      case VerifiedProgram program ->
          new Proof(
              program,
              compiled.imports().stream().map(ServiceProver::spec).toList(),
              () -> explain(code),
              List.of());
      case Refusal refusal -> unproved(List.of(ServiceCompiler.explained(refusal)));
    };
  }

  private static List<Explanation.Entry> explain(Direct code) {
    Service service = code.service();
    List<Explanation.Entry> entries = new ArrayList<>(List.of(entry("deploying it", code.entry())));
    if (service != null) {
      service.methods().forEach(it -> entries.add(entry("a call", it)));
      if (service.ending() != null) {
        entries.add(entry("its end", service.ending().onEnd()));
      }
    }
    entries.sort(Comparator.comparingInt(Explanation.Entry::line));
    return entries;
  }

  private static Explanation.Entry entry(String what, Routine routine) {
    Cost cost = routine.cost();
    return new Explanation.Entry(
        tollgate.kernel.Position.line(routine.at()),
        what + ": room " + cost.room() + ", work " + cost.work() + ", steps",
        String.valueOf(cost.steps()));
  }

  private static ImportSpec spec(ServiceImport it) {
    return new ImportSpec(it.name(), it.label(), it.suffixParameter(), it.file());
  }

  static Unproved unproved(List<Diagnostic> errors) {
    Diagnostic first = errors.getFirst();
    List<Unproved> others = errors.stream().skip(1).map(it -> unproved(List.of(it))).toList();
    return new Unproved(
        first.code(), first.message(), first.line(), first.column(), first.advice(), others);
  }

  /**
   * An author's file may give other costs than the ledger does, so a text that is compiled again
   * gets those that its bytes assume. The merge holds the service that is pinned to them.
   */
  @Override
  public ServiceInterface resolve(ServiceImport wanted) throws ServiceImport.NotFoundException {
    ServiceInterface found = find(wanted);
    return assumed(wanted).map(found::pricedAs).orElse(found);
  }

  /** A file has the columns' names. */
  private ServiceInterface find(ServiceImport wanted) throws ServiceImport.NotFoundException {
    String file = wanted.file() == null ? null : fromFirstFile(wanted.file());
    String text = file == null ? null : read(file);
    if (file == null || text == null) {
      return inLedger(wanted);
    }
    return switch (compile(file, text)) {
      case Compilation.Failed failed ->
          throw new ServiceImport.NotFoundException(
              "the service has an error: " + file + ":" + unproved(failed.errors()), "");
      case Compilation.Compiled it
          when it.program().header().publications().stream().anyMatch(wanted::canMean) ->
          agreeing(wanted, it.offers());
      case Compilation.Compiled it ->
          throw new ServiceImport.NotFoundException(
              file + " has no service \"" + wanted.label() + "\"",
              "It publishes "
                  + it.program().header().publications().stream()
                      .map(each -> '"' + each.label() + '"')
                      .toList()
                  + ".");
    };
  }

  @Override
  public ServiceImport.PlainName plain(ServiceImport wanted)
      throws ServiceImport.NotFoundException {
    String file = wanted.file() == null ? null : fromFirstFile(wanted.file());
    Options known =
        reading.isEmpty()
            ? options
            : options.withImports(Imports.NONE.withSources(options.imports().sources()));
    try {
      Linker linker = new Linker(known, new Linker.Library());
      ImportSpec spec =
          new ImportSpec(wanted.name(), wanted.label(), wanted.suffixParameter(), file);
      return new ServiceImport.PlainName(
          linker.typeOf(spec, tollgate.kernel.Position.NONE),
          linker.publisher(spec).map(Publisher::new).map(Publisher::hasPools).orElse(assumesPools));
    } catch (Objection e) {
      throw new ServiceImport.NotFoundException(String.valueOf(e.getMessage()), e.advice());
    }
  }

  @Override
  public Optional<AddedImports.Pin> pin(ServiceImport wanted) {
    return options.imports().pins().apply(spec(wanted));
  }

  /** A path starts from the folder of the file that has it. */
  private String fromFirstFile(String path) {
    String importer = reading.isEmpty() || path.startsWith("/") ? "" : reading.getLast();
    return importer.substring(0, importer.lastIndexOf('/') + 1) + path;
  }

  private ServiceInterface agreeing(ServiceImport wanted, ServiceInterface written)
      throws ServiceImport.NotFoundException {
    Optional<String> how = running(wanted).flatMap(written::contradiction);
    if (how.isPresent()) {
      throw new ServiceImport.NotFoundException(
          wanted.file() + " is not the source of the service that runs: " + how.get(),
          "Use its true source, or leave out the `from`.");
    }
    return written;
  }

  private Optional<Program> running(ServiceImport wanted) {
    // Another file's import is resolved by that deployment's arguments, which are not at hand.
    Optional<VerifiedProgram> found =
        reading.isEmpty() ? options.imports().publishers().apply(spec(wanted)) : Optional.empty();
    return found.map(VerifiedProgram::program);
  }

  private ServiceInterface inLedger(ServiceImport wanted) throws ServiceImport.NotFoundException {
    return running(wanted)
        .flatMap(
            it ->
                Optional.ofNullable(it.service())
                    .map(service -> ServiceInterface.of(service, it.source())))
        .or(() -> assumed(wanted).map(ServiceInterface::assumed))
        .orElseThrow(
            () ->
                wanted.file() != null
                    ? new ServiceImport.NotFoundException(
                        "cannot read a service in " + wanted.file(),
                        "Its path starts from the importing file's folder.")
                    : new ServiceImport.NotFoundException(
                        "no service is known to be published as \"" + wanted.label() + "\"",
                        "Deploy it first, or name its source: `from \"file.rho\"`."));
  }

  private Optional<List<Signature>> assumed(ServiceImport wanted) {
    if (built == null || !reading.isEmpty()) {
      return Optional.empty();
    }
    int index =
        built.header().imports().stream().map(it -> it.name()).toList().indexOf(wanted.name());
    return Optional.ofNullable(built.direct())
        .filter(_ -> index >= 0)
        .map(code -> code.imports().get(index));
  }

  private Compilation compile(String file, String text) throws ServiceImport.NotFoundException {
    if (reading.contains(file)
        || reading.size() == ServiceLimits.FOOTPRINT_MAX
        || files.size() > PATHS_MAX) {
      throw new ServiceImport.NotFoundException(
          "the imports go round in a circle, or too deep: " + reading,
          "No service can call one that leads back to it.");
    }
    Compilation known = files.get(file);
    if (known == null) {
      reading.add(file);
      known = ServiceCompiler.compile(text, this);
      reading.removeLast();
      files.put(file, known);
    }
    return known;
  }

  private @Nullable String read(String file) {
    try {
      return options.imports().sources().apply(file).filter(ServiceParser::recognizes).orElse(null);
    } catch (UncheckedIOException _) {
      return null;
    }
  }
}
