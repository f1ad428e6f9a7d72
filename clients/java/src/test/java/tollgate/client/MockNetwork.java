package tollgate.client;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.function.Function;
import java.util.stream.IntStream;
import tollgate.codec.Bytes;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.crypto.Ballot;
import tollgate.crypto.Committee;
import tollgate.crypto.SigningKey;
import tollgate.crypto.ValidatorKey;
import tollgate.crypto.Votes;
import tollgate.kernel.Header;
import tollgate.kernel.Linear;
import tollgate.kernel.Proc;
import tollgate.kernel.Program;
import tollgate.kernel.ProgramCodec;
import tollgate.kernel.check.Checker;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.protocol.CertifiedCheckpoint;
import tollgate.protocol.CertifiedReceipt;
import tollgate.protocol.Charge;
import tollgate.protocol.Checkpoint;
import tollgate.protocol.Deployment;
import tollgate.protocol.DevelopmentPurses;
import tollgate.protocol.Effects;
import tollgate.protocol.Finality;
import tollgate.protocol.Handover;
import tollgate.protocol.Lineup;
import tollgate.protocol.Movements;
import tollgate.protocol.Receipt;
import tollgate.protocol.ReceiptTree;
import tollgate.protocol.Refusal;
import tollgate.protocol.Supply;
import tollgate.schema.Answer;
import tollgate.schema.Batch;
import tollgate.schema.ErrorCode;
import tollgate.schema.Json;
import tollgate.schema.NetworkFile;
import tollgate.schema.Problem;

/** Validators on loopback that say whatever a test tells them to, with real signatures. */
final class MockNetwork implements AutoCloseable {
  static final long HEIGHT_AFTER_HANDOVER = 100;

  /** A burst of connections that overflowed it would wait for seconds. */
  private static final int BACKLOG = 4096;

  private static final VerifiedProgram NIL =
      (VerifiedProgram)
          Checker.check(ProgramCodec.encode(new Program(Header.PLAIN, Linear.of(1), Proc.NIL, "")));

  static {
    // While the system held a small answer back, the clock would race on.
    System.setProperty("sun.net.httpserver.nodelay", "true");
  }

  /** What a validator says to a deployment. With no answer it says nothing, and never hangs up. */
  interface Script extends Function<Deployment, Optional<Function<Integer, Answer>>> {}

  final class Mock {
    final List<Deployment> received = new CopyOnWriteArrayList<>();
    final List<String> queries = new CopyOnWriteArrayList<>();
    private final HttpServer server;
    private final Socket portHolder = new Socket();
    volatile Script onSubmit = gives(deployment -> receipt(deployment.id(), quorum()));
    volatile byte[] onRead = new byte[0];
    volatile boolean admitsFirst;
    volatile int readStatus = 200;
    volatile int codeOfStatus = 200;
    volatile String refusedPath = "";
    volatile int repeats = 1;
    volatile byte[] lastBody = new byte[0];

    /** Answers that come before the true handovers and latest checkpoint, and {@link #onRead}. */
    volatile Function<URI, Optional<byte[]>> routes = _ -> Optional.empty();

    Mock() throws IOException {
      server =
          HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), BACKLOG);
      server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
      server.createContext("/v1/batches", this::submit);
      server.createContext("/", this::read);
      server.start();
    }

    /** Refuses connections, and keeps its port, on which another test's mock might answer. */
    void stop() {
      InetSocketAddress address = server.getAddress();
      server.stop(0);
      try {
        portHolder.setReuseAddress(true);
        portHolder.bind(address);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    private void close() {
      server.stop(0);
      try {
        portHolder.close();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    void refuseReads(Problem problem) {
      readStatus = problem.code().httpStatus();
      onRead = Json.toBytes(problem.toJson());
    }

    private void submit(HttpExchange exchange) throws IOException {
      queries.add(exchange.getRequestURI().getQuery());
      List<Answer> answers = new ArrayList<>();
      for (byte[] bytes : Batch.decodeRequest(exchange.getRequestBody().readAllBytes())) {
        Deployment deployment = Deployment.read(bytes).orThrow();
        received.add(deployment);
        Optional<Function<Integer, Answer>> answer = onSubmit.apply(deployment);
        if (answer.isEmpty()) {
          return;
        }
        answers.addAll(Collections.nCopies(repeats, answer.get().apply(answers.size())));
      }
      exchange.sendResponseHeaders(200, 0);
      if (admitsFirst) {
        List<Answer> admitted =
            IntStream.range(0, answers.size()).<Answer>mapToObj(Answer.Pending::new).toList();
        exchange.getResponseBody().write(Batch.encodeFrame(admitted));
      }
      exchange.getResponseBody().write(Batch.encodeFrame(answers));
      exchange.getResponseBody().flush();
      if (answers.stream().noneMatch(Answer.Pending.class::isInstance)) {
        exchange.close();
      }
    }

    private void read(HttpExchange exchange) throws IOException {
      lastBody =
          exchange.getRequestMethod().equals("POST")
              ? exchange.getRequestBody().readAllBytes()
              : lastBody;
      URI uri = exchange.getRequestURI();
      Optional<byte[]> routed =
          routes
              .apply(uri)
              .or(() -> committeesOwn(uri).filter(_ -> !uri.getPath().equals(refusedPath)));
      int routedCode = uri.getPath().equals("/v1/status") ? codeOfStatus : 200;
      exchange.sendResponseHeaders(routed.isPresent() ? routedCode : readStatus, 0);
      exchange.getResponseBody().write(routed.orElse(onRead));
      exchange.close();
    }
  }

  final NetworkFile file;
  final IdleClock clock = new IdleClock();
  private final List<ValidatorKey> keys = new ArrayList<>();
  private final List<Mock> mocks = new ArrayList<>();
  private final List<NetworkFile.Seat> seats = new ArrayList<>();
  private volatile List<Handover> handovers = List.of();
  private volatile List<ValidatorKey> voting;
  private volatile Committee committee;

  /** Validator {@code i} is in region {@code i % 2}. */
  MockNetwork(int size) {
    start(size);
    file =
        new NetworkFile(
            Hash.ofText("mock"),
            0,
            new NetworkFile.Funding(0, Optional.empty()),
            List.copyOf(seats));
    committee = file.newCommittee();
    voting = List.copyOf(keys);
  }

  Client open(Options options) {
    return Client.open(file, options, clock);
  }

  /** Ends the first epoch. Validators past the founders are started, and receipts come later. */
  void handOverTo(int... members) {
    start(IntStream.of(members).max().orElseThrow() + 1);
    List<Lineup.Seat> next =
        IntStream.of(members)
            .mapToObj(seats::get)
            .map(seat -> new Lineup.Seat(seat.member(), seat.peer(), seat.api().toString()))
            .toList();
    Lineup lineup = new Lineup(1, next, List.of());
    CertifiedCheckpoint last =
        certify(
            HEIGHT_AFTER_HANDOVER - 1, lineup.seal(Hash.ZERO), 1, Hash.ZERO, Hash.ZERO, quorum());
    handovers = List.of(new Handover(lineup, Hash.ZERO, last.checkpoint(), last.votes()));
    committee = file.following(handovers).newCommittee();
    voting = IntStream.of(members).mapToObj(keys::get).toList();
  }

  /** From the next handover, a founder has the address of a mock that is past the founders. */
  void move(int validator, int to) {
    start(to + 1);
    NetworkFile.Seat seat = seats.get(validator);
    seats.set(validator, new NetworkFile.Seat(seat.member(), seat.peer(), seats.get(to).api()));
  }

  /** Of a program that does nothing. */
  Draft deployment() {
    return new Draft(file.domain(), NIL).signedBy(DevelopmentPurses.key(0));
  }

  CertifiedCheckpoint checkpointAt(long timeMs) {
    return certify(height(), timeMs, Hash.ZERO, Hash.ZERO, quorum());
  }

  CertifiedCheckpoint certified(Checkpoint checkpoint) {
    return new CertifiedCheckpoint(List.of(checkpoint), votes(checkpoint.ballot(), quorum()));
  }

  private long height() {
    return handovers.isEmpty() ? 1 : HEIGHT_AFTER_HANDOVER;
  }

  private Optional<byte[]> committeesOwn(URI uri) {
    if (uri.getPath().equals("/v1/handovers")) {
      return Optional.of(Handover.toBytes(uri.getQuery().endsWith("=0") ? handovers : List.of()));
    }
    return Optional.of(uri.getPath())
        .filter(Set.of("/v1/checkpoints/latest", "/v1/checkpoints/" + height())::contains)
        .map(_ -> checkpointAt(System.currentTimeMillis()).encode(new Encoder()).toArray());
  }

  private void start(int size) {
    for (int i = mocks.size(); i < size; i++) {
      try {
        mocks.add(new Mock());
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      keys.add(new ValidatorKey(new SigningKey(Hash.ofText("mock " + i).toBytes())));
      URI api = URI.create("http://127.0.0.1:" + mocks.getLast().server.getAddress().getPort());
      seats.add(new NetworkFile.Seat(keys.getLast().toMember("region " + i % 2), "none", api));
    }
  }

  static Script gives(Function<Deployment, CertifiedReceipt> receipt) {
    return deployment -> Optional.of(i -> new Answer.Certified(i, receipt.apply(deployment)));
  }

  static Script says(ErrorCode code) {
    return _ -> Optional.of(index -> new Answer.Rejected(index, new Problem(code, "so I say")));
  }

  Mock get(int index) {
    return mocks.get(index);
  }

  void all(Script script) {
    mocks.forEach(mock -> mock.onSubmit = script);
  }

  int quorum() {
    return committee.quorum();
  }

  CertifiedReceipt receipt(Hash id, int voters) {
    return receipt(id, Receipt.Status.EXECUTED, voters);
  }

  CertifiedReceipt receipt(Hash id, Receipt.Status status, int voters) {
    return certify(
        new Receipt(
            id, status, height(), 1, id, 5, 3, Charge.NONE, Movements.NONE, Effects.NONE, null),
        voters);
  }

  CertifiedReceipt certify(Receipt receipt, int voters) {
    ReceiptTree tree = ReceiptTree.of(Hash.ZERO, List.of(receipt));
    return new CertifiedReceipt(
        receipt, tree.path(0), certify(receipt.height(), 1, receipt.id(), tree.root(), voters));
  }

  /** In the short form, from a cut of this time. */
  CertifiedReceipt shortReceipt(Hash id, long timeMs, int signers, int finalizers) {
    Refusal why = new Refusal.QueueFull(id);
    Receipt refused =
        new Receipt(
            id,
            Receipt.Status.REFUSED,
            1,
            timeMs,
            id,
            5,
            0,
            Charge.NONE,
            Movements.NONE,
            Effects.NONE,
            why);
    CertifiedReceipt full = certify(refused, quorum());
    byte[] cut = new Encoder().u8(1).nat(9).nat(8).hash(id).nat(1).nat(timeMs).toArray();
    Hash root = full.certified().checkpoint().receiptsRoot();
    Ballot finalize = new Ballot(Ballot.Kind.FINALIZE, 9, Hash.of(cut));
    return new CertifiedReceipt(
        full.receipt(),
        full.path(),
        certify(1, Hash.of(cut), timeMs, id, root, signers),
        new Finality(Bytes.wrap(cut), votes(finalize, finalizers)));
  }

  CertifiedCheckpoint certify(long height, long timeMs, Hash state, Hash receipts, int voters) {
    return certify(height, Hash.ZERO, timeMs, state, receipts, voters);
  }

  private CertifiedCheckpoint certify(
      long height, Hash cut, long timeMs, Hash state, Hash receipts, int voters) {
    Checkpoint checkpoint =
        new Checkpoint(
                height,
                Hash.ZERO,
                cut,
                timeMs,
                state,
                receipts,
                1,
                Hash.ZERO,
                new Supply(0, 0, 0, 0))
            .under(Finality.RULES_MIN);
    return new CertifiedCheckpoint(List.of(checkpoint), votes(checkpoint.ballot(), voters));
  }

  private Votes votes(Ballot ballot, int count) {
    Hash statement = ballot.statement(committee.domain());
    List<Bytes> votes = voting.stream().limit(count).map(key -> key.vote(statement)).toList();
    BitSet signers = new BitSet();
    signers.set(0, count);
    return new Votes(ballot, signers, committee.scheme().add(votes).orElseThrow());
  }

  @Override
  public void close() {
    mocks.forEach(Mock::close);
    clock.close();
  }
}
