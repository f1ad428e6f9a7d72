package tollgate.kernel.service;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static tollgate.kernel.service.Drafts.AMOUNTS;
import static tollgate.kernel.service.Drafts.AT;
import static tollgate.kernel.service.Drafts.COUNTER;
import static tollgate.kernel.service.Drafts.KEY;
import static tollgate.kernel.service.Drafts.ONE;
import static tollgate.kernel.service.Drafts.POT;
import static tollgate.kernel.service.Drafts.TRUE;
import static tollgate.kernel.service.Drafts.WALLET;
import static tollgate.kernel.service.Drafts.apply;
import static tollgate.kernel.service.Drafts.call;
import static tollgate.kernel.service.Drafts.each;
import static tollgate.kernel.service.Drafts.inBlock;
import static tollgate.kernel.service.Drafts.inMethod;
import static tollgate.kernel.service.Drafts.method;
import static tollgate.kernel.service.Drafts.put;
import static tollgate.kernel.service.Drafts.routine;
import static tollgate.kernel.service.Drafts.service;
import static tollgate.kernel.service.Drafts.signature;
import static tollgate.kernel.service.Drafts.text;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import tollgate.codec.Bytes;
import tollgate.codec.MalformedException;
import tollgate.kernel.Data;
import tollgate.kernel.Program;
import tollgate.kernel.ProgramCodec;
import tollgate.kernel.check.Checker;

class ServiceCodecTest {
  private static final Program BLOCK =
      Checker.price(inBlock(each(AMOUNTS, 9, new Term.Invoke(AT, 0, 0, 1, List.of()))));

  @Test
  void bytesAndPricesAreThoseOfTheCommittedVectors() throws IOException {
    List<String> lines = new ArrayList<>();
    lines.add("service " + Bytes.wrap(ProgramCodec.encode(sample())));
    lines.add("block " + Bytes.wrap(ProgramCodec.encode(BLOCK)));
    for (Primitive op : Primitive.values()) {
      lines.add(
          "%s %d %d %d %d"
              .formatted(
                  op,
                  Prices.steps(op),
                  Prices.room(op),
                  Prices.ticks(op, 0),
                  Prices.ticksPerWord(op)));
    }
    Files.write(Path.of("target/services.txt"), lines);
    Path vectors = Path.of(System.getProperty("tollgate.root"), "vectors/services.txt");
    assertThat(Files.readAllLines(vectors))
        .as("this build's lines are in calculus/kernel/target/services.txt")
        .filteredOn(line -> !line.startsWith("#"))
        .isEqualTo(lines);
  }

  @Test
  void programsComeBackEqualAndNoPrefixDecodes() {
    Program timed = inMethod(new Term.Schedule(AT, 0, List.of(TRUE), ONE, POT, Term.UNIT));
    for (Program program : List.of(sample(), BLOCK, timed)) {
      byte[] whole = ProgramCodec.encode(program);
      assertThat(ProgramCodec.decode(whole)).isEqualTo(program);
      for (int length = 0; length < whole.length; length++) {
        byte[] prefix = Arrays.copyOf(whole, length);
        assertThatThrownBy(() -> ProgramCodec.decode(prefix))
            .isInstanceOf(MalformedException.class);
      }
    }
  }

  @Test
  void aReleaseThatKnowsNoServicesRefusesOne() {
    assertThat(Checker.check(ProgramCodec.encode(BLOCK), ProgramCodec.NONLINEAR_VERSION))
        .hasToString("the program has version 3, but this release reads version 2");
  }

  /** With {@link #BLOCK}, it has every kind of type, binder and term that the checker accepts. */
  private static Program sample() {
    Type all = Type.tuple(Type.INT, Type.WIDE, Type.ADDRESS, Type.bytes(3));
    Binder pair = new Binder.Fields(List.of(new Binder.Bind(0), Binder.SKIP));
    Term rows = new Term.Scan(AT, Term.Scan.Mode.ROWS, 0, 3, List.of(ONE), KEY, null);
    Term wide = new Term.WideLiteral(BigInteger.TWO.pow(100).negate());
    return Checker.price(
        service(
            call(1),
            routine(signature("look", true, Type.UNIT, all), apply(Primitive.COUNT, POT)),
            method(
                "act",
                put(),
                call(0, new Term.Blank(all)),
                new Term.Each(AT, rows, 3, pair, new Term.Select(new Term.Local(0), 1), true),
                new Term.Assign(AT, COUNTER, new Term.Fit(AT, Type.NAT, wide, COUNTER)),
                apply(Primitive.EMIT, WALLET, new Term.Literal(new Data.Blob(Bytes.fromHex("ff")))),
                new Term.Lookup(AT, Term.Lookup.Mode.TAKE, 0, KEY, new Term.Abort(AT, text("no"))),
                new Term.If(AT, TRUE, new Term.Return(AT, Term.UNIT), Term.UNIT))));
  }
}
