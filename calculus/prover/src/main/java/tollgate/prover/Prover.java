package tollgate.prover;

import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tollgate.kernel.Program;
import tollgate.prover.draft.Objection;
import tollgate.prover.draft.Places;
import tollgate.syntax.Parser;
import tollgate.syntax.Source;
import tollgate.syntax.SyntaxException;
import tollgate.syntax.service.ServiceParser;

/** Source text to a checked program, or to the reason why not. */
public final class Prover {
  private Prover() {}

  public static Attempt prove(String source) {
    return prove(source, Options.DEFAULT);
  }

  public static Attempt prove(String source, Options options) {
    return DeepStack.call(
        () -> {
          if (ServiceParser.recognizes(source)) {
            return new ServiceProver(options).prove(source);
          }
          Attempt attempt = attempt(source, new Linker(options, new Linker.Library()));
          return attempt instanceof Proof proof && options.imports().hasLedger()
              ? marked(proof, source, options)
              : attempt;
        });
  }

  /**
   * Proves the code that is to replace a service's. It can be posted, and not deployed.
   *
   * @param earlier the programs that the service is known to have run, the one in force last
   */
  public static Attempt proveUpgrade(String source, Options options, Program... earlier) {
    return DeepStack.call(() -> new ServiceProver(options).proveUpgrade(source, List.of(earlier)));
  }

  /** The names of the parameters of a source that parses, which a look-up of its imports needs. */
  public static List<String> parameterNames(String source) {
    return DeepStack.call(
        () ->
            ServiceParser.recognizes(source)
                ? ServiceParser.parse(source).parameterNames()
                : Parser.parse(source).parameters().stream().map(Source.Parameter::name).toList());
  }

  /** Proves the source again without the ledger's tolls, to see what they have added. */
  private static Attempt marked(Proof linked, String source, Options options) {
    Imports ledger = options.imports();
    Proof own = provedAgainst(ledger.withoutTolls(), source, options);
    // A ledger whose programs are all known is the user's own, in memory.
    boolean meetsStrangers =
        !linked.program().program().header().opens().isEmpty() && ledger.everyProgram().isEmpty();
    Optional<Proof> raised =
        meetsStrangers
            ? linked.raisedByStrangers(
                own, provedAgainst(ledger.withOpenNames(Imports.NONE.openNames()), source, options))
            : Optional.empty();
    Proof proof = raised.orElseGet(() -> linked.markedAgainst(own));
    return proof
        .markup()
        .filter(it -> !options.acceptsTolls() && !it.isModest())
        .<Attempt>map(Markup::refusal)
        .orElse(proof);
  }

  private static @Nullable Proof provedAgainst(Imports imports, String source, Options options) {
    Linker linker = new Linker(options.withImports(imports).allowingFaults(), new Linker.Library());
    return attempt(source, linker) instanceof Proof proof ? proof : null;
  }

  static Attempt attempt(String text, Linker linker) {
    Source source;
    try {
      source = Parser.parse(text);
    } catch (SyntaxException e) {
      String message = String.valueOf(e.getMessage());
      return new Unproved("syntax", message, e.position().line(), e.position().column(), "");
    }
    Places places = new Places(Parser.places(text));
    try {
      return new Search(source, text, places, linker).run();
    } catch (Objection e) {
      return unproved(e, places);
    } catch (ArithmeticException _) {
      return new Unproved("overflow", "the bound does not fit 64 bits", 1, 1, "");
    }
  }

  static Unproved unproved(Objection e, Places places) {
    int line = Math.max(1, places.line(e.at()));
    int column = Math.max(1, places.column(e.at()));
    return new Unproved(e.code(), String.valueOf(e.getMessage()), line, column, e.advice());
  }
}
