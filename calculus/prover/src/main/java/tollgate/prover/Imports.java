package tollgate.prover;

import java.util.Optional;
import java.util.function.Function;
import tollgate.kernel.ChannelType;
import tollgate.kernel.Data;

/**
 * Where the prover learns the types that other deployments have settled.
 *
 * @param sources the text of the file in {@code import x from "file"}. It may throw an {@link
 *     java.io.UncheckedIOException}
 * @param lookup the type of an import. It is asked first, since the ledger is the authority
 * @param openNames the shapes in use on a literal name such as {@code @"x"}. Other arities are free
 */
public record Imports(
    Function<String, Optional<String>> sources,
    Function<ImportSpec, Optional<ChannelType>> lookup,
    Function<Data, Optional<ChannelType>> openNames) {
  public static final Imports NONE =
      new Imports(_ -> Optional.empty(), _ -> Optional.empty(), _ -> Optional.empty());

  public static Imports fromSources(Function<String, String> read) {
    return new Imports(file -> Optional.of(read.apply(file)), NONE.lookup, NONE.openNames);
  }

  public Imports orLookup(Function<ImportSpec, Optional<ChannelType>> inLedger) {
    return new Imports(sources, inLedger, openNames);
  }

  public Imports withOpenNames(Function<Data, Optional<ChannelType>> inLedger) {
    return new Imports(sources, lookup, inLedger);
  }
}
