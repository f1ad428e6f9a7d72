package tollgate.kernel.check;

import java.util.List;
import tollgate.kernel.Data;
import tollgate.kernel.check.Refusal.Cause;
import tollgate.kernel.service.Cost;
import tollgate.kernel.service.Direct;
import tollgate.kernel.service.Service;
import tollgate.kernel.service.ServiceLimits;
import tollgate.kernel.service.Term;
import tollgate.kernel.service.Type;

/** What a service or a block asks of its arguments, beyond their sorts. */
final class DirectArguments {
  private DirectArguments() {}

  /** Checks them, and returns their {@link Direct#cost}. */
  static Cost costOf(Instance instance, Inputs given, Direct direct) {
    List<Data> arguments = instance.arguments();
    for (int i = 0; i < arguments.size(); i++) {
      if (!direct.parameters().get(i).admits(arguments.get(i))) {
        throw given.bad(i, "must be of type " + direct.parameters().get(i));
      }
    }
    Service.Ending ending = direct.service() == null ? null : direct.service().ending();
    Refuse.unless(
        ending == null
            || (Type.INT.admits(instance.valueOf(ending.latestMs()))
                && Type.ADDRESS.admits(instance.valueOf(ending.heir()))),
        Cause.ARGUMENTS,
        "a service's latest end must be an Int, and its heir an address");
    Service.Upgrading upgrading = direct.service() == null ? null : direct.service().upgrading();
    Refuse.unless(
        upgrading == null
            || (Type.NAT.admits(instance.valueOf(upgrading.noticeMs()))
                && !(upgrading.admin() instanceof Term.Given admin
                    && !Type.ADDRESS.admits(instance.valueOf(admin)))),
        Cause.ARGUMENTS,
        "a service's notice must be a Nat, and its admin an address");
    Cost cost = instance.program().costOf(direct, arguments);
    Refuse.atMost(cost.work(), ServiceLimits.WORK_MAX, "ticks of work for these arguments");
    return cost;
  }
}
