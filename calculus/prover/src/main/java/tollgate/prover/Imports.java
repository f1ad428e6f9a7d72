package tollgate.prover;

import java.util.Optional;
import java.util.function.Function;
import tollgate.kernel.ChannelType;
import tollgate.kernel.Data;
import tollgate.prover.flow.Sorts;

/**
 * Where the prover learns the types that other deployments have settled.
 *
 * @param sources the text of the file in {@code import x from "file"}. It may throw an {@link
 *     java.io.UncheckedIOException}
 * @param lookup the type of an import. It is asked first, since the ledger is the authority
 * @param openNames the shapes in use on a literal name such as {@code @"x"}. Other arities are free
 * @param registry the type of the name that is registered under a URI
 */
public record Imports(
    Function<String, Optional<String>> sources,
    Function<ImportSpec, Optional<ChannelType>> lookup,
    Function<Data, Optional<ChannelType>> openNames,
    Function<Data.Uri, Optional<ChannelType>> registry)
    implements Sorts.Settled {
  public static final Imports NONE =
      new Imports(
          _ -> Optional.empty(),
          _ -> Optional.empty(),
          _ -> Optional.empty(),
          _ -> Optional.empty());

  public static Imports fromSources(Function<String, String> read) {
    return NONE.withSources(file -> Optional.of(read.apply(file)));
  }

  public Imports withSources(Function<String, Optional<String>> read) {
    return new Imports(read, lookup, openNames, registry);
  }

  public Imports orLookup(Function<ImportSpec, Optional<ChannelType>> inLedger) {
    return new Imports(sources, inLedger, openNames, registry);
  }

  public Imports withOpenNames(Function<Data, Optional<ChannelType>> inLedger) {
    return new Imports(sources, lookup, inLedger, registry);
  }

  public Imports withRegistry(Function<Data.Uri, Optional<ChannelType>> inLedger) {
    return new Imports(sources, lookup, openNames, inLedger);
  }

  @Override
  public Optional<ChannelType> openName(Data name) {
    return openNames.apply(name);
  }

  @Override
  public Optional<ChannelType> registered(Data key) {
    return key instanceof Data.Uri uri ? registry.apply(uri) : Optional.empty();
  }
}
