package tollgate.cli.user;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import tollgate.cli.Main;
import tollgate.codec.Hash;
import tollgate.crypto.SigningKey;
import tollgate.crypto.ValidatorKey;
import tollgate.protocol.DevelopmentPurses;
import tollgate.schema.NetworkFile;

/** Loads the classes of the user's commands, for the launcher's start cache. */
public final class UserRehearsal {
  private UserRehearsal() {}

  /** Sends to a socket of its own that never answers, so it needs no validator. */
  public static void run() throws IOException {
    Path folder = Files.createTempDirectory("tollgate");
    Path file = folder.resolve(NetworkFile.NAME);
    // The payment gets no receipt, and so is kept there.
    String usual = System.setProperty(Unsettled.FOLDER_PROPERTY, folder.toString());
    try (ServerSocket silent = new ServerSocket(0, 0, InetAddress.ofLiteral("127.0.0.1"))) {
      NetworkFile.Seat seat =
          new NetworkFile.Seat(
              new ValidatorKey(SigningKey.generate()).toMember("here"),
              "",
              URI.create("http://127.0.0.1:" + silent.getLocalPort()));
      NetworkFile.Funding funding =
          new NetworkFile.Funding(DevelopmentPurses.COUNT_MIN, Optional.empty());
      Files.writeString(file, new NetworkFile(Hash.ZERO, 0, funding, List.of(seat)).toText());
      String network = "--network=" + file;
      Main.run(System.out, System.err, "transfer", "1", "--to=dev:1", network, "--timeout=0.4");
      Main.run(System.out, System.err, "balance", "dev:1", network, "--timeout=0.05");
    } finally {
      System.setProperty(Unsettled.FOLDER_PROPERTY, usual);
      try (Stream<Path> left = Files.list(folder)) {
        for (Path each : left.toList()) {
          Files.delete(each);
        }
      }
      Files.delete(folder);
    }
  }
}
