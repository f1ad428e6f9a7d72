package tollgate.cli.language;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Stream;
import tollgate.cli.Failure;
import tollgate.cli.OwnFormat;
import tollgate.kernel.Data;
import tollgate.kernel.Program;
import tollgate.protocol.Call;
import tollgate.protocol.Import;
import tollgate.prover.Attempt;
import tollgate.prover.ImportSpec;
import tollgate.prover.Options;
import tollgate.prover.Proof;
import tollgate.prover.Prover;
import tollgate.prover.Unproved;
import tollgate.schema.Terms;
import tollgate.schema.TextFile;

/** A program in a user's file. */
public record SourceFile(Path path, String text) {
  /** An excerpt of a longer line shows only the part around the error. */
  private static final int EXCERPT_COLUMNS_MAX = 100;

  public static SourceFile read(Path path) throws IOException {
    String text = TextFile.read(path);
    Optional<String> format = OwnFormat.of(text);
    if (format.isPresent()) {
      throw Failure.of("not-source", path + " is a " + format.get() + " file, not Rholang source");
    }
    return new SourceFile(path, text);
  }

  /** Reads and proves a file, or throws a {@link Failure} that points at the place. */
  public static Proof prove(Path path, Options options) throws IOException {
    return read(path).prove(options);
  }

  /** The files that it imports from are found beside it. */
  Proof prove(Options options) {
    return proved(Prover.prove(text, withSiblings(options)));
  }

  /** The same for the code that is to replace a service's. */
  public Proof proveUpgrade(Options options, Terms birth, Program last) {
    Proof proof =
        proved(Prover.proveUpgrade(text, withSiblings(options), birth.program().program(), last));
    List<Data> arguments =
        Call.of(birth.intent(), birth.program()).orThrow().instance().arguments();
    // No program's bytes have an import's label: the service keeps what it pinned at its birth.
    List<Import> pins = Import.allOf(birth.intent(), proof.program().program());
    for (int i = 0; i < proof.imports().size(); i++) {
      ImportSpec written = proof.imports().get(i);
      String pinned = pins.get(i).name().label();
      if (!written.label(arguments).equals(pinned)) {
        throw Failure.of(
            "unfit-upgrade",
            "the import `%s` is pinned to \"%s\" for good, so new code must give that label"
                .formatted(written.name(), pinned));
      }
    }
    return proof;
  }

  private Options withSiblings(Options options) {
    return options.withImports(options.imports().withSources(this::sibling));
  }

  Proof proved(Attempt attempt) {
    return switch (attempt) {
      case Proof proof -> proof;
      case Unproved why -> {
        List<String> lines = lines();
        throw Failure.ofAll(
            Stream.concat(Stream.of(why), why.others().stream())
                .map(it -> failure(it, lines))
                .toList());
      }
    };
  }

  private Optional<String> sibling(String file) {
    try {
      return Optional.of(TextFile.read(path.resolveSibling(file)));
    } catch (InvalidPathException _) {
      return Optional.empty();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  List<String> lines() {
    return text.lines().toList();
  }

  private Failure failure(Unproved why, List<String> lines) {
    Failure failure = Failure.of(why.code(), why.message()).at(path, why.line(), why.column());
    if (why.line() <= lines.size()) {
      failure.explained(excerpt(lines, why.line(), why.column()));
    }
    return why.advice().isEmpty()
        ? failure
        : failure.with("advice", why.advice()).explained(why.advice());
  }

  private static String excerpt(List<String> lines, int line, int column) {
    int[] points = lines.get(line - 1).replace('\t', ' ').codePoints().toArray();
    int from = Math.clamp(column - EXCERPT_COLUMNS_MAX * 3 / 4, 0, points.length);
    String part = new String(points, from, Math.min(points.length - from, EXCERPT_COLUMNS_MAX));
    String indent = " ".repeat(Math.max(0, column - 1 - from));
    return String.format(Locale.ROOT, "%5d | %s\n      | %s^", line, part, indent);
  }
}
