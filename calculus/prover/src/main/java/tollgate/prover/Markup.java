package tollgate.prover;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tollgate.kernel.Header;
import tollgate.kernel.Header.Amount;
import tollgate.kernel.Linear;
import tollgate.kernel.Measure;
import tollgate.kernel.Notation;
import tollgate.kernel.Position;
import tollgate.kernel.Shape;
import tollgate.kernel.Sort;
import tollgate.kernel.check.Instance;
import tollgate.kernel.check.VerifiedProgram;

/**
 * What a ledger's types have added to a program's cost. Anyone can set the toll of an open name, so
 * a signer has to agree to all that those add. The signer chose its imports and URIs, but a
 * validator can lie about any type, so it has to agree to much more than {@code prove} shows.
 *
 * @param linked the program as it was proved against the ledger
 * @param own the same source proved by itself, if it has a proof so
 * @param toll the dearest shape that the ledger settled, or null if that is none
 * @param name what the source calls the name that has that shape
 * @param at where the source uses it
 * @param isByStrangers whether open names have added any of it
 */
public record Markup(
    VerifiedProgram linked,
    @Nullable VerifiedProgram own,
    @Nullable Shape toll,
    String name,
    int at,
    boolean isByStrangers) {
  /** A cost may double, or else rise by this much: room for calls on a few ordinary contracts. */
  public static final long UNASKED_MAX = 500;

  /** What a contract that the signer chose to import may ask for each item of a collection. */
  private static final long ITEM_MAX = 100;

  /**
   * The part of an import's toll that counts as the source's own cost. A rate for each unit of a
   * number does not, since that number may be a price.
   */
  static Linear ordinaryPart(Shape shape) {
    List<Sort> collections = List.of(Sort.Basic.LIST, Sort.Basic.SET, Sort.Basic.MAP);
    Predicate<Linear.Term> isForItems =
        it ->
            it.coefficient() <= ITEM_MAX
                && it.measure().high() != Measure.NONE
                && it.measure().equals(Measure.of(it.measure().high()))
                && collections.contains(shape.fields().get(it.measure().high()));
    Linear toll = shape.toll();
    return new Linear(
        toll.constant() <= UNASKED_MAX ? toll.constant() : 0,
        toll.terms().stream().filter(isForItems).toList());
  }

  /** Whether it needs no agreement, whatever the arguments. */
  public boolean isModest() {
    List<Linear> ownForms = own == null ? List.of() : fuels(own);
    return !isByStrangers
        && dearestToll() <= UNASKED_MAX
        && covers(ownForms, fuels(linked), Markup::allowed);
  }

  /** Whether it needs no agreement in one call. */
  public boolean isModest(Instance call, long startMs) {
    return !isByStrangers
        && dearestToll() <= UNASKED_MAX
        && call.bound() <= allowed(ownBound(call, startMs));
  }

  /** The bound that the source has by itself, for the same arguments. */
  public long ownBound(Instance call, long startMs) {
    return own != null
            && own.instantiate(call.arguments(), call.purses(), startMs) instanceof Instance alone
        ? alone.bound()
        : call.unwrapSteps();
  }

  /** A contract's callers, or a funding slot's stack, may pay it without the bound showing it. */
  public long dearestToll() {
    return toll == null ? 0 : toll.toll().constant();
  }

  /** Such as {@code the ledger gives `@"orders"` a toll of 900}. */
  public String cause() {
    return toll == null
        ? "the programs on the ledger ask for more"
        : "the ledger gives `" + name + "` a toll of " + Notation.tollOf(toll);
  }

  Unproved refusal() {
    return new Unproved(
        "toll-raised",
        cause() + ", so this costs more than its source shows",
        Math.max(1, Position.line(at)),
        Math.max(1, Position.column(at)),
        "Use a name from `new`, or name an import's source with `from`. To agree to the cost, give --fuel-max.");
  }

  /** Whether one proof of a source reserves all the fuel that another does. */
  static boolean covers(VerifiedProgram one, VerifiedProgram other) {
    return covers(fuels(one), fuels(other), UnaryOperator.identity());
  }

  private static boolean covers(List<Linear> own, List<Linear> forms, UnaryOperator<Linear> room) {
    return IntStream.range(0, forms.size())
        .allMatch(i -> room.apply(i < own.size() ? own.get(i) : Linear.ZERO).covers(forms.get(i)));
  }

  private static List<Linear> fuels(VerifiedProgram verified) {
    List<Linear> forms = new ArrayList<>(List.of(verified.program().fuel()));
    for (Header.Draw draw : verified.program().header().draws()) {
      if (draw.amount() instanceof Amount.Fuel(Linear form)) {
        forms.add(form);
      }
    }
    return forms;
  }

  private static Linear allowed(Linear form) {
    return new Linear(
        allowed(form.constant()),
        form.terms().stream()
            .map(it -> new Linear.Term(twice(it.coefficient()), it.measure()))
            .toList());
  }

  private static long allowed(long tokens) {
    return tokens < UNASKED_MAX ? tokens + UNASKED_MAX : twice(tokens);
  }

  private static long twice(long tokens) {
    return tokens > Long.MAX_VALUE / 2 ? Long.MAX_VALUE : 2 * tokens;
  }
}
