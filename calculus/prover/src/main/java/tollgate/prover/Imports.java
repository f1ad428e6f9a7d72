package tollgate.prover;

import java.io.UncheckedIOException;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import tollgate.kernel.ChannelType;
import tollgate.kernel.Data;
import tollgate.kernel.Shape;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.kernel.service.AddedImports;
import tollgate.prover.flow.Sorts;

/**
 * Where the prover learns what other deployments have settled.
 *
 * @param sources the text of the file in {@code import x from "file"}. It may throw an {@link
 *     java.io.UncheckedIOException}
 * @param lookup the type of an import. It is asked first, since the ledger is the authority
 * @param publishers the program behind an import whose type was looked up
 * @param openNames the shapes in use on a literal name such as {@code @"x"}. Other arities are free
 * @param registry the type of the name that is registered under a URI
 * @param everyProgram all that have run, on a ledger that is small enough to tell
 * @param pins the service that an import means, if an upgrade adds it
 */
public record Imports(
    Function<String, Optional<String>> sources,
    Function<ImportSpec, Optional<ChannelType>> lookup,
    Function<ImportSpec, Optional<VerifiedProgram>> publishers,
    Function<Data, Optional<ChannelType>> openNames,
    Function<Data.Uri, Optional<ChannelType>> registry,
    Optional<List<VerifiedProgram>> everyProgram,
    Function<ImportSpec, Optional<AddedImports.Pin>> pins)
    implements Sorts.Settled {
  public static final Imports NONE =
      new Imports(
          _ -> Optional.empty(),
          _ -> Optional.empty(),
          _ -> Optional.empty(),
          _ -> Optional.empty(),
          _ -> Optional.empty(),
          Optional.empty(),
          _ -> Optional.empty());

  public static Imports fromSources(Function<String, String> read) {
    return NONE.withSources(file -> Optional.of(read.apply(file)));
  }

  public Imports withSources(Function<String, Optional<String>> read) {
    return new Imports(read, lookup, publishers, openNames, registry, everyProgram, pins);
  }

  public Imports orLookup(Function<ImportSpec, Optional<ChannelType>> inLedger) {
    return new Imports(sources, inLedger, publishers, openNames, registry, everyProgram, pins);
  }

  public Imports withPublishers(Function<ImportSpec, Optional<VerifiedProgram>> inLedger) {
    return new Imports(sources, lookup, inLedger, openNames, registry, everyProgram, pins);
  }

  public Imports withOpenNames(Function<Data, Optional<ChannelType>> inLedger) {
    return new Imports(sources, lookup, publishers, inLedger, registry, everyProgram, pins);
  }

  public Imports withRegistry(Function<Data.Uri, Optional<ChannelType>> inLedger) {
    return new Imports(sources, lookup, publishers, openNames, inLedger, everyProgram, pins);
  }

  public Imports withEveryProgram(List<VerifiedProgram> inLedger) {
    return new Imports(
        sources, lookup, publishers, openNames, registry, Optional.of(inLedger), pins);
  }

  public Imports withPins(Function<ImportSpec, Optional<AddedImports.Pin>> inLedger) {
    return new Imports(sources, lookup, publishers, openNames, registry, everyProgram, inLedger);
  }

  @Override
  public Optional<ChannelType> openName(Data name) {
    return openNames.apply(name);
  }

  @Override
  public Optional<ChannelType> registered(Data key) {
    return key instanceof Data.Uri uri ? registry.apply(uri) : Optional.empty();
  }

  boolean hasLedger() {
    return !withSources(NONE.sources).equals(NONE);
  }

  /**
   * The sources alone. An import that has none keeps its sorts, and the ordinary part of its tolls.
   */
  Imports withoutTolls() {
    return NONE.withSources(sources)
        .orLookup(
            spec ->
                hasSource(spec) ? Optional.empty() : lookup.apply(spec).map(Imports::withoutTolls));
  }

  private boolean hasSource(ImportSpec spec) {
    try {
      return Optional.ofNullable(spec.file()).flatMap(sources).isPresent();
    } catch (UncheckedIOException _) {
      return false;
    }
  }

  private static ChannelType withoutTolls(ChannelType type) {
    return new ChannelType(
        type.shapes().stream().map(it -> new Shape(it.fields(), Markup.ordinaryPart(it))).toList());
  }
}
