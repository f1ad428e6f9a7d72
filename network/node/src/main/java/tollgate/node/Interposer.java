package tollgate.node;

import tollgate.consensus.Tuning;
import tollgate.crypto.Committee;
import tollgate.host.Host;
import tollgate.host.Network;
import tollgate.node.config.NodeFiles;

/** Lets a test tool stand between a validator and its links. It is asked again in each epoch. */
public interface Interposer {
  Interposer NONE = (host, _, _, _) -> host.network();

  Network around(Host host, NodeFiles files, Committee committee, Tuning tuning);
}
