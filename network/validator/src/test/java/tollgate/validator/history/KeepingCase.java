package tollgate.validator.history;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import tollgate.protocol.Keeping;

/** A row of {@code vectors/keeping.txt}. */
public record KeepingCase(boolean areNamed, List<Keeping> words, Keeping answer) {
  public static Stream<KeepingCase> all() throws IOException {
    return Files.readAllLines(Path.of(System.getProperty("tollgate.root"), "vectors/keeping.txt"))
        .stream()
        .filter(row -> row.matches("\\w.*"))
        .map(row -> row.split(" \\| ", -1))
        .map(it -> new KeepingCase(it[0].equals("all"), wordsIn(it[1]), wordsIn(it[2]).getFirst()));
  }

  private static List<Keeping> wordsIn(String cell) {
    return Stream.of(cell.toUpperCase(Locale.ROOT).replace('-', '_').split(" ", -1))
        .map(it -> (it.contains("*") ? it : "1*" + it).split("\\*", -1))
        .flatMap(
            it -> Collections.nCopies(Integer.parseInt(it[0]), Keeping.valueOf(it[1])).stream())
        .toList();
  }
}
