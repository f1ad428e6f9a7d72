package tollgate.sim.faults;

import static java.lang.System.Logger.Level.WARNING;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import tollgate.host.Host;
import tollgate.host.Network;

/**
 * Real links behind a {@link Liar}. A file names the lie, as in {@code invalid-votes}, and may
 * change at any time. Without the file, the validator is honest.
 */
public final class LyingNetwork implements Network {
  private static final System.Logger LOG = System.getLogger("tollgate.liar");
  private static final long POLL_MICROS = 200_000;

  /** The other two need a second process, or a false clock. */
  private static final List<Lie> LIES =
      Arrays.stream(Lie.values()).filter(it -> it != Lie.TWINS && it != Lie.SKEW_TIME).toList();

  private final Host host;
  private final Insider insider;
  private final Path file;
  private String named = "";
  private Optional<Liar> liar = Optional.empty();

  public LyingNetwork(Host host, Insider insider, Path file) {
    this.host = host;
    this.insider = insider;
    this.file = file;
    host.loop().after(0, this::poll);
  }

  @Override
  public void send(int peer, byte[] frame) {
    for (byte[] said : liar.map(it -> it.say(peer, frame)).orElse(List.of(frame))) {
      host.network().send(peer, said);
    }
  }

  @Override
  public boolean isLinked(int peer) {
    return host.network().isLinked(peer);
  }

  private void poll() {
    host.loop().after(POLL_MICROS, this::poll);
    String found = read();
    if (found.equals(named)) {
      return;
    }
    named = found;
    liar =
        LIES.stream()
            .filter(it -> nameOf(it).equals(found))
            .findAny()
            .map(it -> new Liar(insider, it));
    if (liar.isPresent()) {
      LOG.log(WARNING, "lying: " + found);
    } else if (found.isEmpty()) {
      LOG.log(WARNING, "honest again");
    } else {
      LOG.log(
          WARNING,
          "honest, since "
              + file
              + " names none of "
              + LIES.stream().map(LyingNetwork::nameOf).toList());
    }
  }

  private String read() {
    try {
      return Files.exists(file) ? Files.readString(file).strip() : "";
    } catch (IOException e) {
      return e.toString();
    }
  }

  private static String nameOf(Lie lie) {
    return lie.name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
