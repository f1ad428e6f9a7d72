package tollgate.api;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import tollgate.api.Contract.Reply;
import tollgate.codec.Bytes;
import tollgate.codec.Hash;
import tollgate.kernel.Data;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.protocol.Deployment;
import tollgate.protocol.DevelopmentPurses;
import tollgate.protocol.Intent;
import tollgate.protocol.Purse;
import tollgate.protocol.Window;
import tollgate.prover.Prover;
import tollgate.schema.Answer;
import tollgate.schema.Batch;
import tollgate.schema.Shapes;

/** Deployments of programs that take one text, and the forms in which they travel. */
final class Calls {
  private static final AtomicLong NONCE = new AtomicLong();

  private Calls() {}

  static Deployment of(LoneValidator validator, int user, String source, String argument) {
    Window window = Window.starting(System.currentTimeMillis(), 120_000);
    return of(validator, user, DevelopmentPurses.purse(user, 0), window, source, argument);
  }

  static Deployment of(
      LoneValidator validator,
      int user,
      Purse payer,
      Window window,
      String source,
      String argument) {
    VerifiedProgram program = Prover.prove(source).orThrow().program();
    Intent intent =
        Intent.builder(validator.network.domain(), program.hash(), window, NONCE.getAndIncrement())
            .signer(DevelopmentPurses.key(user).publicKey())
            .purse(payer)
            .arguments(List.of(new Data.Text(argument)))
            .build();
    return Deployment.unsigned(intent)
        .withProgram(Bytes.wrap(program.bytes()))
        .signedBy(DevelopmentPurses.key(user));
  }

  static Hash purse(int user) {
    return DevelopmentPurses.purse(user, 0).address();
  }

  static Object body(Deployment deployment) {
    return Map.of("deployment", Shapes.base64(deployment.toBytes()));
  }

  static List<Answer> answersIn(Reply stream) {
    ByteBuffer frames = ByteBuffer.wrap(stream.body());
    List<Answer> answers = new ArrayList<>();
    while (frames.hasRemaining()) {
      byte[] frame = new byte[frames.getInt()];
      frames.get(frame);
      answers.addAll(Batch.decodeFrame(frame));
    }
    return answers;
  }
}
