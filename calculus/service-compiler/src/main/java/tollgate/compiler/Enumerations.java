package tollgate.compiler;

import java.util.ArrayList;
import java.util.List;
import tollgate.kernel.service.Binder;
import tollgate.kernel.service.Primitive;
import tollgate.kernel.service.Term;
import tollgate.kernel.service.Type;
import tollgate.kernel.service.Type.Kind;
import tollgate.syntax.service.Declaration;
import tollgate.syntax.service.Node;
import tollgate.syntax.service.Node.Name;

/**
 * Enumerations, whose values are their members' names. Whatever comes from outside is tested as it
 * comes in, so all that is stored is a member.
 */
final class Enumerations {
  private static final int NAME_BYTES_MAX = 24;
  private static final int MEMBERS_MAX = 64;

  private final Body body;

  /** What an abort's place is. */
  private final Node at;

  Enumerations(Body body, Node at) {
    this.body = body;
    this.at = at;
  }

  static SourceType typeOf(Declaration.Enumeration declared) {
    Name name = declared.name();
    List<String> members = declared.members().stream().map(Name::text).toList();
    if (members.isEmpty() || members.size() > MEMBERS_MAX) {
      throw Rejected.invalid(
          name.at(),
          "an enumeration has from 1 to " + MEMBERS_MAX + " members",
          "Write it like `enum State { Open, Closed }`.");
    }
    TypeNames.requireDistinct(members, name.at());
    for (Name member : declared.members()) {
      if (Value.of(member.text()).type().bound() > NAME_BYTES_MAX) {
        throw Rejected.tooLarge(
            member.at(), "a member's name has at most " + NAME_BYTES_MAX + " bytes", "Shorten it.");
      }
    }
    return SourceType.of(Type.text(NAME_BYTES_MAX))
        .meaning(new Meaning.Enumeration(name.text(), members));
  }

  /** The statements that abort unless an argument, which holds no stack, has only members. */
  List<Term> testsOfArgument(Term argument, SourceType type) {
    if (type.hasEnumeration()) {
      body.effects.mayAbort(
          at,
          "the test that a caller's argument is a member of its enumeration",
          "Put the work in a private method, and run that one.");
    }
    return tests(argument, type);
  }

  /** An import's result, which may have a member that is newer than this program. */
  Value tested(Value result) {
    return body.frame.scoped(
        () -> {
          List<Value> parts = new ArrayList<>();
          Unpacked held = unpack(result.type(), parts);
          List<Term> terms = new ArrayList<>(List.of(new Term.Let(held.binder(), result.term())));
          // A list's test takes a slot, which must come after those of all the parts.
          parts.forEach(it -> terms.addAll(tests(it.term(), it.type())));
          return new Value(Terms.sequence(terms, held.again()), result.type());
        });
  }

  /** How to take a value apart as far as its stacks, and to put it together again. */
  private record Unpacked(Binder binder, Term again) {}

  private Unpacked unpack(SourceType type, List<Value> parts) {
    if (type.is(Kind.TUPLE) && type.has(Kind.STACK)) {
      List<Unpacked> columns = type.parts().stream().map(it -> unpack(it, parts)).toList();
      return new Unpacked(
          new Binder.Fields(columns.stream().map(Unpacked::binder).toList()),
          Terms.apply(
              at, Primitive.TUPLE, columns.stream().map(Unpacked::again).toArray(Term[]::new)));
    }
    Term.Local slot = body.frame.newSlot(at.at());
    parts.add(new Value(slot, type));
    return new Unpacked(
        new Binder.Bind(slot.slot()),
        type.is(Kind.STACK) ? Terms.apply(at, Primitive.MOVE, slot) : slot);
  }

  private List<Term> tests(Term value, SourceType type) {
    if (type.meaning() instanceof Meaning.Enumeration of) {
      Term[] members = of.members().stream().map(it -> Value.of(it).term()).toArray(Term[]::new);
      Term all = Terms.apply(at, Primitive.LIST, members);
      Term isMember = Terms.apply(at, Primitive.CONTAINS, all, value);
      Term abort = new Term.Abort(Terms.at(at), Value.of("no such " + of.name()).term());
      return List.of(new Term.If(Terms.at(at), isMember, Term.UNIT, abort));
    }
    if (type.is(Kind.LIST) && type.hasEnumeration()) {
      return List.of(body.frame.scoped(() -> testOfEach(value, type)));
    }
    List<Term> all = new ArrayList<>();
    for (int i = 0; type.is(Kind.TUPLE) && i < type.parts().size(); i++) {
      all.addAll(tests(new Term.Select(value, i), type.parts().get(i)));
    }
    return all;
  }

  private Term testOfEach(Term list, SourceType type) {
    Term.Local item = body.frame.newSlot(at.at());
    Term turn = Terms.sequence(tests(item, type.item()), Term.UNIT);
    return new Term.Each(
        Terms.at(at), list, type.bound(), new Binder.Bind(item.slot()), turn, false);
  }
}
