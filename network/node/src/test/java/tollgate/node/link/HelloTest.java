package tollgate.node.link;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static tollgate.node.link.Station.key;

import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tollgate.codec.Bytes;
import tollgate.codec.Decoder;
import tollgate.codec.Hash;
import tollgate.codec.MalformedException;
import tollgate.host.fake.Mangler;

class HelloTest {
  private static final byte[] CERTIFICATE = {1, 2, 3};
  private static final Roster ROSTER =
      new Roster(Station.committee(Station.NETWORK, IntStream.range(0, 3)), Hash.ZERO, List.of());
  private static final Hello HELLO = Hello.sign(ROSTER, key(2), CERTIFICATE);

  @Test
  void itsBytesArePinned() {
    assertThat(Bytes.wrap(HELLO.toBytes()))
        .hasToString(
            "01"
                + "3009be769fb8f956e8413ee9f3e0836e34968bc40457d0a10c549d2edcf00cc1"
                + "00".repeat(32)
                + "e90752e3d0e88b2a60d5ebab0c1dff2c3a6f96207fc64d01c76c491ce226cdf5"
                + "40"
                + "5be7c454be0142579575aa4a04b7e142feb74abe193ec37279a3a3626fbe307b"
                + "53b9c32bc87ee058de3a65ff56ffcc480a01b5881d1b2a782aa727e181b0dc03");
  }

  @Test
  void namesTheMemberWhoSignedTheCertificate() {
    Hello read = Decoder.whole(HELLO.toBytes(), Hello::decode);
    assertThat(read.authenticate(ROSTER, CERTIFICATE)).isEqualTo(2);
  }

  @Test
  void aCopyIsUselessWithAnotherCertificate() {
    assertThatThrownBy(() -> HELLO.authenticate(ROSTER, new byte[] {1, 2, 4}))
        .hasMessageContaining("not signed by validator 2");
  }

  @Test
  void aMemberCannotTakeAnothersName() {
    Hello forged = new Hello(Station.NETWORK, Hash.ZERO, key(1).identity(), HELLO.signature());
    assertThatThrownBy(() -> forged.authenticate(ROSTER, CERTIFICATE))
        .hasMessageContaining("not signed by validator 1");
  }

  @Test
  void anEditedNetworkFileIsNoticed() {
    Roster edited = new Roster(ROSTER.committee(), Hash.ofText("edited"), List.of());
    assertThatThrownBy(() -> HELLO.authenticate(edited, CERTIFICATE))
        .hasMessageContaining("other validators or balances");
  }

  @Test
  void aMangledHelloIsRefusedAsMalformed() {
    Mangler mangler = new Mangler(new SplittableRandom(1));
    Stream.generate(() -> mangler.mangle(HELLO.toBytes()))
        .limit(2_000)
        .filter(bytes -> !Arrays.equals(bytes, HELLO.toBytes()))
        .forEach(
            bytes ->
                assertThatThrownBy(
                        () -> Decoder.whole(bytes, Hello::decode).authenticate(ROSTER, CERTIFICATE))
                    .isInstanceOf(MalformedException.class));
  }

  @Test
  void anotherVersionIsNamed() {
    byte[] bytes = HELLO.toBytes();
    bytes[0]++;
    assertThatThrownBy(() -> Decoder.whole(bytes, Hello::decode)).hasMessageContaining("version 2");
  }
}
