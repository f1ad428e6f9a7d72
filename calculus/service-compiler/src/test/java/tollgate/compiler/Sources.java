package tollgate.compiler;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** The examples, and the stories: {@code == title}, a source, {@code --} and its errors. */
final class Sources {
  static final Path ROOT = Path.of(System.getProperty("tollgate.root"));
  static final Path STORIES =
      ROOT.resolve("calculus/service-compiler/src/test/resources/sources.txt");

  private static final Path EXAMPLES = ROOT.resolve("examples/services");

  record Story(String title, String source) {}

  private Sources() {}

  static List<Story> stories() throws IOException {
    return Stream.of(Files.readString(STORIES).split("(?m)^(?=== )"))
        .map(
            it ->
                new Story(
                    it.substring(0, it.indexOf('\n')),
                    it.substring(it.indexOf('\n') + 1, it.indexOf("\n--\n"))))
        .toList();
  }

  static List<String> examples() throws IOException {
    List<String> texts = new ArrayList<>();
    try (Stream<Path> files = Files.list(EXAMPLES)) {
      for (Path file : files.filter(it -> it.toString().endsWith(".rho")).sorted().toList()) {
        texts.add(Files.readString(file));
      }
    }
    return texts;
  }

  static Compilation compile(String text) {
    return ServiceCompiler.compile(text, Sources::example);
  }

  private static ServiceInterface example(ServiceImport wanted)
      throws ServiceImport.NotFoundException {
    try {
      return ((Compilation.Compiled)
              compile(Files.readString(EXAMPLES.resolve(String.valueOf(wanted.file())))))
          .offers();
    } catch (IOException _) {
      throw new ServiceImport.NotFoundException("no such file", "");
    }
  }
}
