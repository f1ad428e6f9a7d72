package tollgate.load.flood;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.ByteBuffer;
import java.util.Optional;
import javax.net.SocketFactory;
import javax.net.ssl.SSLSocketFactory;
import tollgate.codec.Bytes;
import tollgate.schema.BaseUrl;
import tollgate.schema.MediaType;

/**
 * Sends what finds all of a flood's connections waiting for answers: on a new one, which soon hangs
 * up. So a validator cannot slow the flood by withholding its answers.
 */
final class Overflow {
  private static final int PATIENCE_MS = 100;
  private static final String ACCEPTED = "HTTP/1.1 2";

  private final InetSocketAddress address;
  private final SocketFactory sockets;
  private final String head;

  Overflow(URI target) {
    boolean isSecure = target.getScheme().equals("https");
    int usualPort = isSecure ? 443 : 80;
    address =
        new InetSocketAddress(
            target.getHost(), target.getPort() < 0 ? usualPort : target.getPort());
    sockets = isSecure ? SSLSocketFactory.getDefault() : SocketFactory.getDefault();
    URI base = BaseUrl.of(target);
    head =
        "POST %s%s HTTP/1.1\r\nhost: %s\r\ncontent-type: %s\r\ncontent-length: "
            .formatted(base.getRawPath(), Hose.PATH, base.getRawAuthority(), MediaType.BINARY);
  }

  /** Blocks, and returns a word for the answer, or nothing if the deployment did not leave. */
  Optional<String> send(Bytes deployment) {
    byte[] start = (head + deployment.length() + "\r\n\r\n").getBytes(US_ASCII);
    ByteBuffer request = ByteBuffer.allocate(start.length + deployment.length());
    try (Socket socket = sockets.createSocket()) {
      // An orderly close would hold its port for a minute, and there are only 28,000.
      socket.setSoLinger(true, 0);
      socket.setSoTimeout(PATIENCE_MS);
      socket.connect(address, PATIENCE_MS);
      socket.getOutputStream().write(request.put(start).put(deployment.array()).array());
      return Optional.of(answerOn(socket));
    } catch (IOException _) {
      return Optional.empty();
    }
  }

  private static String answerOn(Socket socket) {
    try {
      byte[] start = socket.getInputStream().readNBytes(ACCEPTED.length());
      return new String(start, US_ASCII).equals(ACCEPTED) ? Tally.ADMITTED : "turned-away";
    } catch (IOException _) {
      return Tally.UNANSWERED;
    }
  }
}
