package tollgate.state;

import tollgate.codec.Hash;
import tollgate.kernel.ChannelType;
import tollgate.kernel.check.VerifiedProgram;

/** What stands behind a live published name: the id to pin, its type, and the code. */
public record PublishedName(Hash deployment, ChannelType type, VerifiedProgram program) {}
