package tollgate.runtime;

import tollgate.codec.Hash;

/** A service holds so many more tokens for a purse, or fewer if they are negative. */
record Hold(Hash purse, long tokens, Hash service, boolean isDeposit) {}
