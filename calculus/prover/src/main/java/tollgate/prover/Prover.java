package tollgate.prover;

import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import tollgate.kernel.ChannelType;
import tollgate.kernel.Header;
import tollgate.kernel.Position;
import tollgate.prover.draft.Objection;
import tollgate.syntax.Parser;
import tollgate.syntax.SyntaxException;

/** Source text to a checked program, or to the reason why not. */
public final class Prover {
  /** Publishers whose sources import from further sources. */
  static final int IMPORT_DEPTH_MAX = 8;

  private final Options options;
  private final Map<String, Attempt> publishers = new HashMap<>();
  private final List<String> reading = new ArrayList<>();

  private Prover(Options options) {
    this.options = options;
  }

  public static Attempt prove(String source) {
    return prove(source, Options.DEFAULT);
  }

  public static Attempt prove(String source, Options options) {
    return DeepStack.call(() -> new Prover(options).attempt(source, options));
  }

  private Attempt attempt(String text, Options chosen) {
    try {
      return new Search(Parser.parse(text), text, chosen, this::typeOf).run();
    } catch (SyntaxException e) {
      String message = String.valueOf(e.getMessage());
      return new Unproved("syntax", message, e.position().line(), e.position().column(), "");
    } catch (Objection e) {
      int line = Math.max(1, Position.line(e.at()));
      int column = Math.max(1, Position.column(e.at()));
      return new Unproved(e.code(), String.valueOf(e.getMessage()), line, column, e.advice());
    } catch (ArithmeticException _) {
      return new Unproved("overflow", "the bound does not fit 64 bits", 1, 1, "");
    }
  }

  private ChannelType typeOf(ImportSpec spec, int at) {
    ChannelType inLedger = options.imports().lookup().apply(spec).orElse(null);
    if (inLedger != null) {
      return inLedger;
    }
    String file = spec.file();
    if (file == null) {
      throw unknown(
          at,
          "nothing is known to be published as \"" + spec.label() + "\"",
          "Deploy its publisher first, or name that one's source: `from \"file.rho\"`.");
    }
    List<Header.Publication> all = publisher(file, at).program().program().header().publications();
    for (Header.Publication publication : all) {
      boolean isOpenEnded = publication.suffixParameter() != Header.Publication.NO_SUFFIX;
      if (spec.label().equals(publication.label())
          || (isOpenEnded && spec.label().startsWith(publication.label()))) {
        return publication.type();
      }
    }
    throw unknown(
        at,
        file + " does not publish \"" + spec.label() + "\"",
        "It publishes " + all.stream().map(each -> '"' + each.label() + '"').toList() + ".");
  }

  private Proof publisher(String file, int at) {
    if (reading.contains(file) || reading.size() == IMPORT_DEPTH_MAX) {
      throw unknown(at, "the imports go round in a circle, or too deep: " + reading, "");
    }
    Attempt attempt = publishers.get(file);
    if (attempt == null) {
      String text = read(file, at);
      reading.add(file);
      attempt = attempt(text, options.allowingFaults().withoutSource());
      reading.removeLast();
      publishers.put(file, attempt);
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
