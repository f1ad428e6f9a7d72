package tollgate.node.config;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import java.io.IOException;
import java.lang.System.Logger.Level;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import tollgate.codec.Hash;
import tollgate.schema.TextFile;

/**
 * A file beside the key that says how far the key has voted. A data folder that is restored from a
 * backup leaves it in place, and so shows itself to be old with no peer's help. It may lag, or be
 * missing: then it only proves less.
 */
public final class VoteMark {
  private static final System.Logger LOG = System.getLogger(VoteMark.class.getName());

  private final Path keyFile;
  private final int handovers;
  private final Path path;
  private final String prefix;
  private long writtenView;
  private boolean hasFailed;

  /** {@code network} is the fingerprint of the network file. */
  public VoteMark(Path keyFile, Hash network, int handovers) {
    this.keyFile = keyFile;
    this.handovers = handovers;
    // Views start again in each epoch, and an old data folder must not erase a later one's mark.
    path =
        keyFile.resolveSibling(
            keyFile.getFileName() + ".voted" + (handovers == 0 ? "" : "-" + handovers));
    prefix = "network " + network + " view ";
  }

  /** The view, or 0 if there is no mark for this network. */
  public long read() {
    return viewIn(path);
  }

  /** The marks of this network's later epochs. */
  public List<Path> later() {
    try {
      return allOf(keyFile).stream()
          .filter(it -> handoversOf(it) > handovers && viewIn(it) > 0)
          .toList();
    } catch (IOException unlisted) {
      return List.of();
    }
  }

  private long viewIn(Path mark) {
    try {
      String text = Files.readString(mark).strip();
      return text.startsWith(prefix) ? Long.parseLong(text.substring(prefix.length())) : 0;
    } catch (IOException | NumberFormatException absentOrTorn) {
      return 0;
    }
  }

  /** Takes a view whose vote is synced in the data folder. One thread at a time may call this. */
  public void write(long view) {
    if (view <= writtenView) {
      return;
    }
    boolean isFirst = writtenView == 0;
    writtenView = view;
    try {
      Path draft = path.resolveSibling(path.getFileName() + ".new");
      if (isFirst) {
        // That the key has voted at all must outlast a power cut.
        TextFile.replace(path, prefix + view + "\n");
        for (Path ofDroppedBranch : later()) {
          Files.delete(ofDroppedBranch);
        }
      } else {
        Files.move(Files.writeString(draft, prefix + view + "\n"), path, ATOMIC_MOVE);
      }
    } catch (IOException e) {
      if (!hasFailed) {
        LOG.log(
            Level.WARNING,
            "only peers can tell if this validator's disk is old: cannot write " + e.getMessage());
      }
      hasFailed = true;
    }
  }

  /**
   * A mark of any epoch that shows a vote on this network. One that is torn may be such a mark.
   *
   * @param hadNoSeat whether the key is known not to be in the committee after so many handovers. A
   *     mark of that epoch is of an earlier key at the same path
   */
  static Optional<Path> anyOf(Path keyFile, Hash network, IntPredicate hadNoSeat)
      throws IOException {
    for (Path file : allOf(keyFile)) {
      String text = new String(Files.readAllBytes(file), StandardCharsets.UTF_8);
      if (!text.startsWith("network ")
          || (text.contains(network.toString()) && !hadNoSeat.test(handoversOf(file)))) {
        return Optional.of(file);
      }
    }
    return Optional.empty();
  }

  private static List<Path> allOf(Path keyFile) throws IOException {
    String name = Pattern.quote(keyFile.getFileName() + ".voted") + "(-[0-9]+)?";
    try (Stream<Path> files = Files.list(keyFile.toAbsolutePath().resolveSibling("."))) {
      return files
          .filter(it -> ("" + it.getFileName()).matches(name))
          .map(Path::normalize)
          .toList();
    }
  }

  private static int handoversOf(Path mark) {
    String digits = mark.toString().replaceFirst("(?s).*\\.voted-?", "");
    return new BigInteger("0" + digits).min(BigInteger.valueOf(Integer.MAX_VALUE)).intValue();
  }
}
