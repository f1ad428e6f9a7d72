package tollgate.load.record;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import tollgate.codec.MalformedException;
import tollgate.load.plan.Planned;

/**
 * All that one or more processes of a run recorded.
 *
 * @param header that of the process that looked at the network first
 * @param sent in the plan's order
 */
public record Run(Line.Header header, List<Line.Opening> openings, List<Line.Sent> sent) {
  public Run {
    if (!(sent instanceof SentSpool)) {
      sent =
          sent.stream().sorted(Comparator.comparingLong(one -> one.planned().sequence())).toList();
    }
  }

  /** Reads and merges the records of one run's processes. */
  public static Run read(List<Path> files) throws IOException {
    List<Line.Opening> openings = new ArrayList<>();
    try (SentSpool.Writer sent = new SentSpool.Writer()) {
      Line.Header earliest = read(files.getFirst(), openings, sent);
      for (Path file : files.subList(1, files.size())) {
        Line.Header other = read(file, openings, sent);
        if (!other.isSameRunAs(earliest)) {
          throw new MalformedException(
              file + " and " + files.getFirst() + " record different runs");
        }
        earliest = other.startHeight() < earliest.startHeight() ? other : earliest;
      }
      return new Run(earliest, openings, sent.finish());
    }
  }

  /** Whether the lines are just those that the plan has for these shares. */
  public boolean followsThePlan(List<Share> shares) {
    Iterator<Line.Sent> lines = sent.iterator();
    for (Planned planned : header.plan().bySequence()) {
      if (shares.stream().anyMatch(share -> share.holds(planned))
          && !(lines.hasNext() && lines.next().planned().equals(planned))) {
        return false;
      }
    }
    return !lines.hasNext();
  }

  /** Reads only the first line of a record. */
  public static Line.Header readHeader(Path file) throws IOException {
    try (RecordReader in = new RecordReader(file)) {
      return in.header();
    }
  }

  private static Line.Header read(Path file, List<Line.Opening> openings, SentSpool.Writer spool)
      throws IOException {
    try (RecordReader in = new RecordReader(file)) {
      Line.Header header = in.header();
      Line last = header;
      long count = 0;
      for (var lines = in.next(); !lines.isEmpty(); lines = in.next()) {
        for (RecordReader.Parsed parsed : lines) {
          last = parsed.line();
          if (!last.fits(header.plan().population())) {
            throw in.malformed(parsed.number(), "it does not fit the header");
          } else if (last instanceof Line.Opening opening) {
            openings.add(opening);
          } else if (last instanceof Line.Sent one) {
            spool.add(one.planned().sequence(), parsed.text());
            count++;
          }
        }
      }
      if (!last.equals(new Line.End(count))) {
        throw new MalformedException(
            file + " lacks lines: its run was cut short, or it was edited");
      }
      return header;
    }
  }
}
