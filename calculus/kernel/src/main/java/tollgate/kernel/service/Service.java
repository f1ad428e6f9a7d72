package tollgate.kernel.service;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;

/**
 * What a service keeps, and its methods. Terms refer to each by its index. The names are for users,
 * and are distinct within each list.
 *
 * @param assets those that it issues. Only a service that never ends has any
 * @param methods each may call only those before it
 * @param ending null if it never ends
 * @param upgrading null if its code is final
 */
public record Service(
    List<Asset> assets,
    List<Field> cells,
    List<Table> tables,
    List<Routine> methods,
    @Nullable Ending ending,
    @Nullable Upgrading upgrading) {
  public static final int NO_METHOD = -1;

  /** The method by which the compiler lets an admin post new code. */
  public static final String UPGRADE = "upgrade";

  public record Asset(String name, boolean isFreezable) {
    /** Its id, in the service that a deployment made. */
    public Hash idIn(Hash deployment) {
      return new Encoder().text("asset").hash(deployment).text(name).digest();
    }
  }

  /**
   * Rows in ascending order of key: numbers by value, false before true, bytes and UTF-8 text as
   * unsigned bytes with a prefix first, and tuples field by field. A key holds no list or stack.
   */
  public record Table(String name, Type key, Type value) {
    /** As it was when its rows, which are tuples, had only so many columns. */
    public Table withColumns(int count) {
      return new Table(name, key, Type.tuple(value.parts().subList(0, count)));
    }
  }

  /**
   * {@code ends by latestMs to heir}.
   *
   * @param onEnd has no parameters, result or caller. It may call all of the service's methods
   */
  public record Ending(Term.Given latestMs, Term.Given heir, Routine onEnd) {}

  /**
   * {@code upgradable by admin after noticeMs}. Room to grow is in the signatures' costs.
   *
   * @param admin a {@link Term.Given} or a {@link Term.Cell}
   */
  public record Upgrading(Term admin, Term.Given noticeMs) {}

  /** The index of the method or view of that name that others may call, or {@link #NO_METHOD}. */
  public int indexOf(String name) {
    for (int i = 0; i < methods.size(); i++) {
      Signature signature = methods.get(i).signature();
      if (signature.isPublic() && signature.name().equals(name)) {
        return i;
      }
    }
    return NO_METHOD;
  }

  /** The method or view of that name, public or private. */
  public @Nullable Routine method(String name) {
    return methods.stream()
        .filter(it -> it.signature().name().equals(name))
        .findFirst()
        .orElse(null);
  }

  /** What others may call. */
  public List<Signature> published() {
    return methods.stream().map(Routine::signature).filter(Signature::isPublic).toList();
  }

  /** Whether these methods, which it {@link #allows}, name their parameters as it does. */
  public boolean hasNamesOf(List<Signature> assumed) {
    return assumed.stream()
        .allMatch(it -> methods.get(indexOf(it.name())).signature().hasNamesOf(it));
  }

  /** Whether a proof that assumed these methods holds of this service. The merge asks. */
  public boolean allows(List<Signature> assumed) {
    for (Signature each : assumed) {
      int index = indexOf(each.name());
      if (index == NO_METHOD || !methods.get(index).signature().allows(each)) {
        return false;
      }
    }
    return true;
  }
}
