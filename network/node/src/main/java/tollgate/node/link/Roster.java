package tollgate.node.link;

import java.net.InetSocketAddress;
import java.util.List;
import tollgate.codec.Hash;
import tollgate.crypto.Committee;

/**
 * Who may link, and where they listen.
 *
 * @param fingerprint of the network file, so that validators with different files do not link
 * @param addresses in the committee's order. Host names are looked up at each dial
 */
public record Roster(Committee committee, Hash fingerprint, List<InetSocketAddress> addresses) {}
