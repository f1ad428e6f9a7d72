package tollgate.kernel.service.check;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import tollgate.kernel.Header;
import tollgate.kernel.Limits;
import tollgate.kernel.Shape;
import tollgate.kernel.Sort;
import tollgate.kernel.check.Refusal.Cause;
import tollgate.kernel.check.Refuse;
import tollgate.kernel.service.Direct;
import tollgate.kernel.service.Field;
import tollgate.kernel.service.Prices;
import tollgate.kernel.service.Service;
import tollgate.kernel.service.ServiceLimits;
import tollgate.kernel.service.Signature;
import tollgate.kernel.service.Term;
import tollgate.kernel.service.Type;
import tollgate.kernel.service.Type.Kind;

/** What a program declares around its terms. Making one checks all of that. */
final class Declarations {
  /** What a block has in place of a service's members. */
  private static final Service NO_MEMBERS =
      new Service(List.of(), List.of(), List.of(), List.of(), null, null);

  private final Header header;
  private final Direct direct;
  private final Service members;

  Declarations(Header header, Direct direct) {
    this.header = header;
    this.direct = direct;
    members = direct.service() == null ? NO_MEMBERS : direct.service();
    checkParameters();
    checkDraws();
    checkNames();
    checkLoops();
    checkMembers();
  }

  static <T> T member(List<T> members, int index) {
    Refuse.unless(
        index >= 0 && index < members.size(), Cause.SCOPE, "this refers to nothing in its scope");
    return members.get(index);
  }

  boolean isService() {
    return direct.service() != null;
  }

  Service members() {
    return members;
  }

  List<Signature> imported(int service) {
    Refuse.unless(!member(header.imports(), service).isSentOn(), Cause.TYPE, "this is no service");
    return member(direct.imports(), service);
  }

  Shape shapeOf(Term.Send send) {
    Header.Import name = member(header.imports(), send.name());
    Refuse.unless(name.isSentOn(), Cause.TYPE, "this is no plain name");
    Refuse.atMost(send.fields().size(), Limits.ARITY_MAX, "fields of a message");
    return name.type().shape(send.fields().size());
  }

  Type input(int index) {
    boolean isFormula = index >= direct.parameters().size() && index < header.inputs();
    return isFormula ? Type.INT : member(direct.parameters(), index);
  }

  Type purse(int index) {
    member(header.purses(), index);
    Refuse.unless(
        index > 0,
        Cause.EFFECT,
        "the payer may be a sponsor, so nothing draws on it or speaks for it: declare a purse");
    return Type.ADDRESS;
  }

  void check(Signature signature) {
    Refuse.atMost(signature.parameters().size(), Limits.ARITY_MAX, "parameters of a method");
    checkFields(signature.parameters());
    check(signature.result());
    Tally.limited(signature.cost());
    if (signature.isView()) {
      boolean hasStack = signature.result().hasStack();
      for (Field parameter : signature.parameters()) {
        hasStack |= parameter.type().hasStack();
      }
      Refuse.unless(!hasStack, Cause.EFFECT, "a view takes and gives no stack");
    }
  }

  /** Checks a type that is written out, so its bytes pay for the walk. */
  Type check(Type type) {
    Refuse.atMost(type.nodes(), ServiceLimits.TYPE_NODES_MAX, "parts of a type");
    Refuse.atMost(type.bytesMax(), Limits.VALUE_BYTES_MAX, "bytes of a declared type");
    checkStacks(type);
    return type;
  }

  private void checkStacks(Type type) {
    if (type.kind() == Kind.STACK) {
      int parameter = type.bound() - Type.FIRST_NAMED_ASSET;
      if (parameter >= direct.parameters().size()) {
        member(members.assets(), parameter - direct.parameters().size());
      } else if (parameter >= 0) {
        Refuse.unless(
            input(parameter).kind() == Kind.ASSET, Cause.TYPE, "a stack's asset is no Asset");
      }
    } else if (type.hasStack()) {
      Refuse.unless(type.kind() == Kind.TUPLE, Cause.LINEARITY, "a list cannot hold a stack");
      for (int i = 0; i < type.parts().size(); i++) {
        checkStacks(type.parts().get(i));
      }
    }
  }

  private void checkParameters() {
    agrees(direct.parameters().size() == header.parameters().size());
    for (int i = 0; i < direct.parameters().size(); i++) {
      agrees(Types.data(check(input(i))).sort() == header.parameters().get(i).sort());
    }
  }

  private void checkDraws() {
    Refuse.atMost(direct.draws().size(), Limits.DRAWS_MAX, "draws");
    agrees(direct.draws().size() == header.draws().size());
    for (int i = 0; i < direct.draws().size(); i++) {
      Type stack = check(direct.draws().get(i));
      Header.Draw draw = header.draws().get(i);
      purse(draw.purse());
      agrees(!(draw.amount() instanceof Header.Amount.Fuel));
      Refuse.unless(
          stack.kind() == Kind.STACK
              && stack.bound() != Type.ANY_ASSET
              && stack.bound() < Type.FIRST_NAMED_ASSET + direct.parameters().size(),
          Cause.TYPE,
          "a draw is of the token, or of an asset that is a parameter");
    }
  }

  private void checkNames() {
    Refuse.atMost(direct.imports().size(), ServiceLimits.FOOTPRINT_MAX, "imports");
    agrees(direct.imports().size() == header.imports().size() && header.opens().isEmpty());
    agrees(header.publications().size() == (isService() ? 1 : 0));
    for (int i = 0; i < header.imports().size(); i++) {
      for (Shape shape : header.imports().get(i).type().shapes()) {
        agrees(isService() && direct.imports().get(i).isEmpty());
        Refuse.atMost(shape.toll().constant(), ServiceLimits.COUNT_MAX, "tokens of a toll");
        Refuse.unless(
            shape.toll().terms().isEmpty()
                && shape.fields().stream().allMatch(Sort.Basic.class::isInstance),
            Cause.TYPE,
            "a service sends only data and stacks, for a constant toll");
      }
    }
    for (Header.Publication it : header.publications()) {
      int suffix = it.suffixParameter();
      agrees(it.type().shapes().isEmpty());
      agrees(suffix == Header.Publication.NO_SUFFIX || input(suffix).kind() == Kind.TEXT);
    }
    for (List<Signature> assumed : direct.imports()) {
      checkNamed(assumed, Signature::name, "methods of an import");
      assumed.forEach(this::check);
    }
  }

  private void checkLoops() {
    int last = -1;
    for (Direct.PerItem loop : direct.loops()) {
      Types.expect(Kind.LIST, input(loop.parameter()));
      agrees(loop.parameter() > last && Tally.limited(loop.cost()).steps() > 0);
      last = loop.parameter();
    }
  }

  private void checkMembers() {
    checkNamed(members.assets(), Service.Asset::name, "assets");
    Refuse.unless(
        members.assets().isEmpty() || members.ending() == null,
        Cause.EFFECT,
        "an issuer never ends");
    checkNamed(members.methods(), it -> it.signature().name(), "methods");
    checkNamed(members.tables(), Service.Table::name, "tables");
    checkFields(members.cells());
    for (Field cell : members.cells()) {
      Refuse.unless(
          !cell.type().hasStack() || cell.type().bound() != Type.ANY_ASSET,
          Cause.TYPE,
          "a cell's stack must name its asset");
    }
    for (Service.Table table : members.tables()) {
      Refuse.atMost(table.key().bytesMax(), ServiceLimits.KEY_BYTES_MAX, "bytes of a key");
      Refuse.atMost(table.value().bytesMax(), ServiceLimits.ROW_BYTES_MAX, "bytes of a row");
      checkKey(Types.data(check(table.key())));
      check(table.value());
    }
  }

  private void checkFields(List<Field> fields) {
    checkNamed(fields, Field::name, "cells");
    for (Field field : fields) {
      Types.storable(check(field.type()));
    }
    Refuse.atMost(
        Prices.bytesMax(fields),
        ServiceLimits.FIELDS_BYTES_MAX,
        "bytes of all cells, or of a method's parameters");
  }

  private static void checkKey(Type key) {
    Refuse.unless(key.kind() != Kind.LIST, Cause.TYPE, "a key cannot hold a list");
    for (int i = 0; i < key.parts().size(); i++) {
      checkKey(key.parts().get(i));
    }
  }

  private static <T> void checkNamed(List<T> members, Function<T, String> nameOf, String what) {
    Refuse.atMost(members.size(), ServiceLimits.MEMBERS_MAX, what);
    if (members.size() > 1) {
      Set<String> names = HashSet.newHashSet(members.size());
      for (T member : members) {
        Refuse.unless(names.add(nameOf.apply(member)), Cause.SCOPE, "a name is declared twice");
      }
    }
  }

  private static void agrees(boolean holds) {
    Refuse.unless(holds, Cause.MALFORMED, "the header does not agree with the service or block");
  }
}
