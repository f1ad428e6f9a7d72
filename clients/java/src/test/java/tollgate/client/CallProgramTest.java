package tollgate.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import tollgate.codec.Encoder;
import tollgate.kernel.service.Signature;
import tollgate.kernel.service.codec.SignatureCodec;
import tollgate.prover.Prover;
import tollgate.schema.CallProgram;

class CallProgramTest {
  private static final String SERVICE =
      """
      param money: Asset
      service "all" ends never {
        table seen: Address -> ()
        method bare() { seen.put(caller()) }
        view scalars(a: Int, b: Nat, c: Wide, d: Bool, e: Address, f: Asset): (Wide, Asset) { return (c, f) }
        view sized(a: String<300>, b: Bytes<5>, c: List<(Address, Bytes<3>), 7>, d: (Int, ())): List<(Address, Bytes<3>), 7> { return c }
        method change(n: Nat, pay: Stack<money>): Stack<money> { return pay }
        method several(a: Stack<money>, b: Stack, c: Stack<money>) { refund(a); refund(b); refund(c) }
        method nested(a: Stack, n: Nat, b: Stack): (Stack, (Nat, Bool), (String<9>, Stack)) { return (a, (n, true), ("", b)) }
      }
      """;

  /** {@code -Dtollgate.update} rewrites the file. */
  @Test
  void blocksHaveTheBytesThatTheOtherClientBuilds() throws IOException {
    HexFormat hex = HexFormat.of();
    List<String> lines = new ArrayList<>();
    lines.add(
        "# A method, its exported signature, and the block that calls it. CallProgramTest writes them.");
    for (Signature method :
        Prover.prove(SERVICE).orThrow().program().program().service().published()) {
      Encoder signature = new Encoder();
      SignatureCodec.write(method.exported(), signature);
      lines.add(
          String.join(
              " ",
              method.name(),
              hex.formatHex(signature.toArray()),
              hex.formatHex(CallProgram.of(method).bytes())));
    }

    Path vectors = Path.of(System.getProperty("tollgate.root"), "vectors/calls.txt");
    if (System.getProperty("tollgate.update") != null) {
      Files.write(vectors, lines);
    }
    assertThat(Files.readAllLines(vectors)).isEqualTo(lines);
  }
}
