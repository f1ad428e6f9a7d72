package tollgate.state;

import java.util.List;
import java.util.Optional;
import tollgate.codec.Hash;
import tollgate.kernel.ChannelType;
import tollgate.kernel.check.VerifiedProgram;

/**
 * What stands behind a live published name: the id to pin, its type, and the code.
 *
 * @param signers their addresses
 * @param upgrade the deployment whose code now answers its calls, if it has been upgraded
 * @param service present if it is one
 */
public record PublishedName(
    Hash deployment,
    ChannelType type,
    VerifiedProgram program,
    List<Hash> signers,
    Optional<Hash> upgrade,
    Optional<Standing> service) {
  /** A service's own address, and the time from which it takes no call, if it ever ends. */
  public record Standing(Hash address, Optional<Long> endsAtMs) {}
}
