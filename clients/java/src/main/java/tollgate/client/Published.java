package tollgate.client;

import tollgate.codec.Hash;
import tollgate.kernel.ChannelType;

/**
 * A published name, by one validator's word. If that is wrong, the merge refuses the caller, or it
 * calls another of the same publisher's deployments.
 *
 * @param deployment what an import pins
 * @param type what a proof assumes
 */
public record Published(Hash deployment, ChannelType type) {}
