package tollgate.kernel.check;

import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;
import tollgate.kernel.Data;
import tollgate.kernel.Header;
import tollgate.kernel.Node;
import tollgate.kernel.Position;
import tollgate.kernel.Program;
import tollgate.kernel.service.Cost;
import tollgate.kernel.service.Direct;

/** A program whose proof holds. Only the {@link Checker} makes one. It is immutable. */
public final class VerifiedProgram implements Verdict {
  private final Program program;
  private final byte[] bytes;
  private final Hash hash;
  private final List<Node> sites;
  private final long fixedFuel;

  /** That of a direct call, if no argument changes it. */
  private final @Nullable Cost fixedCost;

  /** Built on first use, since most programs that are checked never run. */
  private volatile @Nullable IdentityHashMap<Node, Integer> siteIndexes;

  VerifiedProgram(Program program, List<Node> sites, byte[] bytes) {
    this.sites = Collections.unmodifiableList(sites);
    this.program = program;
    this.bytes = bytes;
    this.hash = Hash.of(bytes);
    boolean isFixed =
        program.fuel().terms().isEmpty()
            && program.fuel().constant() <= Integer.MAX_VALUE
            && program.header().draws().stream()
                .noneMatch(it -> it.amount() instanceof Header.Amount.Fuel);
    this.fixedFuel = isFixed ? program.fuel().constant() : -1;
    Direct direct = program.direct();
    this.fixedCost = direct != null && direct.loops().isEmpty() ? direct.cost(List.of()) : null;
  }

  public Program program() {
    return program;
  }

  /** See {@link ProgramCodec}. */
  public int version() {
    return program.version();
  }

  /** The encoding, which no one may change. */
  public byte[] bytes() {
    return bytes;
  }

  /** The SHA-256 of the encoding. */
  public Hash hash() {
    return hash;
  }

  /**
   * Its receives, quotes and funding slots, in an order that the bytes fix, so that stored state
   * can refer to code by index. The first entry stands for the root, and is Nil.
   */
  public List<Node> sites() {
    return sites;
  }

  /** The index in {@link #sites} of that very node. */
  public int indexOf(Node site) {
    IdentityHashMap<Node, Integer> indexes = siteIndexes;
    if (indexes == null) {
      indexes = new IdentityHashMap<>(sites.size());
      for (int i = 0; i < sites.size(); i++) {
        indexes.putIfAbsent(sites.get(i), i);
      }
      siteIndexes = indexes;
    }
    return Objects.requireNonNull(indexes.get(site), "not a site of this program");
  }

  /** Prices a call that is valid from the time 0. */
  public Instantiation instantiate(List<Data> arguments, List<Hash> purses) {
    return instantiate(arguments, purses, 0);
  }

  /**
   * Prices one call, in time linear in its arguments and without looking at the code.
   *
   * @param startMs the time from which it is valid
   */
  public Instantiation instantiate(List<Data> arguments, List<Hash> purses, long startMs) {
    try {
      return new Instance(this, List.copyOf(arguments), List.copyOf(purses), startMs);
    } catch (Refused e) {
      return e.at(Position.NONE);
    }
  }

  /** What every call's bound has beside its unwrapping, or -1 if only its arguments can tell. */
  public long fixedFuel() {
    return fixedFuel;
  }

  /** As {@link Direct#cost}, of its own direct code. */
  public Cost costOf(Direct direct, List<Data> arguments) {
    return fixedCost != null ? fixedCost : direct.cost(arguments);
  }

  /** The {@link Instance#bound} alone, or 0 if the arguments give none. It checks no more. */
  public long boundOf(List<Data> arguments, long startMs) {
    try {
      Inputs inputs = new Inputs(this, arguments, startMs);
      return inputs.boundWith(inputs.fuel());
    } catch (Refused _) {
      return 0;
    }
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof VerifiedProgram verified && hash.equals(verified.hash);
  }

  @Override
  public int hashCode() {
    return hash.hashCode();
  }

  @Override
  public String toString() {
    return "program " + hash;
  }
}
