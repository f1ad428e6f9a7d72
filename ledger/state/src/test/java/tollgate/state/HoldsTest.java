package tollgate.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import tollgate.codec.Hash;
import tollgate.kernel.Data;
import tollgate.kernel.Tariff;
import tollgate.kernel.service.AssetAccount;
import tollgate.machine.Budget;
import tollgate.machine.Contents;
import tollgate.machine.edition.Edition;
import tollgate.runtime.Query;
import tollgate.state.ServiceStory.Published;
import tollgate.state.store.DamagedStateException;
import tollgate.state.store.NodeLog;
import tollgate.state.store.Storage;

/** A held height reads as the ledger did then, whatever has happened since. */
class HoldsTest {
  private static final int ROWS = 40;
  private static final String BOOK =
      """
      ends never {
        asset coin
        table rows: Nat -> Nat
        cell last: Nat
        method set(key: Nat, value: Nat) { rows.put(key, value); last = value; deposit(mint(coin, 1), caller()) }
        method fill(from: Nat) { each i in [0, 1, 2, 3, 4, 5, 6, 7] { rows.put(from + i, 1) } }
        view twice(): Nat { return 2 * last }
      }""";
  private static final String NOTES =
      "new note, kept in { publish note | contract note(@n: Int) = { kept!(n) } }";

  private final Log log = new Log();
  private final Random random = new Random(17);

  private final class Network {
    final Exchange exchange;
    final ServiceStory story;
    final Published book;
    final Published notes;
    final Holds holds;

    Network(long cacheBytes) {
      Storage storage = new Storage(log, cacheBytes, 1 << 20);
      exchange =
          new Exchange(Edition.NEWEST, Budget.DEFAULT, Exchange.FUEL, Tariff.DEVELOPMENT, storage);
      story = new ServiceStory(exchange);
      book = story.deploy("book", BOOK);
      notes = story.deployPlain("note", NOTES);
      holds = exchange.ledger.holds();
      for (int from = 0; from < ROWS; from += 8) {
        story.call(1, "book.fill(%d)".formatted(from), book);
      }
    }

    void write() {
      String set = "book.set(%d, %d)".formatted(random.nextInt(ROWS), random.nextInt(1000));
      exchange.cut(
          story.block(1, set, book),
          story.entry(2, "import note from \"note.rho\"\nnote!(7)", notes),
          exchange.transfer(3, 4, 1));
    }

    long hold() {
      holds.want();
      while (!holds.has(exchange.ledger.checkpoint().height())) {
        exchange.cut();
      }
      return exchange.ledger.checkpoint().height();
    }

    List<?> everythingIn(Contracts state) {
      List<AssetAccount> accounts = state.accounts(Exchange.wallet(1).address(), Hash.ZERO, 10);
      return List.of(
          state.checkpoint(),
          state.read(book.name(), new Query.Rows("rows", List.of(), null, 7)),
          state.read(book.name(), new Query.Rows("rows", List.of(), new Data.Int(6), ROWS)),
          state.read(book.name(), new Query.View("twice", List.of())),
          state.contents(
              notes.name(), new Contents.Query(Optional.empty(), Optional.empty(), 0, 200)),
          accounts.stream().map(state::prove).toList(),
          accounts.stream().map(it -> state.asset(it.asset())).toList());
    }

    boolean isReadable(long height) {
      return holds.read(height, this::everythingIn).isPresent();
    }
  }

  @Test
  void eachHeldHeightStaysAsItWas() {
    Network net = new Network(64 << 20);
    Map<Long, List<?>> then = new TreeMap<>();
    for (int round = 0; round < 6; round++) {
      net.write();
      then.put(net.hold(), net.everythingIn(net.exchange.ledger));
      net.write();
      net.exchange.ledger.save();
      then.forEach((at, all) -> assertThat(net.holds.read(at, net::everythingIn)).contains(all));
    }
    assertThat(then.values()).doesNotHaveDuplicates();
  }

  @Test
  void onlyMarksAreHeldAndOnlyWhenWanted() {
    Network net = new Network(64 << 20);
    long unwanted = net.exchange.ledger.checkpoint().height();
    List<Long> heldMs = new ArrayList<>();
    for (int cut = 0; cut < 40; cut++) {
      net.exchange.cut();
      net.holds.want();
      if (net.holds.has(net.exchange.ledger.checkpoint().height())) {
        heldMs.add(net.exchange.nowMs);
      }
    }
    assertThat(heldMs).hasSize(4).allMatch(ms -> ms % Holds.GRID_MS == 0);
    for (long height = 0; height <= unwanted; height++) {
      assertThat(net.isReadable(height)).isFalse();
    }
  }

  @Test
  void aHeightGoesWhenItIsIdleOrOld() {
    Network net = new Network(64 << 20);
    long idle = net.hold();
    net.exchange.cut();
    long used = net.hold();
    long endMs = net.exchange.nowMs + Holds.AGE_MS_MAX;
    while (net.exchange.nowMs <= endMs) {
      assertThat(net.isReadable(used)).isTrue();
      net.exchange.nowMs += Holds.IDLE_MS_MAX - Exchange.CUT_MS;
      net.exchange.cut();
      assertThat(net.holds.has(idle)).isFalse();
    }
    assertThat(net.isReadable(used)).isFalse();
  }

  @Test
  void whenMemoryIsShortNewcomersGoBeforeALongRead() {
    Network net = new Network(400 << 10);
    long first = net.hold();
    List<?> all = net.everythingIn(net.exchange.ledger);
    List<Long> others = new ArrayList<>();
    for (int round = 0; round < 30; round++) {
      assertThat(net.holds.read(first, net::everythingIn)).contains(all);
      net.write();
      others.add(net.hold());
      assertThat(((Books) net.exchange.ledger.engine()).store().viewedRecordBytes())
          .isLessThanOrEqualTo(100 << 10);
    }
    assertThat(net.holds.has(others.getFirst())).isFalse();
  }

  @Test
  void aHeightWhoseLogIsFreedIsGoneAndNotDamage() {
    Network net = new Network(1);
    net.exchange.ledger.save();
    long height = net.hold();
    log.freedOffset = log.end();

    assertThat(net.isReadable(height)).isFalse();
    assertThat(net.holds.has(height)).isFalse();
  }

  private static final class Log implements NodeLog {
    private byte[] bytes = new byte[0];
    private int end;
    long freedOffset;

    @Override
    public long end() {
      return end;
    }

    @Override
    public void append(byte[] more, int length) {
      if (end + length > bytes.length) {
        bytes = Arrays.copyOf(bytes, 2 * (end + length));
      }
      System.arraycopy(more, 0, bytes, end, length);
      end += length;
    }

    @Override
    public byte[] read(long offset, int length) {
      if (offset < freedOffset) {
        throw new DamagedStateException(offset);
      }
      return Arrays.copyOfRange(bytes, (int) offset, (int) offset + length);
    }
  }
}
