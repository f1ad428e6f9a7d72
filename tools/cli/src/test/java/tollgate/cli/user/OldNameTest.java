package tollgate.cli.user;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tollgate.cli.user.StandIns.Reply;
import tollgate.client.Options;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.kernel.ChannelType;
import tollgate.launch.Devnet;
import tollgate.protocol.Name;
import tollgate.schema.ErrorCode;
import tollgate.schema.Json;
import tollgate.schema.Problem;
import tollgate.schema.Shapes;

class OldNameTest {
  private static final Hash TRUE_PIN = Hash.ofText("true");

  @Test
  void aValidatorThatHasPrunedThePublisherIsNeitherADeadEndNorBelieved(@TempDir Path folder)
      throws Exception {
    Devnet devnet = Devnet.openOrCreate(folder, new Devnet.Shape(4, 8, false));
    try {
      devnet.up(_ -> {});
      try (StandIns standIns = new StandIns(devnet.network(), OldNameTest::answer);
          Session session = new Session(standIns.network, Options.DEFAULT.withOnly(List.of(0)))) {
        assertThat(session.published(new Name(Hash.ofText("seller"), "bid")).deployment())
            .isEqualTo(TRUE_PIN);
      }
    } finally {
      devnet.down();
    }
  }

  /** Passes on all but the name and its publisher's receipt. */
  private static Optional<Reply> answer(int validator, String path) {
    if (path.startsWith("/v1/names")) {
      Encoder type = new Encoder();
      ChannelType.PLAIN.write(type);
      Hash pin = validator == 0 ? Hash.ofText("false") : TRUE_PIN;
      return Optional.of(
          new Reply(200, Json.object("deployment", pin, "type", Shapes.base64(type.toArray()))));
    }
    return Optional.of(Reply.of(new Problem(ErrorCode.UNKNOWN, Problem.MAYBE_PRUNED, "old")))
        .filter(_ -> path.startsWith("/v1/deployments"));
  }
}
