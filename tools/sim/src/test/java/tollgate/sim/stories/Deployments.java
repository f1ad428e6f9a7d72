package tollgate.sim.stories;

import java.util.List;
import tollgate.codec.Bytes;
import tollgate.codec.Hash;
import tollgate.kernel.Data;
import tollgate.kernel.Expr;
import tollgate.kernel.Header;
import tollgate.kernel.Linear;
import tollgate.kernel.Measure;
import tollgate.kernel.Proc;
import tollgate.kernel.Program;
import tollgate.kernel.ProgramCodec;
import tollgate.kernel.Sort;
import tollgate.protocol.Deployment;
import tollgate.protocol.DevelopmentPurses;
import tollgate.protocol.Import;
import tollgate.protocol.Intent;
import tollgate.protocol.Window;
import tollgate.sim.world.Cluster;

/** Signed deployments for tests. Each has a nonce of its own. */
final class Deployments {

  /** Pays an amount out of its second purse to an address. */
  static final Bytes PAY = payProgram("pay");

  private long nonce;

  static Hash address(int user) {
    return DevelopmentPurses.purse(user, 0).address();
  }

  /** The same code under a hash of its own. */
  static Bytes payProgram(String source) {
    Header header =
        new Header(
            List.of(
                new Header.Parameter("to", Sort.Basic.ADDRESS),
                new Header.Parameter("amount", Sort.Basic.NAT)),
            List.of("payer", "wallet"),
            List.of(),
            List.of(),
            List.of(),
            List.of(
                new Header.Draw(
                    1,
                    new Header.Amount.Money(
                        new Linear(0, List.of(new Linear.Term(1, Measure.of(1))))))));
    Proc body = new Proc.Deposit(0, new Expr.Var(header.firstDrawSlot()), new Expr.Var(0));
    return Bytes.wrap(ProgramCodec.encode(new Program(header, Linear.of(10), body, source)));
  }

  /** Does nothing, but reserves this much fuel. */
  static Bytes idleProgram(long fuel) {
    return Bytes.wrap(
        ProgramCodec.encode(new Program(Header.PLAIN, Linear.of(fuel), Proc.NIL, "")));
  }

  Deployment pay(int user, Hash to, long amount, Window window) {
    return pay(PAY, user, to, amount, window);
  }

  /** The fuel comes from the user's main purse, and the amount from the other. */
  Deployment pay(Bytes program, int user, Hash to, long amount, Window window) {
    List<Data> arguments = List.of(new Data.Blob(Bytes.wrap(to.toBytes())), new Data.Int(amount));
    return pay(program, user, arguments, window);
  }

  Deployment pay(Bytes program, int user, List<Data> arguments, Window window) {
    return sign(
        intent(program, user, window).purse(DevelopmentPurses.purse(user, 1)).arguments(arguments),
        program,
        user);
  }

  /** Runs a program that takes one purse and no arguments. */
  Deployment run(Bytes program, int user, Window window) {
    return sign(intent(program, user, window), program, user);
  }

  /** Runs a program that takes one purse and one import. */
  Deployment call(Bytes program, int user, Import callee, Window window) {
    return call(program, user, List.of(callee), window);
  }

  Deployment call(Bytes program, int user, List<Import> callees, Window window) {
    Intent.Builder intent = intent(program, user, window);
    callees.forEach(intent::importing);
    return sign(intent, program, user);
  }

  /** The same for one that also takes the user's other purse. */
  Deployment callWithWallet(Bytes program, int user, Import callee, Window window) {
    Intent.Builder intent = intent(program, user, window).purse(DevelopmentPurses.purse(user, 1));
    return sign(intent.importing(callee), program, user);
  }

  private Intent.Builder intent(Bytes program, int user, Window window) {
    return Intent.builder(Cluster.DOMAIN, Hash.of(program.array()), window, nonce++)
        .signer(DevelopmentPurses.key(user).publicKey())
        .purse(DevelopmentPurses.purse(user, 0));
  }

  private static Deployment sign(Intent.Builder intent, Bytes program, int user) {
    return Deployment.unsigned(intent.build())
        .signedBy(DevelopmentPurses.key(user))
        .withProgram(program);
  }
}
