package tollgate.validator.rules;

import java.util.List;
import tollgate.crypto.PublicKey;

/**
 * Where a validator stands with the rules.
 *
 * @param inForce the version of its ledger, or 0 before it has had one
 * @param supported the newest version that its release has
 * @param awaited while it or an honest peer announces the next version, those who do not
 */
public record RulesStatus(int inForce, int supported, List<PublicKey> awaited) {}
