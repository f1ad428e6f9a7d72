package tollgate.runtime;

import java.util.List;
import tollgate.kernel.check.Instance;
import tollgate.kernel.service.Cost;
import tollgate.machine.Progress;
import tollgate.runtime.asset.AssetMove;

/**
 * What a call, a timer or a part of a service's end did.
 *
 * @param collected what it took from the balances of services
 * @param assets all that it did with other assets than the token
 * @param used what it took of its three constants, with what its timers hold. The steps include
 *     unwrapping, and the room includes a service's program
 */
public record Result(
    Progress progress,
    List<Instance.Claim> collected,
    List<AssetMove> assets,
    Cost used,
    Bill bill) {}
