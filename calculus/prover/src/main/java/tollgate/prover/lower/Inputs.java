package tollgate.prover.lower;

import static java.util.Map.entry;
import static tollgate.prover.lower.Lowering.at;
import static tollgate.prover.lower.Lowering.invalid;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import tollgate.kernel.Expr;
import tollgate.kernel.Header;
import tollgate.kernel.Sort;
import tollgate.prover.draft.Draft;
import tollgate.prover.draft.Objection;
import tollgate.prover.draft.Places;
import tollgate.syntax.Label;
import tollgate.syntax.Operator;
import tollgate.syntax.Proc;
import tollgate.syntax.Source;

/** Collects the header: what a program takes from its deployment and asks of the ledger. */
final class Inputs {
  private static final Map<String, Sort.Basic> SORTS =
      Map.ofEntries(
          entry("Any", Sort.Basic.ANY),
          entry("Stack", Sort.Basic.STACK),
          entry("Nat", Sort.Basic.NAT),
          entry("Int", Sort.Basic.INT),
          entry("Bool", Sort.Basic.BOOL),
          entry("String", Sort.Basic.TEXT),
          entry("ByteArray", Sort.Basic.BYTES),
          entry("Address", Sort.Basic.ADDRESS),
          entry("List", Sort.Basic.LIST),
          entry("Set", Sort.Basic.SET),
          entry("Map", Sort.Basic.MAP));

  private final Lowering lowering;
  private final List<Integer> parameters = new ArrayList<>();
  private final List<Integer> purses = new ArrayList<>();
  private final List<Draft.Import> imports = new ArrayList<>();
  private final List<Draft.Publication> publications = new ArrayList<>();
  private final List<Draft.Draw> draws = new ArrayList<>();
  private final Map<Proc.Fresh, Proc.Publish> publishes = new HashMap<>();

  Inputs(Lowering lowering) {
    this.lowering = lowering;
  }

  static Sort sort(Proc.SortName name, int at) {
    if (name.name().equals("Proc")) {
      return new Sort.Code(name.cost());
    }
    Sort sort = SORTS.get(name.name());
    if (sort == null) {
      String all = String.join(", ", new TreeSet<>(SORTS.keySet()));
      throw invalid(
          at,
          "there is no sort `" + name.name() + "`",
          "The sorts are " + all + ", and for a field Proc<cost> and Name<toll>.");
    }
    return sort;
  }

  /** Returns the scope of the program's body. */
  Scope declare(Source source) {
    findPublications(source.body(), Map.of());
    Scope scope = Scope.ROOT.with("payer", Binding.of(addPurse("payer", 0)), 0);
    for (Source.Parameter parameter : source.parameters()) {
      int at = at(parameter.at());
      int variable = lowering.variables.add(parameter.name(), at);
      if (parameter.sort() != null) {
        Sort sort = sort(parameter.sort(), at);
        if (sort == Sort.Basic.STACK || sort instanceof Sort.Code) {
          throw invalid(at, "an argument is ground data", "For tokens, pass a Nat and `draw` it.");
        }
        lowering.variables.declare(variable, sort);
      }
      parameters.add(variable);
      lowering.formulas.addParameter(variable);
      scope = declare(scope, variable);
    }
    for (Proc.Var purse : source.purses()) {
      scope = declare(scope, addPurse(purse.name(), at(purse)));
    }
    for (Source.Import imported : source.imports()) {
      int variable = lowering.variables.add(imported.name(), at(imported.at()));
      imports.add(new Draft.Import(variable, label(imported.label(), scope), imported.file()));
      scope = declare(scope, variable);
    }
    return scope;
  }

  private Scope declare(Scope scope, int variable) {
    String name = lowering.variables.name(variable);
    int at = lowering.variables.at(variable);
    if (scope.find(name) != null) {
      throw invalid(at, "`" + name + "` is declared already", "Choose another name.");
    }
    return scope.with(name, Binding.of(variable), at);
  }

  Draft draft(Places places, tollgate.kernel.Proc body) {
    tollgate.kernel.Proc whole = body;
    for (Draft.Draw draw : draws) {
      whole = lowering.hoisted(draw.variable(), draw.variable() + 1, whole);
    }
    return new Draft(
        places,
        lowering.variables,
        parameters,
        lowering.formulas,
        purses,
        imports,
        publications,
        draws,
        lowering.variadic,
        whole);
  }

  /**
   * Pairs each {@code publish} that stands under nothing but {@code new} and {@code |} with its
   * name.
   */
  private void findPublications(Proc proc, Map<String, Proc.Fresh> names) {
    if (proc instanceof Proc.Par par) {
      par.parts().forEach(part -> findPublications(part, names));
    } else if (proc instanceof Proc.New fresh) {
      Map<String, Proc.Fresh> inner = new HashMap<>(names);
      fresh.names().forEach(name -> inner.put(name.name(), name));
      findPublications(fresh.body(), inner);
    } else if (proc instanceof Proc.Publish publish) {
      Proc.Fresh name = names.get(publish.name().name());
      if (name != null && name.uri() == null && publishes.put(name, publish) != null) {
        throw invalid(at(publish), "`" + name.name() + "` is published twice", "");
      }
    }
  }

  boolean hasTaken(Proc.Publish publish) {
    return publishes.containsValue(publish);
  }

  boolean publishes(Proc.Fresh name) {
    return publishes.containsKey(name);
  }

  void publish(Proc.Fresh name, int variable, Scope scope) {
    Label label = Objects.requireNonNull(publishes.get(name)).label();
    publications.add(new Draft.Publication(variable, label(label, scope)));
  }

  boolean isPublished(Expr channel) {
    return channel instanceof Expr.Var name
        && publications.stream().anyMatch(each -> each.variable() == name.slot());
  }

  private Draft.Label label(Label label, Scope scope) {
    if (label.suffix() == null) {
      return new Draft.Label(label.text(), Header.Publication.NO_SUFFIX);
    }
    int index = parameter(lowering.expressions.lower(label.suffix(), scope), Sort.Basic.TEXT);
    if (index < 0) {
      throw invalid(at(label.suffix()), "only a `String` parameter may end a label", "");
    }
    return new Draft.Label(label.text(), index);
  }

  /** The index of the parameter that an expression is, if it can have that sort, or else -1. */
  int parameter(Expr expr, Sort sort) {
    if (!(expr instanceof Expr.Var variable) || !parameters.contains(variable.slot())) {
      return -1;
    }
    lowering.variables.declare(variable.slot(), sort);
    return lowering.variables.declared(variable.slot()).equals(sort)
        ? parameters.indexOf(variable.slot())
        : -1;
  }

  private int addPurse(String name, int at) {
    int variable = lowering.variables.add(name, at);
    lowering.variables.declare(variable, Sort.Basic.ADDRESS);
    purses.add(variable);
    return variable;
  }

  /** As in the paper, a signature that nothing declares is a purse of that name. */
  boolean isPurse(Proc signature, Scope scope) {
    return switch (signature) {
      case Proc.Var variable -> {
        Binding binding = scope.find(variable.name());
        yield binding == null
            || (binding instanceof Binding.Value(Expr.Var bound)
                && (purses.contains(bound.slot()) || lowering.processes.isNewName(bound.slot())));
      }
      case Proc.Binary binary -> binary.operator() == Operator.TENSOR;
      case Proc.ProgramLock _ -> true;
      default -> false;
    };
  }

  /** The index of a signature's purse. A compound one is named by its parts, in order. */
  int purse(Proc signature, Scope scope) {
    SortedSet<String> parts = new TreeSet<>();
    addParts(signature, scope, parts);
    String name = String.join(" " + Operator.TENSOR.symbol() + " ", parts);
    for (int i = 0; i < purses.size(); i++) {
      if (lowering.variables.name(purses.get(i)).equals(name)) {
        return i;
      }
    }
    addPurse(name, at(signature));
    return purses.size() - 1;
  }

  Expr address(Proc signature, Scope scope) {
    return new Expr.Var(purses.get(purse(signature, scope)));
  }

  private void addParts(Proc signature, Scope scope, SortedSet<String> parts) {
    if (!isPurse(signature, scope)) {
      throw invalid(
          at(signature), "this is not a purse", "Use `payer`, or a name declared with `purse`.");
    }
    if (signature instanceof Proc.Binary tensor) {
      addParts(tensor.left(), scope, parts);
      addParts(tensor.right(), scope, parts);
    } else if (signature instanceof Proc.ProgramLock lock) {
      parts.add("#" + lock.program());
    } else if (signature instanceof Proc.Var variable) {
      parts.add(
          scope.find(variable.name()) instanceof Binding.Value(Expr.Var bound)
              ? lowering.variables.name(bound.slot())
              : variable.name());
    }
  }

  /** Returns the variable that holds the stack. */
  int draw(int purse, Header.@Nullable Amount amount, int at, Scope scope) {
    if (scope.place() != Scope.Place.ONCE) {
      throw new Objection(
          "draw-repeats",
          at,
          "a purse is debited once, at acceptance, but code under a contract or quote may run often",
          "Say how much it may take in all, as a third argument: `contract charge(@to: Address) = { deposit(draw(payer, 10, allowance), to) }`. That is held from the start, and what is left goes home at `retire()`. Under a quote, have callers send a stack.");
    }
    int variable = lowering.variables.add("the draw", at);
    lowering.variables.declare(variable, Sort.Basic.STACK);
    draws.add(new Draft.Draw(variable, purse, amount));
    return variable;
  }
}
