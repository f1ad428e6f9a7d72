package tollgate.cli.user;

import static tollgate.cli.ReceiptText.count;
import static tollgate.cli.ReceiptText.row;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import tollgate.kernel.Tariff;
import tollgate.machine.KeptId;
import tollgate.machine.Need;
import tollgate.machine.edition.Edition;
import tollgate.machine.value.Code;
import tollgate.protocol.Call;
import tollgate.protocol.Deployment;
import tollgate.protocol.Owners;
import tollgate.protocol.Refusal;
import tollgate.runtime.DirectCall;

/** Tells a signer the most that the payer will put up as a deposit. */
final class DepositQuote {
  private static final int FIRST_RULES_WITH_DEPOSITS = 4;
  private static final int FIRST_RULES_WITH_CEILINGS = 8;

  private DepositQuote() {}

  /** An unsigned deployment with its quote as its ceiling, if the network is known to read one. */
  static Deployment asCeiling(Deployment unsigned, Target target) throws IOException {
    if (!target.isInReach()
        || target
            .askIfInReach(Session::rules)
            .filter(it -> it >= FIRST_RULES_WITH_CEILINGS)
            .isEmpty()) {
      return unsigned;
    }
    // An intent that is kept takes a deposit too, so the longest ceiling is priced.
    Deployment longest = withCeiling(unsigned, Long.MAX_VALUE);
    Call call = DeploymentFile.callOf(longest);
    return of(longest, call, target)
        .map(deposit -> deposit + call.demand().getFirst().tokens())
        .map(sum -> sum < 0 ? longest : withCeiling(unsigned, sum))
        .orElse(unsigned);
  }

  private static Deployment withCeiling(Deployment unsigned, long tokens) {
    return Deployment.unsigned(unsigned.intent().withCeiling(tokens))
        .withProgram(unsigned.programBytes().orElseThrow());
  }

  /** For a file from anyone: what its ceiling leaves, or else the signer's own quote. */
  static Optional<Long> ofReceived(Deployment deployment, Call call, Target target)
      throws IOException {
    OptionalLong ceiling = deployment.intent().ceiling();
    if (ceiling.isPresent()) {
      return Optional.of(Math.max(0, ceiling.getAsLong() - call.demand().getFirst().tokens()));
    }
    return target.isGiven() && target.network().domain().equals(deployment.intent().domain())
        ? of(deployment, call, target)
        : Optional.empty();
  }

  /**
   * Takes every address that it pays to be new. It asks a validator only for what the network file
   * does not say, and is empty if none can tell.
   */
  static Optional<Long> of(Deployment deployment, Call call, Target target) throws IOException {
    Need need = needOf(call);
    Optional<Tariff> tariff = target.network().tariff();
    if (tariff.isPresent() && (call.isDirect() || call.intent().imports().isEmpty())) {
      long forId = deployment.window().isLong() ? tariff.get().tokensFor(KeptId.UNITS) : 0;
      long tokens =
          call.isDirect()
              ? tariff
                  .get()
                  .tokensFor(DirectCall.depositUnits(call.instance(), call.intent().toBytes()))
              : need.deposit(tariff.get(), List.of(), _ -> true).tokens();
      long forOwners = call.intent().change().map(Owners::addedUnitsMax).orElse(0L);
      return Optional.of(tokens + forId + tariff.get().tokensFor(forOwners));
    }
    long forPayees = tariff.map(it -> it.tokensFor(need.payees().size())).orElse(0L);
    return target
        .askIfInReach(client -> client.dryRun(deployment))
        .filter(foretold -> !(foretold.refusal() instanceof Refusal.ImportMissing))
        .map(foretold -> foretold.surcharge().deposit() + forPayees);
  }

  static Need needOf(Call call) {
    return Need.of(
        call.instance(),
        new Code(call.program()).profile(),
        Edition.NEWEST,
        call.intent()::toBytes);
  }

  /** Whether the network is known to take deposits, and so long windows. Rules 3 do not. */
  static boolean areTaken(Target target) throws IOException {
    return target.network().tariff().isPresent()
        || target
            .askIfInReach(Session::rules)
            .filter(it -> it >= FIRST_RULES_WITH_DEPOSITS)
            .isPresent();
  }

  static String describe(Optional<Long> deposit, Call call) {
    long fromPayer = call.demand().getFirst().tokens();
    return row(
        "deposit",
        deposit
            .map(
                it ->
                    "up to %s more from the payer, so %s in all. %s"
                        .formatted(
                            count(it),
                            count(fromPayer + it),
                            call.intent().change().isPresent()
                                ? "What the account's record takes stays for good"
                                : "It comes back as what is kept goes"))
            .orElse("not known. To see it, give --network, with a validator in reach"));
  }
}
