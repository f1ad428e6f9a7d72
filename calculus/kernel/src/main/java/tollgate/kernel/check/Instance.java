package tollgate.kernel.check;

import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import tollgate.codec.Bytes;
import tollgate.codec.Hash;
import tollgate.kernel.Data;
import tollgate.kernel.Formula;
import tollgate.kernel.Header;
import tollgate.kernel.Header.Amount;
import tollgate.kernel.Limits;
import tollgate.kernel.Linear;
import tollgate.kernel.Notation;
import tollgate.kernel.Steps;
import tollgate.kernel.check.Refusal.Cause;
import tollgate.kernel.service.Cost;
import tollgate.kernel.service.Direct;
import tollgate.kernel.service.Term;
import tollgate.kernel.service.Type;

/** A verified program with its arguments and purses, and the tokens that it demands for them. */
public final class Instance implements Instantiation {
  /** All that a deployment takes from one purse. */
  public record Claim(Hash purse, long amount) {}

  /** The same for an asset other than the token. */
  public record AssetClaim(Hash asset, Hash purse, long amount) {}

  private final VerifiedProgram program;
  private final List<Data> arguments;
  private final List<Data> inputs;
  private final List<Hash> purses;
  private final long unwrapSteps;
  private final long fuel;
  private final long bound;
  private final long[] drawAmounts;
  private final Cost directCost;
  private final List<Claim> demand;
  private List<AssetClaim> assetDemand = List.of();
  private final List<String> labels;
  private boolean needsWideFormulas;

  Instance(VerifiedProgram program, List<Data> arguments, List<Hash> purses, long startMs) {
    this.program = program;
    this.arguments = arguments;
    this.purses = purses;
    Header header = program.program().header();
    expectCount("purses", header.purses().size(), purses.size());
    unwrapSteps = Steps.unwrap(program.bytes().length + weighArguments(header.parameters()));
    inputs = header.formulas().isEmpty() ? arguments : new ArrayList<>(arguments);
    for (Formula formula : header.formulas()) {
      inputs.add(derive(formula, startMs));
    }
    Direct direct = program.program().direct();
    if (direct != null) {
      DirectArguments.check(this, direct);
    }
    fuel = add(unwrapSteps, evaluate(program.program().fuel()));
    List<Claim> claims = new ArrayList<>(2);
    claim(purses.getFirst(), fuel, claims);

    long total = fuel;
    long fuelInAll = fuel;
    drawAmounts = new long[header.draws().size()];
    for (int i = 0; i < drawAmounts.length; i++) {
      Header.Draw draw = header.draws().get(i);
      drawAmounts[i] = evaluate(draw.amount());
      Hash asset = drawAsset(i);
      if (!asset.equals(Hash.ZERO)) {
        claim(asset, purses.get(draw.purse()), drawAmounts[i]);
        continue;
      }
      total = add(total, drawAmounts[i]);
      fuelInAll += draw.amount() instanceof Amount.Fuel ? drawAmounts[i] : 0;
      claim(purses.get(draw.purse()), drawAmounts[i], claims);
    }
    bound = fuelInAll;
    demand = List.copyOf(claims);
    labels = labelsOf(header.publications());
    directCost = direct == null ? Cost.ZERO : direct.cost(arguments);
  }

  public VerifiedProgram program() {
    return program;
  }

  public List<Data> arguments() {
    return arguments;
  }

  /** The arguments and then the values of the formulas, with which the root frame starts. */
  public List<Data> inputs() {
    return Collections.unmodifiableList(inputs);
  }

  /** Whether a formula passes 64 bits on its way, which rules before 7 refuse. */
  public boolean needsWideFormulas() {
    return needsWideFormulas;
  }

  public List<Hash> purses() {
    return purses;
  }

  /** The value of one of a service's terms of ending or upgrading. */
  public Data valueOf(Term.Given given) {
    return switch (given) {
      case Term.Literal it -> it.value();
      case Term.Input it -> inputs.get(it.index());
      case Term.Purse it -> new Data.Blob(Bytes.wrap(purses.get(it.index()).toBytes()));
    };
  }

  /** The steps that the root activation takes before its process. */
  public long unwrapSteps() {
    return unwrapSteps;
  }

  /** The root activation's hand, unwrapping included, from the first purse. */
  public long fuel() {
    return fuel;
  }

  /** All the fuel that the proof reserves: {@link #fuel} and the draws that are fuel. */
  public long bound() {
    return bound;
  }

  /** The {@link Direct#cost} of a service or a block, and else zero. */
  public Cost directCost() {
    return directCost;
  }

  public long drawAmount(int draw) {
    return drawAmounts[draw];
  }

  /** Zeros for the token. */
  public Hash drawAsset(int draw) {
    Direct direct = program.program().direct();
    int parameter = direct == null ? -1 : direct.draws().get(draw).bound() - Type.FIRST_NAMED_ASSET;
    return parameter < 0
        ? Hash.ZERO
        : Hash.read(((Data.Blob) arguments.get(parameter)).value().array(), 0);
  }

  /** Its draws of other assets than the token, one positive claim for each asset and purse. */
  public List<AssetClaim> assetDemand() {
    return assetDemand;
  }

  /**
   * Fuel and draws of tokens together, one positive claim for each purse. Their sum fits in a long.
   */
  public List<Claim> demand() {
    return demand;
  }

  /** The whole label of each publication. They are distinct. */
  public List<String> labels() {
    return labels;
  }

  private long weighArguments(List<Header.Parameter> parameters) {
    expectCount("arguments", parameters.size(), arguments.size());
    long total = 0;
    for (int i = 0; i < parameters.size(); i++) {
      if (!parameters.get(i).sort().admits(arguments.get(i))) {
        throw bad(i, "must be of sort " + parameters.get(i).sort().name().toLowerCase(Locale.ROOT));
      }
      long weightBytes = arguments.get(i).weightBytes();
      if (weightBytes > Limits.VALUE_BYTES_MAX) {
        throw bad(
            i, "weighs " + weightBytes + " bytes, over the limit of " + Limits.VALUE_BYTES_MAX);
      }
      total += weightBytes;
    }
    return total;
  }

  private Data derive(Formula formula, long startMs) {
    try {
      return new Data.Int(evaluateExactly(formula, startMs));
    } catch (ArithmeticException _) {
      String written = Notation.input(program.program().header(), inputs.size());
      throw new Refused(
          Cause.ARGUMENTS, "the arguments make " + written + " overflow, divide by 0 or never end");
    }
  }

  /** Only a plain program's arithmetic ends at 64 bits. */
  private long evaluateExactly(Formula formula, long startMs) {
    try {
      return evaluate(formula, startMs);
    } catch (ArithmeticException e) {
      if (program.program().direct() == null) {
        throw e;
      }
      needsWideFormulas = true;
      return evaluateWide(formula, startMs).longValueExact();
    }
  }

  private BigInteger evaluateWide(Formula formula, long startMs) {
    return formula instanceof Formula.Binary it
        ? it.operator().apply(evaluateWide(it.left(), startMs), evaluateWide(it.right(), startMs))
        : BigInteger.valueOf(evaluate(formula, startMs));
  }

  private long evaluate(Formula formula, long startMs) {
    return switch (formula) {
      case Formula.Input input -> inputs.get(input.index()).size();
      case Formula.Literal literal -> literal.value();
      case Formula.Start _ -> startMs;
      case Formula.Binary it ->
          it.operator().apply(evaluate(it.left(), startMs), evaluate(it.right(), startMs));
      case Amount.Sum sum -> evaluate(sum);
    };
  }

  private long evaluate(Amount amount) {
    return switch (amount) {
      case Amount.Money money -> evaluate(money.form());
      case Amount.Fuel forFuel -> evaluate(forFuel.form());
      case Amount.Sum sum -> evaluate(sum);
    };
  }

  private long evaluate(Linear form) {
    long tokens = form.at(input -> inputs.get(input).size());
    Refuse.unless(
        tokens != Linear.NOT_NATURAL, Cause.ARGUMENTS, "the arguments make a count negative");
    return tokens;
  }

  private long evaluate(Amount.Sum sum) {
    if (!(arguments.get(sum.parameter()) instanceof Data.ListOf rows)) {
      throw bad(sum.parameter(), "must be a list");
    }
    long total = 0;
    for (int i = 0; i < rows.items().size(); i++) {
      if (!(cell(rows.items().get(i), sum.column()) instanceof Data.Int(long amount))
          || amount < 0) {
        throw bad(sum.parameter(), "needs an amount of 0 or more in row " + (i + 1));
      }
      total = add(total, amount);
    }
    return total;
  }

  private static Data cell(Data row, int column) {
    if (column == Amount.Sum.WHOLE_ROW) {
      return row;
    }
    boolean isRow = row instanceof Data.Tuple || row instanceof Data.ListOf;
    return isRow && column < row.size() ? row.children().get(column) : Data.NIL;
  }

  private static void claim(Hash purse, long amount, List<Claim> demand) {
    for (int i = 0; i < demand.size(); i++) {
      if (demand.get(i).purse().equals(purse)) {
        demand.set(i, new Claim(purse, demand.get(i).amount() + amount));
        return;
      }
    }
    if (amount > 0) {
      demand.add(new Claim(purse, amount));
    }
  }

  private void claim(Hash asset, Hash purse, long amount) {
    List<AssetClaim> claims = new ArrayList<>(assetDemand.size() + 1);
    long total = add(0, amount);
    for (AssetClaim earlier : assetDemand) {
      if (earlier.asset().equals(asset) && earlier.purse().equals(purse)) {
        total = add(total, earlier.amount());
      } else {
        claims.add(earlier);
      }
    }
    if (total > 0) {
      claims.add(new AssetClaim(asset, purse, total));
    }
    assetDemand = List.copyOf(claims);
  }

  private List<String> labelsOf(List<Header.Publication> publications) {
    List<String> all = new ArrayList<>(publications.size());
    for (Header.Publication publication : publications) {
      String label = labelOf(publication);
      Refuse.unless(!all.contains(label), Cause.ARGUMENTS, "a label is published twice");
      all.add(label);
    }
    return List.copyOf(all);
  }

  private String labelOf(Header.Publication publication) {
    int suffix = publication.suffixParameter();
    String label = publication.label(arguments);
    if (suffix != Header.Publication.NO_SUFFIX) {
      if (label.getBytes(StandardCharsets.UTF_8).length > Limits.LABEL_BYTES_MAX) {
        throw bad(suffix, "makes a label of over " + Limits.LABEL_BYTES_MAX + " bytes");
      }
    }
    return label;
  }

  /** A sum below {@link Long#MAX_VALUE}, which is what a form gives when it overflows. */
  private static long add(long a, long b) {
    Refuse.unless(b < Long.MAX_VALUE - a, Cause.OVERFLOW, "the demand is too large to count");
    return a + b;
  }

  private static void expectCount(String what, int expected, int given) {
    if (expected != given) {
      throw new Refused(
          Cause.ARGUMENTS, "the program takes " + expected + " " + what + ", but got " + given);
    }
  }

  Refused bad(int parameter, String problem) {
    String name = program.program().header().parameters().get(parameter).name();
    return new Refused(Cause.ARGUMENTS, "the argument for " + name + " " + problem);
  }
}
