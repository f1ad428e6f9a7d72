package tollgate.machine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tollgate.codec.Hash;
import tollgate.kernel.Data;

/** An activation that has been admitted publishes all of its effects, wherever its slice ends. */
class PublishingTest {
  private static final String DESK =
      """
      new post, log, out(`rho:io:stdout`) in {
        publish post |
        contract post(@notice: String) = {
          if (caller() == deployer()) { Nil } else { emit(notice) | log!() }
        } |
        contract log() = { out!(caller() == deployer()) }
      }""";

  private static final String POST_ALL =
      """
      param notices: List
      import post
      new loop in {
        contract loop(@left) = {
          match left { [] => Nil  [notice /\\ String ...rest] => { post!(notice) | loop!(rest) } }
        } |
        loop!(notices)
      }""";

  private final World world = new World();

  @Test
  void aCompanysCallMayEmitPastItsSliceAndThenSend() {
    assertThat(world.outputOf(postAsCompany(1, 20_000))).containsExactly("false");
  }

  @ParameterizedTest
  @ValueSource(ints = {50, 100, 300, 500})
  void aCompanysSliceMayEndAnywhere(int length) {
    assertThat(world.outputOf(postAsCompany(100, length))).hasSize(100).containsOnly("false");
  }

  private Hash postAsCompany(int notices, int length) {
    world.deploy("owner", DESK);
    world.settle();
    Data notice = new Data.Text("x".repeat(length));
    world.speakingFor("firm");
    Hash call =
        world.deploy("clerk", POST_ALL, new Data.ListOf(Collections.nCopies(notices, notice)));
    world.settle();
    assertThat(world.noticesOf(call)).isEmpty();
    return call;
  }
}
