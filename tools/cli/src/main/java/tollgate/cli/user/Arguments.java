package tollgate.cli.user;

import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Option;
import tollgate.cli.Failure;
import tollgate.client.Draft;
import tollgate.codec.Bytes;
import tollgate.codec.Hash;
import tollgate.codec.MalformedException;
import tollgate.kernel.Data;
import tollgate.kernel.Header;
import tollgate.kernel.Sort;
import tollgate.prover.Literals;
import tollgate.prover.draft.Notation;
import tollgate.schema.TextFile;

/** A program's arguments on the command line. Each parameter's sort says how its text is read. */
final class Arguments {
  @Option(
      names = "--arg",
      paramLabel = "NAME=VALUE",
      description = {
        "A String as it is, an Address as a purse or key, a ByteArray in hexadecimal,"
            + " and any other sort as a Rholang literal."
      })
  Map<String, String> texts = new LinkedHashMap<>();

  @Option(names = "--arg-file", paramLabel = "NAME=FILE", description = "The same, from a file.")
  Map<String, Path> files = new LinkedHashMap<>();

  static Data address(Hash address) {
    return new Data.Blob(Bytes.wrap(address.toBytes()));
  }

  String text(String name) throws IOException {
    Path file = files.get(name);
    String text = file == null ? texts.get(name) : TextFile.read(file).stripTrailing();
    if (text == null) {
      throw Failure.of("bad-arguments", "the program needs: --arg " + name + "=VALUE");
    }
    return text;
  }

  void addTo(Draft draft, Header header) throws IOException {
    List<String> declared = header.parameters().stream().map(Header.Parameter::name).toList();
    for (Map<String, ?> given : List.of(texts, files)) {
      for (String name : given.keySet()) {
        if (!declared.contains(name)) {
          throw Failure.of("bad-arguments", "there is no parameter " + name + ". " + list(header));
        }
      }
    }
    for (Header.Parameter parameter : header.parameters()) {
      draft.argument(parameter.name(), parse(parameter, text(parameter.name())));
    }
  }

  static String list(Header header) {
    List<String> each =
        header.parameters().stream().map(it -> it.name() + ": " + Notation.of(it.sort())).toList();
    return "The program takes " + (each.isEmpty() ? "no arguments" : String.join(", ", each));
  }

  private static Data parse(Header.Parameter parameter, String text) throws IOException {
    Sort.Basic sort = parameter.sort();
    String expectation = parameter.name() + " must be of sort " + Notation.of(sort);
    try {
      Data value =
          switch (sort) {
            case TEXT -> new Data.Text(text);
            case ADDRESS -> address(References.address(text));
            case BYTES -> new Data.Blob(Bytes.fromHex(text));
            default -> Literals.parse(text);
          };
      if (!sort.admits(value)) {
        throw Failure.of("bad-arguments", expectation);
      }
      return value;
    } catch (MalformedException e) {
      throw Failure.of("bad-arguments", expectation + ": " + e.getMessage());
    }
  }
}
