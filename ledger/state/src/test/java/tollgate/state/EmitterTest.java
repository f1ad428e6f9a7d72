package tollgate.state;

import static org.assertj.core.api.Assertions.assertThat;
import static tollgate.state.Exchange.address;
import static tollgate.state.Exchange.main;

import java.util.List;
import org.junit.jupiter.api.Test;
import tollgate.codec.Hash;
import tollgate.machine.Budget;
import tollgate.protocol.Effects;

class EmitterTest {
  private final Exchange exchange = new Exchange(Budget.DEFAULT);

  private List<Effects.Event> eventsOf(CheckedCut.Entry entry) {
    exchange.cut(entry);
    return exchange.answer(entry).effects().events();
  }

  @Test
  void aForgedEventDiffersFromTheAuctionsOnlyByItsEmitter() {
    CheckedCut.Entry auction = exchange.auction("lot", 60_000);
    Hash pin = auction.authorized().id();
    exchange.cut(auction);
    exchange.cut(exchange.bid(1, "lot", auction, 5));
    Effects.Event real = eventsOf(exchange.bid(2, "lot", auction, 6)).getFirst();
    CheckedCut.Entry forger =
        exchange.deploy(2, "param to: Address\nemit(to, (\"outbid\", \"lot\"))", address(main(1)));
    Effects.Event forged = eventsOf(forger).getFirst();

    assertThat(real.emitter()).isEqualTo(new Effects.Emitter(pin, main(0).address()));
    assertThat(forged)
        .isEqualTo(
            new Effects.Event(
                real.topic(),
                real.value(),
                new Effects.Emitter(forger.authorized().id(), main(2).address())));
    assertThat(List.of(real, forged)).map(it -> it.isFrom(pin)).containsExactly(true, false);
  }

  @Test
  void codeThatAnotherProgramRunsStillSpeaksForItsWriter() {
    String runs =
        "new run in { publish run as \"run\" | contract run(@code: Proc<10>) = { *code } }";
    CheckedCut.Entry runner = exchange.deploy(1, runs);
    exchange.cut(runner);
    CheckedCut.Entry writer =
        exchange.callOf(2, "import run = \"run\"\nrun!({ emit(\"mine\") })", runner, "run");
    assertThat(eventsOf(writer))
        .map(Effects.Event::emitter)
        .containsExactly(new Effects.Emitter(writer.authorized().id(), main(2).address()));
  }
}
