package tollgate.prover;

import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import tollgate.kernel.ChannelType;
import tollgate.kernel.Header;
import tollgate.kernel.Position;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.prover.draft.Draft;
import tollgate.prover.draft.Objection;
import tollgate.prover.flow.Handouts;
import tollgate.prover.flow.Strangers;
import tollgate.syntax.service.ServiceParser;

/**
 * One source's imports: their types, and their publishers' programs, from the ledger or from files.
 */
final class Linker implements Strangers.Others {
  /** Publishers whose sources import from further sources. */
  static final int IMPORT_DEPTH_MAX = 8;

  /** What all the sources of one proof share. */
  static final class Library {
    private final Map<String, Attempt> publishers = new LinkedHashMap<>();
    private final List<String> reading = new ArrayList<>();
    private final Map<VerifiedProgram, Handouts> handouts = new HashMap<>();
  }

  final Options options;
  final Map<Integer, ImportSpec> specs = new LinkedHashMap<>();
  final Map<Integer, ChannelType> types = new LinkedHashMap<>();
  private final Library library;

  Linker(Options options, Library library) {
    this.options = options;
    this.library = library;
  }

  void link(Draft draft) {
    for (Draft.Import each : draft.imports()) {
      ImportSpec spec =
          new ImportSpec(
              draft.variables().name(each.variable()),
              each.label().text(),
              each.label().suffixParameter(),
              each.file());
      specs.put(each.variable(), spec);
      types.put(each.variable(), typeOf(spec, draft.variables().at(each.variable())));
    }
  }

  ChannelType typeOf(ImportSpec spec, int at) {
    Optional<ChannelType> found = options.imports().lookup().apply(spec);
    // A service has the plain type.
    if (found.filter(ChannelType.PLAIN::equals).isPresent()
        && options
            .imports()
            .publishers()
            .apply(spec)
            .map(it -> it.program().service())
            .isPresent()) {
      throw noPlainName('"' + spec.label() + '"', at);
    }
    return found.orElseGet(() -> typeInFile(spec, at));
  }

  private static Objection noPlainName(String what, int at) {
    return unknown(
        at,
        what + " is a service, and a plain `import` takes a plain name",
        "To call its methods, write `import service` and an `atomic` block. Plain code can read its views: `service(publisher, \"label\").price()`.");
  }

  @Override
  public Optional<Handouts> publisher(int variable) {
    return publisher(Objects.requireNonNull(specs.get(variable)));
  }

  Optional<Handouts> publisher(ImportSpec spec) {
    return options.imports().publishers().apply(spec).or(() -> inFile(spec)).map(this::handouts);
  }

  /** The ledger may have given the type, and then the file need not be there. */
  private Optional<VerifiedProgram> inFile(ImportSpec spec) {
    try {
      return Optional.ofNullable(spec.file()).map(file -> prove(file, Position.NONE).program());
    } catch (Objection _) {
      return Optional.empty();
    }
  }

  @Override
  public List<Handouts> publishers() {
    Set<Handouts> all = new LinkedHashSet<>();
    specs.keySet().forEach(variable -> publisher(variable).ifPresent(all::add));
    if (all.stream().anyMatch(Handouts::relays)) {
      library.publishers.values().stream()
          .filter(Proof.class::isInstance)
          .forEach(it -> all.add(handouts(it.orThrow().program())));
    }
    return List.copyOf(all);
  }

  @Override
  public Optional<List<Handouts>> all() {
    return options
        .imports()
        .everyProgram()
        .map(programs -> programs.stream().map(this::handouts).toList());
  }

  private Handouts handouts(VerifiedProgram program) {
    return library.handouts.computeIfAbsent(program, Handouts::new);
  }

  private ChannelType typeInFile(ImportSpec spec, int at) {
    String file = spec.file();
    if (file == null) {
      throw unknown(
          at,
          "nothing is known to be published as \"" + spec.label() + "\"",
          "Deploy its publisher first, or name that one's source: `from \"file.rho\"`.");
    }
    VerifiedProgram publisher = prove(file, at).program();

    List<Header.Publication> all = publisher.program().header().publications();
    for (Header.Publication each : all) {
      if (new Draft.Label(each.label(), each.suffixParameter()).names(spec.label())) {
        return each.type();
      }
    }
    throw unknown(
        at,
        file + " does not publish \"" + spec.label() + "\"",
        "It publishes " + all.stream().map(each -> '"' + each.label() + '"').toList() + ".");
  }

  private Proof prove(String file, int at) {
    if (library.reading.contains(file) || library.reading.size() == IMPORT_DEPTH_MAX) {
      throw unknown(at, "the imports go round in a circle, or too deep: " + library.reading, "");
    }
    Attempt attempt = library.publishers.get(file);
    if (attempt == null) {
      String text = read(file, at);
      if (ServiceParser.recognizes(text)) {
        throw noPlainName(file, at);
      }
      library.reading.add(file);
      attempt = Prover.attempt(text, new Linker(options.allowingFaults().withoutSource(), library));
      library.reading.removeLast();
      library.publishers.put(file, attempt);
    }
    return switch (attempt) {
      case Proof proof -> proof;
      case Unproved why -> throw unknown(at, "the publisher has no proof: " + file + ":" + why, "");
    };
  }

  private String read(String file, int at) {
    try {
      return options
          .imports()
          .sources()
          .apply(file)
          .orElseThrow(() -> unknown(at, "there is no source " + file + " here", ""));
    } catch (UncheckedIOException _) {
      throw unknown(at, "cannot read " + file, "Its path starts from the importing file's folder.");
    }
  }

  private static Objection unknown(int at, String message, String advice) {
    return new Objection("unknown-import", at, message, advice);
  }
}
