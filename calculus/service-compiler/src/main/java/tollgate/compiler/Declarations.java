package tollgate.compiler;

import static java.util.Comparator.comparing;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import tollgate.kernel.ChannelType;
import tollgate.kernel.Formula;
import tollgate.kernel.Header;
import tollgate.kernel.LedgerParameter;
import tollgate.kernel.Limits;
import tollgate.kernel.Program;
import tollgate.kernel.Shape;
import tollgate.kernel.service.AddedImports;
import tollgate.kernel.service.ServiceLimits;
import tollgate.kernel.service.Term;
import tollgate.kernel.service.Type.Kind;
import tollgate.syntax.Position;
import tollgate.syntax.service.Declaration;
import tollgate.syntax.service.Node;
import tollgate.syntax.service.Node.Name;

/** Enters a file's and its service's declarations in its {@link Globals}. */
final class Declarations {
  private final Globals globals;
  private final ServiceImport.Resolver resolver;

  /** New code must keep every import, though it has gone or is of no more use. */
  private final boolean isUpgrade;

  /** What to say of each import that is not known, if an upgrade turns out to need it. */
  private final Map<Integer, Rejected> unknown = new HashMap<>();

  Declarations(Globals globals, ServiceImport.Resolver resolver, boolean isUpgrade) {
    this.isUpgrade = isUpgrade;
    this.globals = globals;
    this.resolver = resolver;
  }

  /** Each may use the parameters, constants and types before it, and the rest may use them all. */
  void enter(List<Declaration> all) {
    for (Declaration each : all.stream().sorted(comparing(it -> !isCopy(it))).toList()) {
      switch (each) {
        case Declaration.Parameter it -> globals.declare(it.name(), () -> parameter(it));
        case Declaration.Purse it -> globals.declare(it.name(), () -> purse(it.name()));
        case Declaration.Constant it -> globals.declare(it.name(), () -> constant(it));
        case Declaration.Asset it -> globals.declare(it.name(), () -> Assets.declare(it, globals));
        case Declaration.Alias it ->
            globals.declare(
                it.name(),
                () -> globals.types.define(it.name(), () -> globals.types.resolve(it.type())));
        case Declaration.Enumeration it ->
            globals.declare(
                it.name(), () -> globals.types.define(it.name(), () -> Enumerations.typeOf(it)));
        default -> {}
      }
    }
    for (Declaration each : all) {
      switch (each) {
        case Declaration.Import it -> globals.declare(it.name(), () -> imported(it));
        case Declaration.Cell it -> globals.declare(it.name(), () -> cell(it));
        case Declaration.Table it -> globals.declare(it.name(), () -> table(it));
        case Declaration.Method it
            when it.kind() != Declaration.Kind.START && it.kind() != Declaration.Kind.END ->
            globals.errors.passes(() -> globals.methods.declare(it));
        default -> {}
      }
    }
  }

  /** Those stand last in the text, and are entered first. */
  private static boolean isCopy(Declaration declared) {
    return switch (declared) {
      case Declaration.Constant it -> SharedNames.isCopy(it.name().text());
      case Declaration.Alias it -> SharedNames.isCopy(it.name().text());
      case Declaration.Enumeration it -> SharedNames.isCopy(it.name().text());
      default -> false;
    };
  }

  private void parameter(Declaration.Parameter parameter) {
    int index = globals.parameters.size();
    Globals.requireRoom(index, Limits.HEADER_ENTRIES_MAX, "parameters", parameter.name().at());
    SourceType type = globals.types.resolve(parameter.type());
    if (type.has(Kind.STACK)) {
      throw Rejected.stack(
          parameter.type().at(),
          "an argument cannot hold tokens",
          "Declare `param amount: Nat` and `purse wallet`, and write `draw(wallet, amount)`.");
    }
    if (type.is(Kind.NAT) && LedgerParameter.isNamed(parameter.name().text())) {
      throw Rejected.invalid(
          parameter.name().at(),
          "clients pass 0 for a parameter of this name if it is left out",
          "Choose another name.");
    }
    boolean isInt = type.is(Kind.NAT) || type.is(Kind.INT);
    globals.parameters.put(parameter.name().text(), type);
    globals.values.put(
        parameter.name().text(),
        new Value(new Term.Input(index), type)
            .withFormula(isInt ? new Formula.Input(index) : null));
  }

  private void purse(Name name) {
    if (name.text().equals(Globals.PAYER)) {
      throw Globals.payer(name);
    }
    Globals.requireRoom(globals.purses.size(), Limits.HEADER_ENTRIES_MAX, "purses", name.at());
    globals.values.put(
        name.text(), new Value(new Term.Purse(globals.purses.size()), SourceType.ADDRESS));
    globals.purses.add(name.text());
  }

  private void constant(Declaration.Constant constant) {
    Body body = new Body(globals, null, 0);
    int rejections = globals.errors.rejections();
    Value value =
        constant.type() == null
            ? body.value(constant.value())
            : fitted(body, constant.value(), globals.types.resolve(constant.type()));
    if (globals.errors.rejections() > rejections) {
      throw Rejected.silently();
    }
    if (!isFixed(value)) {
      throw Rejected.invalid(
          constant.value().at(),
          "a constant is a literal, or short arithmetic on numbers and parameters",
          "Keep anything else in a `cell` or a `let`.");
    }
    globals.values.put(constant.name().text(), value);
    globals.constants.put(constant.name().text(), body.effects);
  }

  private static Value fitted(Body body, Node node, SourceType type) {
    Value value = body.expressions.expect(node, type);
    return type.hasRangeFor(value.type())
        ? value
        : new Value(new Term.Fit(Terms.at(node), type.erased(), value.term(), null), type)
            .withFormula(value.formula());
  }

  private static boolean isFixed(Value value) {
    return value.term() instanceof Term.Given
        || value.number() != null
        || (value.formula() != null && hasNoLocals(value.term()));
  }

  private static boolean hasNoLocals(Term term) {
    return term instanceof Term.Given
        || (term instanceof Term.Fit fit && hasNoLocals(fit.value()))
        || (term instanceof Term.Apply it
            && it.operands().stream().allMatch(Declarations::hasNoLocals));
  }

  int suffixOf(Declaration.Label label) {
    Name suffix = label.suffix();
    if (suffix == null) {
      return Header.Publication.NO_SUFFIX;
    }
    Value value = globals.values.getOrDefault(suffix.text(), Value.UNIT);
    if (value.term() instanceof Term.Input(int index) && value.type().is(Kind.TEXT)) {
      return index;
    }
    throw globals.errors.unknown(
        suffix.at(),
        "String parameter",
        suffix.text(),
        "Only one can end a label: `param " + suffix.text() + ": String<64>`.");
  }

  private void imported(Declaration.Import declared) {
    Name name = declared.name();
    Globals.requireRoom(globals.imports.size(), ServiceLimits.FOOTPRINT_MAX, "imports", name.at());
    ServiceImport source =
        new ServiceImport(
            name.text(), declared.label().text(), suffixOf(declared.label()), declared.file());
    if (!declared.isService() && !globals.isService) {
      throw Rejected.invalid(
          name.at(),
          "a block calls only services",
          "Write `import service`. To send on a plain name, deploy plain Rholang.");
    }
    int index = globals.imports.size();
    try {
      globals.imports.put(
          name.text(),
          declared.isService()
              ? new ImportedService(index, source, resolver.resolve(source), null)
              : new ImportedService(
                  index, source, new ServiceInterface(List.of()), resolver.plain(source)));
    } catch (ServiceImport.NotFoundException e) {
      Rejected why =
          Rejected.of("unknown-import", name.at(), String.valueOf(e.getMessage()), e.advice);
      if (!isUpgrade) {
        throw why;
      }
      var plain =
          declared.isService() ? null : new ServiceImport.PlainName(ChannelType.PLAIN, false);
      ImportedService blank =
          new ImportedService(index, source, new ServiceInterface(List.of()), plain);
      globals.imports.put(name.text(), blank);
      unknown.put(index, why);
    }
  }

  /** Puts in an upgrade's code the pins of the imports that it, or one before it, has added. */
  void keepPins(Program last, Position at) {
    List<AddedImports.Pin> pins = new ArrayList<>(AddedImports.in(last));
    for (ImportedService each : globals.imports.values()) {
      if (each.index() >= last.header().imports().size()) {
        pins.add(pinOf(each));
      }
    }
    if (!pins.isEmpty()) {
      globals.methods.supply(AddedImports.view(Terms.at(at), pins), at);
    }
  }

  private AddedImports.Pin pinOf(ImportedService added) {
    String name = added.source().name();
    Position at = globals.placeOf(name);
    if (added.plain() != null) {
      throw Rejected.of(
          "unfit-upgrade",
          at,
          "an upgrade can add only imports of services, after the old imports",
          "Send to the plain name from a new service, and import that.");
    }
    return resolver
        .pin(added.source())
        .orElseThrow(
            () ->
                Rejected.of(
                    "unknown-import",
                    at,
                    "the new import `" + name + "` is not published, so it cannot be pinned",
                    "Deploy it first. If it is another's, add `--import " + name + "=PUBLISHER`."));
  }

  /** A call of an unknown service has been refused as one of a method that it lacks. */
  void reportUnknownImports() {
    boolean hasErrors = globals.errors.rejections() > 0;
    for (ImportedService each : globals.imports.values()) {
      Rejected why = unknown.get(each.index());
      if (why != null && (hasErrors || !each.sent().isEmpty())) {
        globals.errors.report(why);
      }
    }
  }

  /** The header tells a plain name from a service by what is sent on it. */
  void requireSends(List<Declaration> all) {
    for (Declaration each : all) {
      if (each instanceof Declaration.Import declared && !declared.isService()) {
        Map<Integer, Shape> sent =
            Objects.requireNonNull(globals.imports.get(declared.name().text())).sent();
        if (sent.isEmpty() && !isUpgrade) {
          throw Rejected.invalid(
              declared.name().at(), "nothing is sent on this plain name", "Leave the import out.");
        } else if (sent.isEmpty()) {
          sent.put(0, Shape.plain(0));
        }
      }
    }
  }

  private void cell(Declaration.Cell cell) {
    Name name = cell.name();
    Globals.requireRoom(globals.cells.size(), ServiceLimits.MEMBERS_MAX, "cells", name.at());
    SourceType type = globals.types.field(cell.type()).widened();
    globals.refuseSecondToken(name, type);
    globals.cells.put(
        name.text(),
        new Variable.Single(
            name.text(),
            type,
            name.at(),
            new Term.Cell(globals.cells.size()),
            Variable.Access.DECLARED));
    if (globals.cells.values().stream().mapToLong(it -> it.type().erased().bytesMax()).sum()
        > ServiceLimits.FIELDS_BYTES_MAX) {
      throw Rejected.tooLarge(
          name.at(),
          "the cells together can take over " + ServiceLimits.FIELDS_BYTES_MAX + " bytes",
          "Keep long lists in a table.");
    }
    SourceType blank = cell.first() == null ? type.partWithNoBlank().orElse(null) : null;
    if (blank != null && blank.meaning() instanceof Meaning.Enumeration it) {
      throw Rejected.invalid(
          name.at(),
          "`" + name.text() + "` would start as no member of " + it.path(),
          "Give it a first value, such as `= " + it.path() + "." + it.members().getFirst() + "`.");
    } else if (blank != null) {
      throw Rejected.invalid(
          name.at(),
          "`" + name.text() + "` would start as an address that no one owns",
          "Give it a first value, such as `= owner`.");
    }
  }

  private void table(Declaration.Table table) {
    Name name = table.name();
    Globals.requireRoom(globals.tables.size(), ServiceLimits.MEMBERS_MAX, "tables", name.at());
    Optional<SourceType> row =
        globals.errors.attempt(
            () ->
                globals
                    .types
                    .resolve(table.row())
                    .within(ServiceLimits.ROW_BYTES_MAX, "row", table.row().at()));
    SourceType key =
        globals
            .types
            .resolve(table.key())
            .within(ServiceLimits.KEY_BYTES_MAX, "key", table.key().at());
    if (key.has(Kind.STACK) || key.has(Kind.LIST)) {
      throw Rejected.type(
          table.key().at(),
          "a key cannot hold a list, an optional value or a stack",
          "Put that in the row, after the `->`.");
    }
    globals.tables.put(
        name.text(),
        new Globals.Table(
            globals.tables.size(),
            name.text(),
            key,
            row.orElseThrow(Rejected::silently).widened()));
  }
}
