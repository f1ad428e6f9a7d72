package tollgate.load.record;

import com.fasterxml.jackson.core.JsonProcessingException;
import java.io.BufferedReader;
import java.io.Closeable;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import tollgate.codec.MalformedException;

/** Reads a record: first its header, and then some lines at a time, parsed on all cores. */
final class RecordReader implements Closeable {
  private static final String BYTE_ORDER_MARK = "\uFEFF";

  private final Path file;
  private final BufferedReader in;
  private long linesRead;

  record Parsed(long number, String text, Line line) {}

  RecordReader(Path file) throws IOException {
    this.file = file;
    in = Files.newBufferedReader(file);
  }

  Line.Header header() throws IOException {
    List<Parsed> lines = next(1);
    if (lines.isEmpty() || !(lines.getFirst().line() instanceof Line.Header header)) {
      throw new MalformedException(file + " is not the record of a run: it has no header");
    }
    if (header.version() != Line.VERSION) {
      throw new MalformedException(
          "%s has version %d, but this release reads version %d"
              .formatted(file, header.version(), Line.VERSION));
    }
    return header;
  }

  /** None at the end. */
  List<Parsed> next() throws IOException {
    return next(SentSpool.PARSED_TOGETHER);
  }

  private List<Parsed> next(int countMax) throws IOException {
    long first = linesRead + 1;
    List<String> texts = texts(countMax);
    IntFunction<Parsed> parser = i -> parse(first + i, texts.get(i));
    try {
      return IntStream.range(0, texts.size()).parallel().mapToObj(parser).toList();
    } catch (MalformedException anyOfThem) {
      // Again in order, to name the first.
      return IntStream.range(0, texts.size()).mapToObj(parser).toList();
    }
  }

  MalformedException malformed(long lineNumber, String cause) {
    return new MalformedException(file + ", line " + lineNumber + ": " + cause);
  }

  @Override
  public void close() throws IOException {
    in.close();
  }

  private List<String> texts(int countMax) throws IOException {
    List<String> texts = new ArrayList<>();
    try {
      while (texts.size() < countMax) {
        String text = in.readLine();
        if (text == null) {
          break;
        } else if (!text.isBlank()) {
          boolean marked = linesRead == 0 && text.startsWith(BYTE_ORDER_MARK);
          texts.add(marked ? text.substring(1) : text);
          linesRead++;
        }
      }
    } catch (CharacterCodingException e) {
      throw new MalformedException(file + " is not the record of a run: it is not UTF-8 text");
    }
    return texts;
  }

  private Parsed parse(long number, String text) {
    try {
      Line line = RecordJson.READER.readValue(text);
      if (line == null) {
        throw malformed(number, "it is null");
      }
      return new Parsed(number, text, line);
    } catch (JsonProcessingException e) {
      throw malformed(number, e.getOriginalMessage());
    }
  }
}
