package tollgate.load.record;

import com.fasterxml.jackson.core.JsonProcessingException;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import tollgate.codec.MalformedException;

/**
 * All that one or more processes of a run recorded.
 *
 * @param header that of the process that looked at the network first
 * @param sent in the plan's order
 */
public record Run(Line.Header header, List<Line.Opening> openings, List<Line.Sent> sent) {
  private static final String BYTE_ORDER_MARK = "\uFEFF";

  public Run {
    sent = sent.stream().sorted(Comparator.comparingLong(one -> one.planned().sequence())).toList();
  }

  /** Reads and merges the records of one run's processes. */
  public static Run read(List<Path> files) throws IOException {
    Run first = read(files.getFirst());
    Line.Header earliest = first.header;
    List<Line.Opening> openings = new ArrayList<>(first.openings);
    List<Line.Sent> sent = new ArrayList<>(first.sent);
    for (Path file : files.subList(1, files.size())) {
      Run other = read(file);
      if (!other.header.isSameRunAs(first.header)) {
        throw new MalformedException(file + " and " + files.getFirst() + " record different runs");
      }
      earliest = other.header.startHeight() < earliest.startHeight() ? other.header : earliest;
      openings.addAll(other.openings);
      sent.addAll(other.sent);
    }
    Run merged = new Run(earliest, openings, sent);
    merged.checkNoOverlap();
    return merged;
  }

  /** Reads only the first line of a record. */
  public static Line.Header readHeader(Path file) throws IOException {
    return headerOf(file, linesOf(file, 1));
  }

  private static Line.Header headerOf(Path file, List<Line> lines) {
    if (lines.isEmpty() || !(lines.getFirst() instanceof Line.Header header)) {
      throw new MalformedException(file + " is not the record of a run: it has no header");
    }
    if (header.version() != Line.VERSION) {
      throw new MalformedException(
          "%s has version %d, but this release reads version %d"
              .formatted(file, header.version(), Line.VERSION));
    }
    return header;
  }

  private static Run read(Path file) throws IOException {
    List<Line> lines = linesOf(file, Integer.MAX_VALUE);
    Line.Header header = headerOf(file, lines);
    List<Line.Sent> sent = all(Line.Sent.class, lines);
    if (!lines.getLast().equals(new Line.End(sent.size()))) {
      throw new MalformedException(file + " lacks lines: its run was cut short, or it was edited");
    }
    for (int i = 0; i < lines.size(); i++) {
      if (!lines.get(i).fits(header.plan().population())) {
        throw new MalformedException(file + ", line " + (i + 1) + ": it does not fit the header");
      }
    }
    return new Run(header, all(Line.Opening.class, lines), sent);
  }

  private static List<Line> linesOf(Path file, int countMax) throws IOException {
    List<Line> lines = new ArrayList<>();
    try (BufferedReader in = Files.newBufferedReader(file)) {
      for (String text = in.readLine();
          text != null && lines.size() < countMax;
          text = in.readLine()) {
        boolean marked = lines.isEmpty() && text.startsWith(BYTE_ORDER_MARK);
        if (!text.isBlank()) {
          Line line = RecordJson.READER.readValue(marked ? text.substring(1) : text);
          if (line == null) {
            throw new MalformedException(file + ", line " + (lines.size() + 1) + ": it is null");
          }
          lines.add(line);
        }
      }
    } catch (JsonProcessingException e) {
      throw new MalformedException(
          file + ", line " + (lines.size() + 1) + ": " + e.getOriginalMessage());
    } catch (CharacterCodingException e) {
      throw new MalformedException(file + " is not the record of a run: it is not UTF-8 text");
    }
    return lines;
  }

  private static <T> List<T> all(Class<T> type, List<Line> lines) {
    return lines.stream().filter(type::isInstance).map(type::cast).toList();
  }

  private void checkNoOverlap() {
    for (int i = 1; i < sent.size(); i++) {
      long sequence = sent.get(i).planned().sequence();
      if (sequence == sent.get(i - 1).planned().sequence()) {
        throw new MalformedException("deployment " + sequence + " of the plan is recorded twice");
      }
    }
  }
}
