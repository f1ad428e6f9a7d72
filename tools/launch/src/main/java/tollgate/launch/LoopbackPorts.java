package tollgate.launch;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import tollgate.node.host.SetupException;

/**
 * Finds free loopback ports below the range that the kernel gives to outgoing connections, which
 * could otherwise take a validator's port while it restarts.
 *
 * <p>A port looks free until its validator has started. So all of a user's processes go round the
 * range together, by a file that says where they are, and none is given another's port.
 */
public final class LoopbackPorts {
  static final String HOST = "127.0.0.1";

  /** Browsers and Node.js refuse to fetch from port 10080. */
  private static final int FIRST = 10_100;

  private static final int END = 32_768;
  private static final int RELEASE_ATTEMPTS_MAX = 25;
  private static final long RELEASE_PAUSE_NANOS = 20_000_000;

  private final Set<Integer> spokenFor = new HashSet<>();

  void reserve(int port) {
    spokenFor.add(port);
  }

  /** The first of so many free ports in a row. */
  public int take(int count) {
    for (int tried = 0; tried < END - FIRST; tried += count) {
      int first = claim(count);
      if (IntStream.range(first, first + count).allMatch(it -> spokenFor.add(it) && isFree(it))) {
        return first;
      }
    }
    throw new SetupException("no-ports", "no loopback port from " + FIRST + " up is free");
  }

  /** A file's lock keeps out only other processes. With no such file to use, luck must do. */
  private static synchronized int claim(int count) {
    int random = ThreadLocalRandom.current().nextInt(FIRST, END - count);
    String name = "tollgate-ports-" + System.getProperty("user.name");
    Path path = Path.of(System.getProperty("java.io.tmpdir"), name);
    try (FileChannel file = FileChannel.open(path, CREATE, READ, WRITE, NOFOLLOW_LINKS)) {
      file.lock();
      ByteBuffer next = ByteBuffer.allocate(Integer.BYTES);
      int noted = file.read(next, 0) == Integer.BYTES ? next.getInt(0) : random;
      int first = noted >= FIRST && noted <= END - count ? noted : FIRST;
      file.write(next.clear().putInt(0, first + count), 0);
      return first;
    } catch (IOException unusable) {
      return random;
    }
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
