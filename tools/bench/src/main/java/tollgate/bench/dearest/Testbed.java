package tollgate.bench.dearest;

import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import tollgate.codec.Bytes;
import tollgate.codec.Hash;
import tollgate.codec.Invariant;
import tollgate.crypto.Domain;
import tollgate.crypto.SigningKey;
import tollgate.kernel.ChannelType;
import tollgate.kernel.Data;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.protocol.Amount;
import tollgate.protocol.Authorized;
import tollgate.protocol.Checkpoint;
import tollgate.protocol.Deployment;
import tollgate.protocol.DevelopmentPurses;
import tollgate.protocol.Genesis;
import tollgate.protocol.Import;
import tollgate.protocol.Intent;
import tollgate.protocol.Name;
import tollgate.protocol.Purse;
import tollgate.protocol.Window;
import tollgate.prover.Prover;
import tollgate.state.CheckedCut;
import tollgate.state.Ledger;
import tollgate.state.LedgerView;
import tollgate.state.Restorer;
import tollgate.state.Rulebook;
import tollgate.state.store.SavedRoot;
import tollgate.state.store.Storage;

/** The ledger that every trial starts from: purses and published contracts, in a file. */
public final class Testbed implements AutoCloseable {
  static final long CUT_MS = 100;
  static final int PAYERS = Specimen.DEPLOYMENTS_MAX;

  private static final int COLD_PURSES = 2_000_000;
  private static final int COLD_CONTRACTS = 32 * PAYERS;
  private static final int CONTRACTS_IN_A_CUT = 256;
  private static final long CACHE_BYTES = 160 << 20;
  private static final long BALANCE = 1L << 49;
  private static final Domain DOMAIN = new Domain(Hash.ZERO, 0);
  private static final List<SigningKey> KEYS =
      IntStream.range(0, PAYERS).mapToObj(DevelopmentPurses::key).toList();
  private static final VerifiedProgram CONTRACT =
      Prover.prove(Specimen.CONTRACT).orThrow().program();

  private final FileLog log;
  private final Storage storage;
  private final boolean isCold;
  private final Hash[] contracts;
  private final Checkpoint checkpoint;
  private final SavedRoot root;
  private final long endOffset;

  /**
   * A cold one is large, and no cut finds in memory what the cuts before it used. Only the top of
   * the state's tree is there, as on a validator. The file is likely in the system's page cache.
   */
  public Testbed(boolean isCold) throws IOException {
    this.isCold = isCold;
    this.log = new FileLog();
    this.storage = new Storage(log, CACHE_BYTES, Long.MAX_VALUE / 4);
    this.contracts = new Hash[isCold ? COLD_CONTRACTS : PAYERS];
    List<Amount> payers = KEYS.stream().map(key -> new Amount(addressOf(key), BALANCE)).toList();
    Genesis genesis = new Genesis(payers, isCold ? new DevelopmentPurses(COLD_PURSES) : null);
    Ledger ledger = Ledger.create(genesis, Rulebook.CURRENT, storage);
    for (int first = 0; first < contracts.length; first += CONTRACTS_IN_A_CUT) {
      List<CheckedCut.Entry> entries =
          IntStream.range(first, first + CONTRACTS_IN_A_CUT)
              .parallel()
              .mapToObj(this::opening)
              .toList();
      Invariant.check(
          ledger.apply(next(ledger, entries)).dropped().isEmpty(), "the contracts fit their cuts");
    }
    this.checkpoint = ledger.checkpoint();
    this.root = inPages(ledger);
    this.endOffset = log.end();
  }

  @Override
  public void close() throws IOException {
    log.close();
  }

  /** The ledger as it was made. Earlier ones must no longer be used. */
  Ledger fresh() {
    log.rewind(endOffset);
    return Ledger.open(storage, root, checkpoint, Rulebook.CURRENT);
  }

  /** The ledger as its next cut is to find it. */
  Ledger prepared(Ledger ledger) {
    if (!isCold) {
      return ledger;
    }
    Ledger reopened = Ledger.open(storage, ledger.save(), ledger.checkpoint(), Rulebook.CURRENT);
    for (int absent = 0; absent < PAYERS; absent++) {
      Hash anywhere = Hash.ofText("absent " + absent);
      reopened.balance(anywhere);
      reopened.published(new Name(anywhere, ""));
    }
    return reopened;
  }

  long startMs() {
    return checkpoint.timeMs();
  }

  static ChannelType contractType() {
    return CONTRACT.program().header().publications().getFirst().type();
  }

  /** What ends the label of a contract. Those that are near in number have the same. */
  String tagOf(int contract) {
    return Integer.toString(contract % contracts.length / PAYERS);
  }

  /** The contract with a tag that a payer published. */
  Import contract(String tag, int publisher) {
    Hash pin = contracts[Integer.parseInt(tag) * PAYERS + publisher % PAYERS];
    return new Import(addressOf(publisher), "call/" + tag, pin);
  }

  static Hash addressOf(int payer) {
    return addressOf(KEYS.get(payer % PAYERS));
  }

  static CheckedCut next(Ledger ledger, List<CheckedCut.Entry> entries) {
    Checkpoint last = ledger.checkpoint();
    return new CheckedCut(
        last.height() + 1,
        Hash.ZERO,
        last.timeMs() + CUT_MS,
        List.of(new CheckedCut.Lane(0, entries)));
  }

  static Intent.Builder intent(VerifiedProgram program, int payer, long nonce) {
    SigningKey key = KEYS.get(payer);
    return Intent.builder(DOMAIN, program.hash(), new Window(0, Window.BRIEF_MS_MAX), nonce)
        .signer(key.publicKey())
        .purse(Purse.of(key.publicKey()));
  }

  static CheckedCut.Entry entry(Intent intent, VerifiedProgram program, int payer) {
    Deployment deployment =
        Deployment.unsigned(intent)
            .withProgram(Bytes.wrap(program.bytes()))
            .signedBy(KEYS.get(payer));
    return new CheckedCut.Entry(Authorized.check(deployment, DOMAIN).orThrow(), program);
  }

  /** A save leaves the last changes in a log, which every opening would replay into the cache. */
  private SavedRoot inPages(Ledger ledger) {
    try (LedgerView view = ledger.view()) {
      Restorer copy = Restorer.begin(view.checkpoint(), view.manifest(), storage, null);
      IntStream.range(0, view.chunkCount()).forEach(i -> copy.add(i, view.chunk(i)));
      return copy.save();
    }
  }

  private CheckedCut.Entry opening(int contract) {
    int payer = contract % PAYERS;
    Intent intent =
        intent(CONTRACT, payer, 0).arguments(List.of(new Data.Text(tagOf(contract)))).build();
    contracts[contract] = intent.id();
    return entry(intent, CONTRACT, payer);
  }

  private static Hash addressOf(SigningKey key) {
    return Purse.of(key.publicKey()).address();
  }
}
