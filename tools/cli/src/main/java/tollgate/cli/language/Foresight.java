package tollgate.cli.language;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import tollgate.kernel.ChannelType;
import tollgate.kernel.Data;
import tollgate.kernel.Header;
import tollgate.kernel.Shape;

/** The tolls that a later file's contracts need on open names, so that earlier sends bring them. */
final class Foresight {
  private final Map<Data, SortedMap<Integer, Shape>> shapes = new HashMap<>();

  /** Returns whether any toll has gone up. They only do, so learning comes to an end. */
  boolean learn(Header header) {
    boolean hasNews = false;
    for (Header.Open open : header.opens()) {
      SortedMap<Integer, Shape> known = shapes.computeIfAbsent(open.name(), _ -> new TreeMap<>());
      for (Shape shape : open.type().shapes()) {
        Shape old = known.getOrDefault(shape.arity(), Shape.plain(shape.arity()));
        if (shape.toll().covers(old.toll()) && !old.toll().covers(shape.toll())) {
          known.put(shape.arity(), shape);
          hasNews = true;
        }
      }
    }
    return hasNews;
  }

  /** A name's type: what the ledger has settled, and what is foreseen for the other arities. */
  Optional<ChannelType> openName(Data name, List<Shape> settled) {
    SortedMap<Integer, Shape> all = new TreeMap<>(shapes.getOrDefault(name, new TreeMap<>()));
    settled.forEach(shape -> all.put(shape.arity(), shape));
    return Optional.of(new ChannelType(List.copyOf(all.values())));
  }
}
