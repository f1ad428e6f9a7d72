package tollgate.state;

import java.util.List;
import java.util.Optional;
import tollgate.codec.Hash;
import tollgate.kernel.ChannelType;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.runtime.Upgrade;

/**
 * What stands behind a live published name: the id to pin, its type, and the code.
 *
 * @param signers their addresses
 * @param upgrade the deployment whose code now answers its calls, if it has been upgraded
 * @param otherUpgrades those of a plain program that still wait on its state
 * @param service present if it is one
 */
public record PublishedName(
    Hash deployment,
    ChannelType type,
    VerifiedProgram program,
    List<Hash> signers,
    Optional<Hash> upgrade,
    List<Hash> otherUpgrades,
    Optional<Standing> service) {
  /**
   * A service as it stands.
   *
   * @param endsAtMs from when it takes no call, if it ever ends
   * @param running its code, which is the name's program unless it has been upgraded
   */
  public record Standing(
      Hash address,
      long bornAtHeight,
      Optional<Long> endsAtMs,
      VerifiedProgram running,
      Optional<Upgradable> upgradable) {}

  /** Who can replace a service's code now, and what is posted. */
  public record Upgradable(Hash admin, long noticeMs, Optional<Upgrade> posted) {}
}
