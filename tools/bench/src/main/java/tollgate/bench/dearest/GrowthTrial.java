package tollgate.bench.dearest;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import tollgate.bench.dearest.Growth.Dimension;
import tollgate.bench.dearest.Trial.Bill;
import tollgate.codec.Bytes;
import tollgate.codec.Invariant;
import tollgate.kernel.Data;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.protocol.Import;
import tollgate.protocol.Intent;
import tollgate.prover.Imports;
import tollgate.prover.Options;
import tollgate.prover.Prover;
import tollgate.state.CheckedCut;
import tollgate.state.CheckedCut.Entry;
import tollgate.state.Ledger;

/** Runs a {@link Growth} on a testbed, and gives the bill of its slowest cut. */
public final class GrowthTrial {
  private static final int CUTS = 3;
  private static final int LOOP_TURNS = 2_000;

  private static final Options OPTIONS =
      Options.DEFAULT.allowingFaults().acceptingTolls().withoutSource();

  private final Testbed testbed;
  private final List<Entry> setUp = new ArrayList<>();
  private final List<Entry> calls = new ArrayList<>();

  private GrowthTrial(Testbed testbed) {
    this.testbed = testbed;
  }

  public static GrowthTrial of(Testbed testbed, Growth growth) {
    GrowthTrial trial = new GrowthTrial(testbed);
    List<IntFunction<Entry>> kinds =
        IntStream.range(0, growth.of(Dimension.PROGRAMS))
            .mapToObj(i -> growth.isService() ? trial.service(growth, i) : trial.plain(growth, i))
            .toList();
    for (int i = 0; !growth.isService() && i < growth.of(Dimension.LISTENERS); i++) {
      VerifiedProgram listener = prove(growth.listener(i), Imports.NONE);
      trial.setUp.add(Testbed.entry(Testbed.intent(listener, i, 1).build(), listener, i));
    }
    for (int payer = 0; payer < growth.of(Dimension.CALLS); payer++) {
      trial.calls.add(kinds.get(payer % kinds.size()).apply(payer));
    }
    return trial;
  }

  /** More calls to small contracts than a cut takes. */
  public static GrowthTrial honest(Testbed testbed) {
    GrowthTrial trial = new GrowthTrial(testbed);
    VerifiedProgram call =
        prove("param tag: String\nimport c = \"call/\" ++ tag\nc!(draw(payer, 1))", contracts());
    for (int payer = 0; payer < Testbed.PAYERS / 2; payer++) {
      Intent.Builder intent =
          Testbed.intent(call, payer, 1).importing(testbed.contract("0", payer));
      trial.calls.add(
          Testbed.entry(intent.arguments(List.of(new Data.Text("0"))).build(), call, payer));
    }
    return trial;
  }

  /** The calls come in one cut, and those after it run what was queued. */
  public Bill run() {
    Ledger ledger = testbed.fresh();
    for (Entry entry : setUp) {
      ledger.apply(Testbed.next(ledger, List.of(entry)));
    }
    List<Bill> bills = new ArrayList<>();
    for (int i = 0; i < CUTS; i++) {
      CheckedCut cut = Testbed.next(ledger, i == 0 ? calls : List.of());
      bills.add(Trial.billFor(cut, ledger));
    }
    Invariant.check(bills.getFirst().taken() == calls.size(), "every call is fit to be judged");
    return bills.stream().max(Comparator.comparingLong(Bill::nanos)).orElseThrow();
  }

  private IntFunction<Entry> plain(Growth growth, int number) {
    VerifiedProgram call = prove(growth.plainCall(number), contracts());
    List<Data> arguments = List.of(weight(growth), new Data.Text("0"), new Data.Int(LOOP_TURNS));
    return payer -> {
      Intent.Builder intent = Testbed.intent(call, payer, 2).arguments(arguments);
      IntStream.range(0, growth.of(Dimension.IMPORTS))
          .forEach(i -> intent.importing(testbed.contract("0", payer + i)));
      return Testbed.entry(intent.build(), call, payer);
    };
  }

  private IntFunction<Entry> service(Growth growth, int number) {
    String source = growth.service(number);
    VerifiedProgram service = prove(source, Imports.NONE);
    Intent born = withWallet(service, 0).arguments(List.of(new Data.Int(1))).build();
    setUp.add(Testbed.entry(born, service, 0));
    VerifiedProgram call = prove(growth.serviceCall(number), Imports.fromSources(_ -> source));
    Import pin = new Import(Testbed.addressOf(0), "timers" + number, born.id());
    return payer -> {
      Intent.Builder intent = withWallet(call, payer).importing(pin);
      return Testbed.entry(intent.arguments(List.of(weight(growth))).build(), call, payer);
    };
  }

  private static Intent.Builder withWallet(VerifiedProgram program, int payer) {
    Intent.Builder intent = Testbed.intent(program, payer, 2);
    return intent.purse(intent.build().purses().getFirst());
  }

  private static Data weight(Growth growth) {
    return new Data.Blob(Bytes.wrap(new byte[growth.of(Dimension.ARGUMENT_BYTES)]));
  }

  private static Imports contracts() {
    return Imports.NONE.orLookup(_ -> Optional.of(Testbed.contractType()));
  }

  private static VerifiedProgram prove(String source, Imports imports) {
    return Prover.prove(source, OPTIONS.withImports(imports)).orThrow().program();
  }
}
