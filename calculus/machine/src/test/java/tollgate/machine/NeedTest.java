package tollgate.machine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tollgate.codec.Bytes;
import tollgate.codec.Hash;
import tollgate.kernel.Data;
import tollgate.machine.state.Occupancy;

class NeedTest {
  private final World world = new World();

  NeedTest() {
    world.deploy("owner", "new post in { publish post | contract post(@x) = { Nil } }");
    world.settle();
  }

  private Need needOf(String source, Data... arguments) {
    Accepted accepted = world.prepare("ann", world.prove(source), arguments);
    return Need.of(accepted.instance(), World.address("ann"));
  }

  private static Data bytesOf(Hash address) {
    return new Data.Blob(Bytes.wrap(address.toBytes()));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "post!(1)",
        "if (now() > 0) { post!(1) } else { post!(2) }",
        "let @x <- (1, now()) in { emit(x) | post!(x) }",
        "new out(`rho:io:stdout`) in { out!(1) | post!(1) }",
        "post!(1) | deposit(draw(payer, 2), deployer())"
      })
  void whatCanKeepNothingBooksNothing(String body) {
    assertThat(needOf("import post\n" + body).keeps()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "post!(1) | post!(2)",
        "post!(1) at 5",
        "post!({ emit(1) })",
        "post!(*post)",
        "post!(now().toByteArray())",
        "new mine in { post!(*mine) }",
        "post!(1) | @\"open\"!(1)",
        "post!(1) | for (_ <- @\"open\") { Nil }"
      })
  void allElseBooksItsFloor(String body) {
    assertThat(needOf("import post\n" + body).floorBytes()).isEqualTo(Occupancy.FLOOR_BYTES);
  }

  @Test
  void aPlainDeploymentHasOnlySoManyTermsAndArguments() {
    // The | is one term, and each emit is three with its audience and its value.
    String emits = "emit(1) | ".repeat((Plain.TERMS_MAX - 1) / 3 - 1) + "emit(1)";
    assertThat(List.of(emits, emits + " | emit(1)"))
        .map(it -> needOf(it).keeps())
        .containsExactly(false, true);
    // A long array counts as 608 bytes, and twice its weight, which is 8 more than its length.
    int length = (Need.PLAIN_ARGUMENT_BYTES_MAX - 608) / 2 - 8;
    assertThat(List.of(length, length + 1))
        .map(it -> needOf("param x\nemit(x)", new Data.Blob(Bytes.wrap(new byte[it]))).keeps())
        .containsExactly(false, true);
  }

  @Test
  void payeesAreFoundAtAnyDepthAndOnce() {
    Hash ben = World.address("ben");
    Hash cy = World.address("cy");
    Data rows = new Data.ListOf(List.of(new Data.Tuple(List.of(bytesOf(cy), bytesOf(ben)))));
    Need need =
        needOf(
            "param a: Address, rows: List, digest: ByteArray\nNil",
            bytesOf(ben),
            rows,
            bytesOf(Hash.ofText("digest")));
    assertThat(need.payees()).containsExactly(ben, cy);
  }
}
