package tollgate.compiler;

import java.util.List;
import tollgate.kernel.Data;
import tollgate.kernel.service.Primitive;
import tollgate.kernel.service.Service;
import tollgate.kernel.service.ServiceLimits;
import tollgate.kernel.service.Term;
import tollgate.kernel.service.Type;
import tollgate.syntax.service.Declaration;
import tollgate.syntax.service.Node;
import tollgate.syntax.service.Node.Name;

/** A service's own assets: declaring one, and one call of {@code mint} or {@code freeze}. */
record Assets(Body body, Node.Call call, List<Node> arguments) {
  private static final int NOT_ISSUED = -1;

  static void declare(Declaration.Asset asset, Globals globals) {
    Name name = asset.name();
    Globals.requireRoom(globals.assets.size(), ServiceLimits.MEMBERS_MAX, "assets", name.at());
    if (globals.hasEnd) {
      throw Rejected.invalid(
          name.at(), "an asset would outlive this service", "Declare its issuer `ends never`.");
    }
    Term id = Terms.apply(name, Primitive.ISSUED, Value.of(globals.assets.size()).term());
    globals.values.put(name.text(), new Value(id, SourceType.ASSET));
    globals.assets.add(new Service.Asset(name.text(), asset.isFreezable()));
  }

  /** Which of the service's own assets a term is, or a negative number. */
  static int indexOf(Term asset) {
    return asset instanceof Term.Apply it
            && it.op() == Primitive.ISSUED
            && it.operands().getFirst() instanceof Term.Literal(Data.Int(long index))
        ? (int) index
        : NOT_ISSUED;
  }

  /** A parameter may be any asset. No one can freeze the token. */
  static boolean mayBeFrozen(SourceType stack, Globals globals) {
    int own = stack.bound() - Type.FIRST_NAMED_ASSET - globals.parameters.size();
    return own >= 0 ? globals.assets.get(own).isFreezable() : stack.bound() != Type.TOKEN;
  }

  static Rejected notIssued(Node asset) {
    return Rejected.invalid(
        asset.at(),
        "only an asset's own issuer mints, burns or freezes it",
        "Declare it in this service: `asset credit`.");
  }

  Value mint(Fallback fallback) {
    Name name = own();
    Term amount = body.expressions.matching(arguments.getLast(), SourceType.NAT).term();
    List<Term> operands = List.of(idOf(name), amount);
    Value minted =
        fallback.optional(
            call,
            "`mint` with no `else`",
            body.globals.types.stack(name),
            otherwise -> new Term.Apply(Terms.at(call), Primitive.MINT, operands, otherwise));
    body.frame.moves.take(Moves.Origin.MINT);
    return minted;
  }

  Value freeze() {
    Name name = own();
    if (!body.globals.assets.get(indexOf(idOf(name))).isFreezable()) {
      throw Rejected.invalid(
          name.at(),
          "holders of `" + name.text() + "` have not been told that it can be frozen",
          "Declare it with `freezable asset " + name.text() + "`.");
    }
    return Value.statement(
        Terms.apply(
            call,
            Primitive.FREEZE,
            idOf(name),
            body.expect(arguments.get(1), SourceType.ADDRESS),
            body.expect(arguments.get(2), SourceType.BOOL)));
  }

  private Name own() {
    body.effects.change(call, "`" + call.name() + "`");
    if (arguments.getFirst() instanceof Name name && indexOf(idOf(name)) != NOT_ISSUED) {
      return name;
    }
    throw notIssued(arguments.getFirst());
  }

  private Term idOf(Name asset) {
    return body.globals.types.asset(asset).term();
  }
}
