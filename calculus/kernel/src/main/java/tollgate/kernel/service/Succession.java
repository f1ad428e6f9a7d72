package tollgate.kernel.service;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tollgate.kernel.Header;
import tollgate.kernel.Program;

/**
 * What an upgrade must keep, so that all that is stored still has its type, and every caller's
 * proof and every stored timer still holds. It may add cells, tables and methods, and where the
 * rules let it grow, last columns and imports of services.
 */
public final class Succession {
  private Succession() {}

  /** The first thing that the next program does not keep, or null. Both have been checked. */
  public static @Nullable String difference(Program last, Program next, boolean mayGrow) {
    Direct old = Objects.requireNonNull(last.direct());
    Service was = Objects.requireNonNull(old.service());
    Direct code = next.direct();
    Service service = next.service();
    if (code == null || service == null) {
      return "it is no service";
    }
    if (!old.parameters().equals(code.parameters())
        || !isKept(last.header(), next.header(), mayGrow)) {
      return "its label, parameters, purses, imports or computed amounts differ";
    }
    if (mayGrow && !hasPins(last, next)) {
      return "each new import must be a service, and have its pin";
    }
    if (!Objects.equals(was.upgrading(), service.upgrading())
        || !isKept(was.ending(), service.ending())) {
      return "its terms of ending or upgrading differ";
    }
    if (!was.assets().equals(service.assets())) {
      return "its assets differ";
    }
    if (!Prices.UPGRADE_ENTRY.covers(code.entry().cost()) || !code.loops().isEmpty()) {
      return "its new cells' first values cost too much";
    }
    String members = lost("cell", was.cells(), service.cells(), Field::name, Object::equals);
    if (members == null) {
      members =
          lost(
              "table",
              was.tables(),
              service.tables(),
              Service.Table::name,
              mayGrow ? Succession::isWidened : Object::equals);
    }
    for (int i = 0; members == null && i < was.methods().size(); i++) {
      members = changed(was.methods().get(i).signature(), service);
    }
    return members;
  }

  /**
   * The first way in which a program with no {@link #difference} would undo what is stored, or
   * null.
   *
   * @param timed the {@link TimedMethods#waiting} of each known program, once and in order
   */
  public static @Nullable String harm(
      Program last, List<Map<String, Boolean>> timed, Program next) {
    Service was = Objects.requireNonNull(last.service());
    String column = KeptNames.lost(was, Objects.requireNonNull(next.service()));
    if (column != null) {
      return "the columns of `" + column + "` must keep their names and places";
    }
    int cells = was.cells().size();
    if (!fillsOnly(Objects.requireNonNull(next.direct()).entry().body(), cells)) {
      return "it does more than give new cells their first values, so it was not built to follow the code in force";
    }
    Set<String> needingCaller = TimedMethods.needingCaller(next);
    Set<String> aborting = TimedMethods.aborting(next);
    for (Map<String, Boolean> each : timed) {
      for (Map.Entry<String, Boolean> method : each.entrySet()) {
        String name = method.getKey();
        if (needingCaller.contains(name) || (aborting.contains(name) && !method.getValue())) {
          return "a timer may be waiting for `"
              + name
              + "`, which could now abort or ask for its caller";
        }
      }
    }
    // Only the first program is kept once it is replaced, so any other must hand its timers on.
    Set<String> stillSet = TimedMethods.in(next);
    for (String name : timed.getLast().keySet()) {
      if (timed.size() > 1 && !stillSet.contains(name)) {
        return "a timer may be waiting for `"
            + name
            + "`, so keep a line that sets one, if only in a private method";
      }
    }
    return null;
  }

  private static boolean fillsOnly(Term entry, int firstCell) {
    return switch (entry) {
      case Term.Block it -> it.terms().stream().allMatch(term -> fillsOnly(term, firstCell));
      case Term.Assign it -> it.place() instanceof Term.Cell(int index) && index >= firstCell;
      default -> false;
    };
  }

  private static boolean isKept(Header last, Header next, boolean mayGrow) {
    List<String> imports = kindsOfImports(next);
    return last.parameters().equals(next.parameters())
        && last.formulas().equals(next.formulas())
        && last.purses().equals(next.purses())
        && last.publications().equals(next.publications())
        && kindsOfImports(last)
            .equals(mayGrow ? imports.stream().limit(last.imports().size()).toList() : imports);
  }

  private static boolean hasPins(Program last, Program next) {
    List<Header.Import> imports = next.header().imports();
    List<Header.Import> added = imports.subList(last.header().imports().size(), imports.size());
    List<AddedImports.Pin> kept = AddedImports.in(last);
    List<AddedImports.Pin> pins = AddedImports.in(next);
    return added.stream().noneMatch(Header.Import::isSentOn)
        && pins.size() == kept.size() + added.size()
        && pins.subList(0, kept.size()).equals(kept);
  }

  /** Whether a table is the same, but for any new last columns that old rows can read as blank. */
  private static boolean isWidened(Service.Table last, Service.Table next) {
    int width = last.value().parts().size();
    List<Type> columns = next.value().parts();
    return last.equals(next)
        || (next.value().kind() == Type.Kind.TUPLE
            && columns.size() > width
            && last.equals(next.withColumns(width))
            && columns.stream().skip(width).allMatch(Succession::hasBlank));
  }

  /** The address of zeros is no one's, and an empty stack has no home. */
  private static boolean hasBlank(Type type) {
    return switch (type.kind()) {
      case ADDRESS, STACK -> false;
      case TUPLE -> type.parts().stream().allMatch(Succession::hasBlank);
      default -> true;
    };
  }

  private static List<String> kindsOfImports(Header header) {
    return header.imports().stream().map(it -> it.isSentOn() + it.name()).toList();
  }

  /** The fuel and the room of {@code on end} are held already. */
  private static boolean isKept(Service.@Nullable Ending last, Service.@Nullable Ending next) {
    if (last == null || next == null) {
      return last == null && next == null;
    }
    return last.latestMs().equals(next.latestMs())
        && last.heir().equals(next.heir())
        && last.onEnd().cost().equals(next.onEnd().cost());
  }

  private static <T> @Nullable String lost(
      String kind,
      List<T> last,
      List<T> next,
      Function<T, String> nameOf,
      BiPredicate<T, T> isKept) {
    for (int i = 0; i < last.size(); i++) {
      if (i == next.size() || !isKept.test(last.get(i), next.get(i))) {
        return "the %s `%s` must keep its type and its place, and new ones come last"
            .formatted(kind, nameOf.apply(last.get(i)));
      }
    }
    return null;
  }

  private static @Nullable String changed(Signature last, Service service) {
    Routine next = service.method(last.name());
    if (next == null || !next.signature().withCost(last.cost()).equals(last)) {
      return "the method `" + last.name() + "` must stay, with its parameters and its result";
    }
    return last.cost().covers(next.cost())
        ? null
        : "the method `" + last.name() + "` costs more than it has published";
  }
}
