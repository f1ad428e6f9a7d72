package tollgate.kernel.check;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import tollgate.codec.Bytes;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.kernel.Data;
import tollgate.kernel.Header;
import tollgate.kernel.Limits;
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

  private static final long[] NO_DRAWS = {};

  private final VerifiedProgram program;
  private final List<Data> arguments;
  private final List<Data> inputs;
  private final List<Hash> purses;
  private final long unwrapSteps;
  private final long fuel;
  private final long bound;
  private final long[] drawAmounts;
  private final Cost directCost;
  private List<Claim> demand;
  private List<AssetClaim> assetDemand = List.of();
  private final List<String> labels;
  private final boolean needsWideFormulas;

  Instance(VerifiedProgram program, List<Data> arguments, List<Hash> purses, long startMs) {
    this.program = program;
    this.arguments = arguments;
    this.purses = purses;
    Header header = program.program().header();
    Inputs.expectCount("purses", header.purses().size(), purses.size());
    Inputs given = new Inputs(program, arguments, startMs);
    inputs = given.all();
    unwrapSteps = given.unwrapSteps();
    needsWideFormulas = given.needsWideFormulas();
    Direct direct = program.program().direct();
    directCost = direct == null ? Cost.ZERO : DirectArguments.costOf(this, given, direct);
    fuel = given.fuel();
    int draws = header.draws().size();
    drawAmounts = draws == 0 ? NO_DRAWS : new long[draws];
    demand = fuel > 0 ? List.of(new Claim(purses.get(0), fuel)) : List.of();
    long total = fuel;
    for (int i = 0; i < draws; i++) {
      Header.Draw draw = header.draws().get(i);
      drawAmounts[i] = given.evaluate(draw.amount());
      Hash asset = drawAsset(i);
      if (asset.equals(Hash.ZERO)) {
        total = Inputs.add(total, drawAmounts[i]);
        claim(purses.get(draw.purse()), drawAmounts[i]);
      } else {
        claim(asset, purses.get(draw.purse()), drawAmounts[i]);
      }
    }
    bound = given.boundWith(fuel);
    labels = labelsOf(header.publications(), given);
  }

  public VerifiedProgram program() {
    return program;
  }

  public List<Data> arguments() {
    return arguments;
  }

  /** The arguments and then the values of the formulas, with which the root frame starts. */
  public List<Data> inputs() {
    return inputs;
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

  private void claim(Hash purse, long amount) {
    if (amount == 0) {
      return;
    }
    int at = 0;
    while (at < demand.size() && !demand.get(at).purse().equals(purse)) {
      at++;
    }
    Claim sum = new Claim(purse, amount + (at < demand.size() ? demand.get(at).amount() : 0));
    if (at == 0 && demand.size() == 1) {
      demand = List.of(sum);
    } else {
      Claim[] claims = demand.toArray(new Claim[Math.max(demand.size(), at + 1)]);
      claims[at] = sum;
      demand = List.of(claims);
    }
  }

  private void claim(Hash asset, Hash purse, long amount) {
    List<AssetClaim> claims = new ArrayList<>(assetDemand.size() + 1);
    long total = Inputs.add(0, amount);
    for (AssetClaim earlier : assetDemand) {
      if (earlier.asset().equals(asset) && earlier.purse().equals(purse)) {
        total = Inputs.add(total, earlier.amount());
      } else {
        claims.add(earlier);
      }
    }
    if (total > 0) {
      claims.add(new AssetClaim(asset, purse, total));
    }
    assetDemand = List.copyOf(claims);
  }

  private List<String> labelsOf(List<Header.Publication> publications, Inputs given) {
    if (publications.size() <= 1) {
      return publications.isEmpty() ? List.of() : List.of(labelOf(publications.get(0), given));
    }
    Set<String> all = LinkedHashSet.newLinkedHashSet(publications.size());
    for (Header.Publication publication : publications) {
      boolean isNew = all.add(labelOf(publication, given));
      Refuse.unless(isNew, Cause.ARGUMENTS, "a label is published twice");
    }
    return List.copyOf(all);
  }

  private String labelOf(Header.Publication publication, Inputs given) {
    int suffix = publication.suffixParameter();
    String label = publication.label(arguments);
    if (suffix != Header.Publication.NO_SUFFIX
        && Encoder.sizeOfText(label) > Limits.LABEL_BYTES_MAX) {
      throw given.bad(suffix, "makes a label of over " + Limits.LABEL_BYTES_MAX + " bytes");
    }
    return label;
  }
}
