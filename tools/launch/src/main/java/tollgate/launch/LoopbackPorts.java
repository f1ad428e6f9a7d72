package tollgate.launch;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.HashSet;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.locks.LockSupport;
import tollgate.node.host.SetupException;

/**
 * Finds free loopback ports below the range that the kernel gives to outgoing connections, which
 * could otherwise take a validator's port while it restarts.
 */
final class LoopbackPorts {
  static final String HOST = "127.0.0.1";

  private static final int FIRST = 10_000;
  private static final int END = 32_768;
  private static final int RELEASE_ATTEMPTS_MAX = 25;
  private static final long RELEASE_PAUSE_NANOS = 20_000_000;

  private final Set<Integer> spokenFor = new HashSet<>();
  private final SplittableRandom random = new SplittableRandom();

  void reserve(int port) {
    spokenFor.add(port);
  }

  int take() {
    for (int attempt = FIRST; attempt < END; attempt++) {
      int port = random.nextInt(FIRST, END);
      if (spokenFor.add(port) && isFree(port)) {
        return port;
      }
    }
    throw new SetupException("no-ports", "no loopback port from " + FIRST + " up is free");
  }

  /** A process that was just killed holds its ports a moment longer than it seems to run. */
  static boolean becomesFree(int port) {
    for (int attempt = 0; attempt < RELEASE_ATTEMPTS_MAX; attempt++) {
      if (isFree(port)) {
        return true;
      }
      LockSupport.parkNanos(RELEASE_PAUSE_NANOS);
    }
    return false;
  }

  private static boolean isFree(int port) {
    try (ServerSocket socket = new ServerSocket(port, 1, InetAddress.ofLiteral(HOST))) {
      return socket.isBound();
    } catch (IOException e) {
      return false;
    }
  }
}
