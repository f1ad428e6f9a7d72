package tollgate.node.link;

import java.util.Map;
import tollgate.crypto.PublicKey;

/**
 * What one epoch's {@link Mesh} leaves to the next: the connections to members who stay, and the
 * certificate that those know us by. A large committee takes seconds to shake hands afresh.
 */
public final class KeptLinks {
  final Tls tls;
  final Inbox.Total inboxes;
  final Outbox.Total outboxes;
  final Map<PublicKey, Link> links;

  KeptLinks(Link.Shared shared, Map<PublicKey, Link> links) {
    this(shared.tls(), shared.inboxes(), shared.outboxes(), links);
  }

  private KeptLinks(
      Tls tls, Inbox.Total inboxes, Outbox.Total outboxes, Map<PublicKey, Link> links) {
    this.tls = tls;
    this.inboxes = inboxes;
    this.outboxes = outboxes;
    this.links = links;
  }

  /** For a process's first epoch. */
  public static KeptLinks none() {
    return new KeptLinks(new Tls(), new Inbox.Total(), new Outbox.Total(), Map.of());
  }
}
