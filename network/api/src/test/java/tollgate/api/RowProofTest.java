package tollgate.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tollgate.client.Draft;
import tollgate.client.ServiceMethod;
import tollgate.codec.Bytes;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.codec.MalformedException;
import tollgate.crypto.Ballot;
import tollgate.crypto.Domain;
import tollgate.crypto.Votes;
import tollgate.kernel.Data;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.protocol.Admitted;
import tollgate.protocol.Authorized;
import tollgate.protocol.CertifiedCheckpoint;
import tollgate.protocol.Checkpoint;
import tollgate.protocol.Deployment;
import tollgate.protocol.DevelopmentPurses;
import tollgate.protocol.Genesis;
import tollgate.protocol.Import;
import tollgate.protocol.Name;
import tollgate.protocol.Receipt;
import tollgate.protocol.RecordProof;
import tollgate.protocol.Window;
import tollgate.prover.Prover;
import tollgate.runtime.Query;
import tollgate.runtime.Reply;
import tollgate.schema.RowProof;
import tollgate.schema.ServiceQuery;
import tollgate.schema.Shapes;
import tollgate.state.CheckedCut;
import tollgate.state.Ledger;
import tollgate.state.Rulebook;
import tollgate.state.store.Storage;

/** A proof gives just what the service's own code reads, and nothing else verifies. */
class RowProofTest {
  private static final Domain DOMAIN = new Domain(Hash.ofText("rows"), 0);
  private static final long START_MS = 1_800_000_000_000L;
  private static final Name NAME = new Name(DevelopmentPurses.purse(0, 0).address(), "book");
  private static final String BOOK =
      """
      param motto: (String<8>, List<Int, 2>)
      purse owner
      service "book" ends by 4_000_000_000_000 to owner {
        cell first: Nat
        table empty: Nat -> Nat
        table lines: (Int, String<4>) -> (Wide, Bool, String<2000>, Stack)
        table wide: Wide -> List<Address, 2>
        method put(n: Int, s: String<4>, note: String<2000>, bond: Stack) {
          let big: Wide = n
          lines.put((n, s), (big * big, n > 0, note, bond))
          wide.put(big * 4, [caller()])
        }
        method drop(n: Int, s: String<4>) { let gone = lines.take((n, s)) else return; refund(gone.3) }
        method close() { endAt(now()) }
      }""";
  private static final List<String> TEXTS = List.of("", "\0", "a", "a\0", "é");
  private static final List<Long> EDGES =
      List.of(Long.MIN_VALUE, -257L, -256L, -1L, 0L, 255L, 256L, Long.MAX_VALUE);

  private final Random random = new Random(65);
  private final Ledger ledger =
      Ledger.create(Genesis.forDevelopment(8), Rulebook.CURRENT, Storage.MEMORY);
  private final Map<String, ServiceMethod> methods = new HashMap<>();

  @Test
  void everyPageIsWhatTheServiceReads() {
    // Such long texts give its program two pieces.
    String views =
        IntStream.range(0, 12)
            .mapToObj(
                i -> "view v%d(): String<3000> { return \"%s\" }\n".formatted(i, "x".repeat(2900)))
            .collect(Collectors.joining());
    deploy(BOOK.replace("method close", views + "method close"));
    for (int round = 0; round < 40; round++) {
      for (int i = 0; i < 30; i++) {
        if (round < 30 && random.nextInt(4) > 0) {
          put(number(), text(), random.nextInt(10) == 0 ? 1500 : random.nextInt(40));
        } else {
          run(draft("drop").argument("n", number()).argument("s", text()));
        }
      }
      for (int i = 0; i < 25; i++) {
        ServiceQuery.Rows query = query();
        RowProof.Page page =
            Decoder.whole(Encoder.bytesOf(prove(query)::encode), RowProof::decode).read();
        Reply.Answer own = (Reply.Answer) ledger.read(NAME, asked(query));
        assertThat(page.rows()).as("%s", query).isEqualTo(own.value().children());
        assertThat(page.more()).isEqualTo(own.hasMore());
        assertThat(page.deployment()).isEqualTo(own.deployment());
      }
    }
    assertThat(prove(all("lines", 1)).records()).anyMatch(it -> it.ways().size() == 2);
  }

  @Test
  void aPageEndsAtItsCeilingOfRecordsAndSaysSo() {
    deploy(BOOK);
    LongStream.range(0, 300).forEach(n -> put(n, "", 800));
    RowProof proof = prove(all("lines", 1000));
    assertThat(proof.records()).hasSizeBetween(250, 260);
    assertThat(proof.read().more()).isTrue();
  }

  @Test
  void noRecordCanBeLeftOutChangedOrTakenFromAnotherHeight() {
    deploy(BOOK);
    LongStream.range(0, 40).forEach(n -> put(n, "", n == 7 ? 1500 : 60));
    List<RecordProof> earlier = prove(all("lines", 50)).records();
    put(20, "a", 60);
    RowProof honest = prove(all("lines", 50));
    assertThat(honest.read().rows()).hasSize(41);

    List<List<RecordProof>> forged = new ArrayList<>(List.of(earlier));
    for (int i = 0; i < honest.records().size(); i++) {
      RecordProof record = honest.records().get(i);
      byte[] changed = record.value().array().clone();
      changed[changed.length - 1] ^= 1;
      forged.add(honest.records().subList(0, i));
      for (List<RecordProof> instead :
          List.of(
              List.<RecordProof>of(),
              List.of(record, record),
              List.of(new RecordProof(record.key(), Bytes.EMPTY, record.ways())),
              List.of(
                  new RecordProof(
                      record.key(), Bytes.EMPTY, ledger.proveRecord(Hash.ofText("none")).ways())),
              List.of(new RecordProof(record.key(), Bytes.wrap(changed), record.ways())))) {
        List<RecordProof> records = new ArrayList<>(honest.records());
        records.remove(i);
        records.addAll(i, instead);
        forged.add(records);
      }
    }
    for (List<RecordProof> records : forged) {
      assertThatThrownBy(new RowProof(NAME, honest.query(), records, honest.certified())::read)
          .isInstanceOf(MalformedException.class);
    }
  }

  @Test
  void aServiceThatHasEndedOrAKeyOfAnotherTypeHasNoProof() {
    assertThatThrownBy(() -> prove(all("lines", 1))).isInstanceOf(MalformedException.class);
    deploy(BOOK);
    LongStream.range(0, 20).forEach(n -> put(n, "", 10));
    var misfit =
        new ServiceQuery.Rows(
            "wide", List.of(new Data.Blob(Bytes.wrap(new byte[32]))), Optional.empty(), 1);
    assertThatThrownBy(() -> prove(misfit)).hasMessageContaining("must fit");
    run(draft("close"));
    assertThatThrownBy(() -> prove(all("lines", 1))).hasMessageContaining("ended");
  }

  /** A line is a proof up to its certificate, that one's root and time, and the rows. */
  @Test
  void theVectorsStillRead() throws IOException {
    Path vectors = Path.of(System.getProperty("tollgate.root"), "vectors/rows.txt");
    if (System.getProperty("tollgate.update") != null) {
      deploy(BOOK);
      EDGES.forEach(n -> TEXTS.forEach(s -> put(n, s, n == 0 && s.isEmpty() ? 1000 : 3)));
      var absent = new ServiceQuery.Rows("wide", List.of(new Data.Int(5)), Optional.empty(), 1);
      Data key = new Data.Tuple(List.of(new Data.Int(-1), new Data.Text("\0")));
      var later = new ServiceQuery.Rows("lines", List.of(new Data.Int(-1)), Optional.of(key), 2);
      Files.write(
          vectors,
          Stream.of(all("lines", 50), all("wide", 50), absent, later)
              .map(this::prove)
              .map(RowProofTest::lineOf)
              .toList());
    }
    for (String line : Files.readAllLines(vectors)) {
      byte[] bytes = Base64.getDecoder().decode(line.substring(0, line.indexOf(' ')));
      assertThat(lineOf(Decoder.whole(bytes, RowProof::decode))).isEqualTo(line);
    }
  }

  private static String lineOf(RowProof proof) {
    RowProof.Page page = proof.read();
    return String.join(
        " ",
        Shapes.base64(Encoder.bytesOf(proof::encode)),
        proof.certified().checkpoint().stateRoot().toString(),
        String.valueOf(page.more()),
        Shapes.base64(new Encoder().list(page.rows(), Data::write).toArray()));
  }

  private ServiceQuery.Rows query() {
    Data whole = new Data.Tuple(List.of(new Data.Int(number()), new Data.Text(text())));
    String table = List.of("lines", "lines", "lines", "wide", "empty").get(random.nextInt(5));
    List<Data> fields =
        table.equals("lines") ? whole.children() : List.of(new Data.Int(4L * random.nextInt(60)));
    Data near = new Data.Tuple(List.of(whole.children().getFirst(), new Data.Text(text())));
    return new ServiceQuery.Rows(
        table,
        fields.subList(0, random.nextInt(fields.size() + 1)),
        Optional.of(table.equals("lines") ? near : fields.getFirst())
            .filter(_ -> random.nextBoolean()),
        1 + random.nextInt(80));
  }

  private static Query asked(ServiceQuery.Rows it) {
    return new Query.Rows(it.table(), it.under(), it.after().orElse(null), it.limit());
  }

  private static ServiceQuery.Rows all(String table, int limit) {
    return new ServiceQuery.Rows(table, List.of(), Optional.empty(), limit);
  }

  private long number() {
    return random.nextInt(8) == 0
        ? EDGES.get(random.nextInt(EDGES.size()))
        : random.nextInt(120) - 60;
  }

  private String text() {
    return TEXTS.get(random.nextInt(TEXTS.size()));
  }

  private RowProof prove(ServiceQuery.Rows query) {
    Checkpoint at = ledger.checkpoint();
    Votes none =
        new Votes(
            Ballot.checkpoint(at.height(), at.hash()), BitSet.valueOf(new byte[] {1}), Bytes.EMPTY);
    return new RowProof(
        NAME,
        query,
        RowProof.gather(NAME, query, at.timeMs(), ledger::proveRecord),
        new CertifiedCheckpoint(List.of(at), none));
  }

  private void deploy(String source) {
    VerifiedProgram program = Prover.prove(source).orThrow().program();
    Data motto =
        new Data.Tuple(List.of(new Data.Text("m"), new Data.ListOf(List.of(new Data.Int(-3)))));
    Import pinned = new Import(NAME, run(new Draft(DOMAIN, program).argument("motto", motto)));
    program
        .program()
        .service()
        .published()
        .forEach(it -> methods.put(it.name(), new ServiceMethod(pinned, it)));
  }

  private void put(long n, String s, int noteBytes) {
    run(
        draft("put")
            .argument("n", n)
            .argument("s", s)
            .argument("note", "x".repeat(noteBytes))
            .argument("bond", n & 1));
  }

  private Draft draft(String method) {
    return methods.get(method).draft(DOMAIN);
  }

  private Hash run(Draft draft) {
    long height = ledger.checkpoint().height() + 1;
    Deployment signed =
        draft
            .signedBy(DevelopmentPurses.key(0))
            .window(new Window(START_MS, START_MS + 60_000))
            .nonce(height)
            .allowingFaults()
            .build();
    var entry =
        new CheckedCut.Entry(
            Authorized.check(signed, DOMAIN).orThrow(), Admitted.program(signed).orThrow());
    var lanes = List.of(new CheckedCut.Lane(0, List.of(entry)));
    assertThat(ledger.apply(new CheckedCut(height, Hash.ZERO, START_MS + height, lanes)).receipts())
        .anyMatch(it -> it.status() == Receipt.Status.EXECUTED);
    return signed.id();
  }
}
