package tollgate.node.link;

import io.netty.channel.Channel;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tollgate.crypto.PublicKey;

/**
 * What a process's {@link Mesh} of one epoch leaves to that of the next: its port, the connections
 * to members who stay, and the certificate that those know us by. A large committee takes seconds
 * to shake hands afresh.
 */
public final class KeptLinks {
  record Port(InetSocketAddress address, Channel listener) {}

  final Tls tls = new Tls();
  final Inbox.Total inboxes = new Inbox.Total();
  final Outbox.Total outboxes = new Outbox.Total();
  final Map<PublicKey, Link> links = new HashMap<>();
  final Map<Long, DelayLine> lines = new HashMap<>();
  @Nullable Port port;
  @Nullable Mesh mesh;

  /** The one that has the port now. */
  Mesh mesh() {
    return Objects.requireNonNull(mesh);
  }

  void closePort() {
    if (port != null) {
      port.listener().close();
      port = null;
    }
  }
}
