package tollgate.prover.lower;

import static tollgate.prover.lower.Lowering.apply;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tollgate.kernel.Body;
import tollgate.kernel.Data;
import tollgate.kernel.Expr;
import tollgate.kernel.Linear;
import tollgate.kernel.Op;
import tollgate.kernel.Pattern;
import tollgate.kernel.Proc;
import tollgate.prover.draft.Variables;

/**
 * One of Rholang's system channels that answers on a return channel. It is no more than code: a
 * direct call is replaced by that code, and only a name that is passed around becomes a contract.
 * So each reply's toll is inferred like any other.
 */
final class SystemName implements Binding {
  private record Service(int arity, Function<List<Expr>, Proc> body) {}

  private final Variables variables;
  private final int variable;
  private final String uri;
  private boolean isPassed;

  private SystemName(Variables variables, int variable, String uri) {
    this.variables = variables;
    this.variable = variable;
    this.uri = uri;
  }

  static Binding of(String name, String uri, int at, Variables variables) {
    Op constant =
        switch (uri) {
          case "rho:io:stdout" -> Op.STDOUT;
          case "rho:io:stderr" -> Op.STDERR;
          case "rho:rchain:deployerId", "rho:system:deployerId" -> Op.DEPLOYER_ID;
          case "rho:rchain:deployId", "rho:system:deployId" -> Op.DEPLOYMENT_ID;
          default -> null;
        };
    if (constant != null) {
      return new Binding.Value(apply(at, constant));
    }
    if (service(uri, at) == null) {
      throw Lowering.unsupported(
          at,
          "there is no system channel `" + uri + "`",
          "calculus/syntax/README.md lists them. Tollgate has purses and stacks in place of vaults.");
    }
    return new SystemName(variables, variables.add(name, at), uri);
  }

  private static @Nullable Service service(String uri, int at) {
    return switch (uri) {
      case "rho:io:stdoutAck" -> printer(at, Op.STDOUT);
      case "rho:io:stderrAck" -> printer(at, Op.STDERR);
      case "rho:crypto:sha256Hash" -> function(at, Op.SHA_256);
      case "rho:crypto:keccak256Hash" -> function(at, Op.KECCAK_256);
      case "rho:crypto:blake2b256Hash" -> function(at, Op.BLAKE2B_256);
      case "rho:crypto:ed25519Verify" -> function(at, Op.VERIFY_ED25519);
      case "rho:crypto:secp256k1Verify" -> function(at, Op.VERIFY_SECP256K1);
      case "rho:registry:insertArbitrary" -> function(at, Op.REGISTER);
      case "rho:registry:lookup" -> function(at, Op.LOOKUP);
      case "rho:block:data" ->
          new Service(1, it -> send(at, it.get(0), apply(at, Op.HEIGHT), apply(at, Op.DEPLOYER)));
      default -> null;
    };
  }

  private static Service printer(int at, Op stream) {
    return new Service(
        2,
        it ->
            new Proc.Par(
                List.of(
                    send(at, apply(at, stream), it.get(0)),
                    send(at, it.get(1), new Expr.Const(Data.NIL)))));
  }

  private static Service function(int at, Op op) {
    return new Service(
        op.arity() + 1,
        it -> send(at, it.getLast(), new Expr.Apply(at, op, it.subList(0, op.arity()))));
  }

  private static Proc send(int at, Expr channel, Expr... arguments) {
    return Processes.send(at, channel, List.of(arguments), false, null);
  }

  @Override
  public Expr value() {
    isPassed = true;
    return new Expr.Var(variable);
  }

  /** The code for a direct call, or null if the arguments do not fit. */
  @Nullable Proc call(int at, List<Expr> arguments) {
    if (uri.equals("rho:registry:lookup")
        && !arguments.isEmpty()
        && arguments.getFirst() instanceof Expr.Const(Data.Uri(String wanted))
        && !wanted.startsWith("rho:id:")) {
      throw Lowering.unsupported(
          at,
          "the registry has no `" + wanted + "`",
          "It holds only what programs insert, and none of RChain's own contracts.");
    }
    Service service = service(uri, at);
    return service != null && service.arity() == arguments.size()
        ? service.body().apply(arguments)
        : null;
  }

  /** Puts the contract beside {@code body}, if anything needs it. */
  Proc around(Proc body) {
    int at = variables.at(variable);
    Service service = service(uri, at);
    if (!isPassed || service == null) {
      return body;
    }
    List<Pattern> patterns = new ArrayList<>();
    List<Expr> fields = new ArrayList<>();
    for (int i = 0; i < service.arity(); i++) {
      int field = variables.add("_", at);
      patterns.add(new Pattern.Bind(field));
      fields.add(new Expr.Var(field));
    }
    Proc.Bind bind = Receives.bind(at, new Expr.Var(variable), patterns, false);
    Body code = new Body(List.of(), service.body().apply(fields));
    Proc contract = new Proc.Receive(at, List.of(bind), true, Linear.ZERO, code, null);
    return Lowering.fresh(variable, new Proc.Par(List.of(contract, body)));
  }
}
