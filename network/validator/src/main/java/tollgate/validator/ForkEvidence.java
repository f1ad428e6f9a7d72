package tollgate.validator;

import java.lang.System.Logger.Level;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import tollgate.codec.Bytes;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.MalformedException;
import tollgate.consensus.Fork;
import tollgate.consensus.Message;
import tollgate.crypto.Votes;
import tollgate.host.Disk;
import tollgate.host.Host;

/**
 * The file that keeps a validator stopped once it has seen a fork. Its certificates go to every
 * peer again and again, so that those on either branch stop too.
 */
final class ForkEvidence {
  static final String FILE = "fork-evidence.txt";

  private static final System.Logger LOG = System.getLogger(ForkEvidence.class.getName());
  private static final Pattern CERTIFICATE =
      Pattern.compile("(?m)^certificate ((?:[0-9a-f]{2})+)$");
  private static final long SHOW_MICROS = 2_000_000;
  private static final int SHOWS_PER_LOG = 30;

  private final Host host;
  private final int[] peers;
  private boolean isHeld;

  ForkEvidence(Host host, int committeeSize, int self) {
    this.host = host;
    this.peers = IntStream.range(0, committeeSize).filter(peer -> peer != self).toArray();
  }

  /** Takes up what an earlier run left, and says whether there was anything. */
  boolean open() {
    if (host.disk().names().contains(FILE)) {
      try (Disk.File file = host.disk().open(FILE)) {
        hold(new String(file.read(0, (int) file.size()), StandardCharsets.UTF_8));
      }
    }
    return isHeld;
  }

  /** Writes on the loop, which has nothing else left to do. */
  void keep(Fork fork) {
    if (isHeld) {
      return;
    }
    String text = textOf(fork);
    hold(text);
    try (Disk.File file = host.disk().open(FILE)) {
      file.append(text.getBytes(StandardCharsets.UTF_8));
      file.sync();
    }
    host.disk().syncNames();
  }

  static String textOf(Fork fork) {
    StringBuilder text = new StringBuilder(fork.summary()).append('\n');
    for (Votes votes : fork.certificates()) {
      text.append('\n')
          .append(votes.ballot())
          .append(", signed by validators ")
          .append(votes.voters());
      text.append("\ncertificate ").append(Bytes.wrap(votes.encode(new Encoder()).toArray()));
      text.append('\n');
    }
    return text.toString();
  }

  private void hold(String text) {
    isHeld = true;
    List<byte[]> frames =
        CERTIFICATE.matcher(text).results().flatMap(hex -> frameOf(hex.group(1)).stream()).toList();
    show(text.lines().findFirst().orElse("the evidence was not written whole"), frames, 0);
  }

  private static Optional<byte[]> frameOf(String hex) {
    try {
      Votes votes = Decoder.whole(Bytes.fromHex(hex).array(), Votes::decode);
      return Optional.of(new Message.Vote(votes).toFrame());
    } catch (MalformedException torn) {
      return Optional.empty();
    }
  }

  private void show(String summary, List<byte[]> frames, int count) {
    if (count % SHOWS_PER_LOG == 0) {
      LOG.log(
          Level.ERROR,
          "FORK: conflicting certificates, so this validator has stopped: %s. It stays stopped while its store holds the evidence, %s"
              .formatted(summary, FILE));
    }
    for (int peer : peers) {
      frames.forEach(frame -> host.network().send(peer, frame));
    }
    host.loop().after(SHOW_MICROS, () -> show(summary, frames, count + 1));
  }
}
