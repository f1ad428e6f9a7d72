package tollgate.node.genesis;

import java.io.IOException;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.apache.commons.csv.CSVException;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;
import org.apache.commons.io.input.BOMInputStream;
import tollgate.codec.MalformedException;

/**
 * A table as a spreadsheet saves it. The header is the first row that names the wanted columns, and
 * so also tells the separator. Titles above it, empty rows and other columns are passed over.
 */
public final class Sheet {
  private static final List<Character> SEPARATORS = List.of(',', ';', '\t');
  private static final int TITLE_ROWS_MAX = 50;

  /** One row below the header. */
  public record Row(long line, List<String> header, List<String> cells) {
    /** The trimmed text under a column, unless the cell is empty or there is no such column. */
    public Optional<String> find(String column) {
      int index = header.indexOf(column);
      if (index != header.lastIndexOf(column)) {
        throw new MalformedException("two columns are called " + column);
      }
      return index < 0 || index >= cells.size() || cells.get(index).isEmpty()
          ? Optional.empty()
          : Optional.of(cells.get(index));
    }

    public String get(String column) {
      return find(column).orElseThrow(() -> new MalformedException("the " + column + " is empty"));
    }
  }

  private Sheet() {}

  /**
   * Hands over each row in turn, and names the file and line in any complaint about it.
   *
   * @param isHeader judges a row's cells, in lower case
   * @param columns describes the header, for the complaint that there is none
   */
  public static void read(
      Path file, Predicate<List<String>> isHeader, String columns, Consumer<Row> each)
      throws IOException {
    for (char separator : SEPARATORS) {
      try (CSVParser parser = open(file, separator)) {
        Optional<List<String>> header = findHeader(parser.iterator(), isHeader);
        if (header.isPresent()) {
          readRows(file, parser, header.get(), each);
          return;
        }
      } catch (UncheckedIOException e) {
        throw switch (e.getCause()) {
          case CharacterCodingException _ ->
              new MalformedException(file + " is not UTF-8 text: save it as CSV UTF-8");
          case CSVException bad -> new MalformedException(file + ": " + bad.getMessage());
          case null, default -> e;
        };
      }
    }
    throw new MalformedException(file + " has no header row that names " + columns);
  }

  private static CSVParser open(Path file, char separator) throws IOException {
    return CSVFormat.EXCEL
        .builder()
        .setDelimiter(separator)
        .setIgnoreSurroundingSpaces(true)
        .setLenientEof(false)
        .get()
        .parse(
            new InputStreamReader(
                BOMInputStream.builder().setPath(file).get(), StandardCharsets.UTF_8.newDecoder()));
  }

  private static Optional<List<String>> findHeader(
      Iterator<CSVRecord> records, Predicate<List<String>> isHeader) {
    for (int row = 0; row <= TITLE_ROWS_MAX && records.hasNext(); row++) {
      List<String> names = lowerCase(cells(records.next()));
      if (isHeader.test(names)) {
        return Optional.of(names);
      }
    }
    return Optional.empty();
  }

  private static void readRows(
      Path file, CSVParser parser, List<String> header, Consumer<Row> each) {
    for (CSVRecord record : parser) {
      List<String> cells = cells(record);
      long line = parser.getCurrentLineNumber();
      try {
        if (cells.stream().skip(header.size()).anyMatch(cell -> !cell.isEmpty())) {
          throw new MalformedException(
              "the row has more cells than the header. Quote a cell that holds the separator");
        }
        if (!cells.stream().allMatch(String::isEmpty)) {
          each.accept(new Row(line, header, cells));
        }
      } catch (MalformedException e) {
        throw new MalformedException(file + ", line " + line + ": " + e.getMessage());
      }
    }
  }

  private static List<String> cells(CSVRecord record) {
    return record.stream().map(cell -> cell.replace('\u00A0', ' ').strip()).toList();
  }

  private static List<String> lowerCase(List<String> cells) {
    return cells.stream().map(cell -> cell.toLowerCase(Locale.ROOT)).toList();
  }
}
