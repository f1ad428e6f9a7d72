package tollgate.prover.lower;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tollgate.kernel.Data;
import tollgate.kernel.Op;

/**
 * Works out collections' methods on literals, so that an unrolled loop can be steered by them. Null
 * leaves one for the machine.
 */
final class Lookups {
  private Lookups() {}

  static @Nullable Data read(Op op, List<Data> values) {
    return switch (values.getFirst()) {
      case Data.MapOf map when op == Op.LENGTH -> new Data.Int(map.size());
      case Data.SetOf set when op == Op.LENGTH -> new Data.Int(set.size());
      case Data.MapOf map when op == Op.GET -> find(map, values.get(1)).orElse(Data.NIL);
      case Data.MapOf map when op == Op.GET_OR_ELSE ->
          find(map, values.get(1)).orElse(values.get(2));
      case Data.MapOf map when op == Op.CONTAINS ->
          new Data.Bool(find(map, values.get(1)).isPresent());
      case Data.SetOf set when op == Op.CONTAINS ->
          new Data.Bool(set.items().contains(values.get(1)));
      default -> null;
    };
  }

  /** The result may be past the limits on a value. */
  static @Nullable Data grow(Op op, List<Data> values) {
    Data last = values.getLast();
    return switch (values.getFirst()) {
      case Data.Text(String text) when op == Op.CONCAT && last instanceof Data.Text(String more) ->
          new Data.Text(text + more);
      case Data.ListOf list when op == Op.CONCAT && last instanceof Data.ListOf more ->
          new Data.ListOf(both(list.items(), more.items()));
      case Data.SetOf set when op == Op.INSERT -> new Data.SetOf(both(set.items(), List.of(last)));
      case Data.MapOf map when op == Op.PUT ->
          new Data.MapOf(both(map.entries(), List.of(new Data.Entry(values.get(1), last))));
      default -> null;
    };
  }

  private static Optional<Data> find(Data.MapOf map, Data key) {
    return map.entries().stream()
        .filter(entry -> entry.key().equals(key))
        .map(Data.Entry::value)
        .findFirst();
  }

  private static <T> List<T> both(List<T> first, List<T> second) {
    List<T> all = new ArrayList<>(first);
    all.addAll(second);
    return all;
  }
}
