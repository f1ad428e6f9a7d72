package tollgate.prover.flow;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tollgate.kernel.Data;
import tollgate.kernel.Expr;
import tollgate.kernel.Proc;

/** Stands for some of the values that a program may handle. Stacks are left out. */
public sealed interface Value {
  Kind kind();

  /** A quote may turn out to be plain data, unless some part of it does more than name a value. */
  default boolean mayBe(Kind wanted) {
    return switch (this) {
      case Constant _ -> kind().isWithin(wanted);
      case Code code -> wanted == Kind.ANY || !code.isProcess();
      default -> kind().overlaps(wanted);
    };
  }

  record Constant(Data data) implements Value {
    @Override
    public Kind kind() {
      return Kind.of(data);
    }
  }

  /** Ground data that is not known before the run. */
  record Computed(Kind kind) implements Value {}

  /**
   * What came from another deployment, or was made from that.
   *
   * @param isWhole whether it is the very field that came
   */
  record Foreign(Kind kind, Origin origin, boolean isWhole) implements Value {}

  /**
   * A field of a receive that other deployments can reach.
   *
   * @param site the number of the bind, which matters only for a whole value
   * @param isCaller whether it comes through a published name
   */
  record Origin(int site, int field, boolean isCaller) {}

  /** What another deployment has registered, under this URI if it is known. */
  record Registered(@Nullable Data uri) implements Value {
    @Override
    public Kind kind() {
      return Kind.ANY;
    }
  }

  /** Every name that one {@code new}, import or publication stands for. */
  record Name(int variable) implements Value {
    @Override
    public Kind kind() {
      return Kind.NAME;
    }
  }

  /** A name that the machine provides. It has the plain type. */
  enum Given implements Value {
    PRINTER,
    DEPLOYER_ID;

    @Override
    public Kind kind() {
      return Kind.NAME;
    }
  }

  /** Every process that one quote makes. */
  final class Code implements Value {
    final Expr.Quote quote;

    /** All that its terms mention, which is all that a pattern could take out of it. */
    public final Set<Value> contents = new LinkedHashSet<>();

    Code(Expr.Quote quote) {
      this.quote = quote;
    }

    public boolean isProcess() {
      return isProcess(quote.body().proc());
    }

    private static boolean isProcess(Proc part) {
      return part instanceof Proc.Par par
          ? par.parts().stream().anyMatch(Code::isProcess)
          : !(part instanceof Proc.Eval);
    }

    @Override
    public Kind kind() {
      return Kind.CODE;
    }
  }

  /** Every collection of one kind that one term makes. */
  final class Collection implements Value {
    private final Kind kind;

    /** The items one by one, if it is a list or tuple written out. Otherwise it is empty. */
    final List<Set<Value>> positions = new ArrayList<>();

    public final Set<Value> keys = new LinkedHashSet<>();

    /** Its items, or a map's values. */
    public final Set<Value> items = new LinkedHashSet<>();

    Collection(Kind kind) {
      this.kind = kind;
    }

    @Override
    public Kind kind() {
      return kind;
    }
  }
}
