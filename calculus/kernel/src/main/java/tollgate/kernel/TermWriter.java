package tollgate.kernel;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Encoder;

/** Writes a term for {@link TermReader}: each node's children, then its tag and its own fields. */
final class TermWriter {
  private final Encoder out;
  private final boolean keepsPositions;

  TermWriter(Encoder out, boolean keepsPositions) {
    this.out = out;
    this.keepsPositions = keepsPositions;
  }

  void write(Proc proc) {
    switch (proc) {
      case Proc.Par p -> children(p.parts()).u8(Tag.PAR).nat(p.parts().size());
      case Proc.New p ->
          children(p.body()).u8(Tag.NEW).nat(p.slot()).list(p.types(), ChannelType::write);
      case Proc.Send p -> write(p);
      case Proc.Receive p -> write(p);
      case Proc.If p -> node(Tag.IF, p.at(), p.condition(), p.then(), p.otherwise());
      case Proc.Match p -> {
        write(p.target());
        p.cases().forEach(each -> children(each.pattern(), each.body()));
        node(Tag.MATCH, p.at()).nat(p.cases().size());
      }
      case Proc.Eval p -> node(Tag.EVAL, p.at(), p.code()).nat(p.cost());
      case Proc.Fund p -> {
        node(Tag.FUND, p.at(), p.body().proc(), p.otherwise()).nat(p.stack());
        TypeCodec.write(p.need(), captures(p.body()));
      }
      case Proc.Try p -> node(Tag.TRY, p.at(), p.attempt(), p.otherwise());
      case Proc.Split p ->
          node(Tag.SPLIT, p.at(), p.stack(), p.amount(), p.enough(), p.tooFew()).nat(p.slot());
      case Proc.Deposit p -> node(Tag.DEPOSIT, p.at(), p.stack(), p.address());
      case Proc.Emit p -> node(Tag.EMIT, p.at(), p.audience(), p.value());
      case Proc.Retire p -> node(Tag.RETIRE, p.at());
    }
  }

  private void write(Proc.Send send) {
    write(send.channel());
    fields(send.arguments(), send.shape());
    node(Tag.SEND, send.at(), send.timeMs()).bool(send.persistent()).bool(send.timeMs() != null);
    TypeCodec.write(send.shape(), out);
  }

  private void write(Proc.Receive receive) {
    for (Proc.Bind bind : receive.binds()) {
      write(bind.channel());
      fields(bind.patterns(), bind.shape());
    }
    write(receive.body().proc());
    Proc.Deadline deadline = receive.deadline();
    if (deadline != null) {
      children(deadline.timeMs(), deadline.otherwise());
    }
    node(Tag.RECEIVE, receive.at()).bool(receive.persistent()).bool(deadline != null);
    TypeCodec.write(receive.reserve(), captures(receive.body()));
    // The last bind comes first, since its children are on top of the reader's stack.
    out.list(
        receive.binds().reversed(),
        (bind, _) -> TypeCodec.write(bind.shape(), out.bool(bind.peek())));
  }

  private void write(Expr expr) {
    switch (expr) {
      case Expr.Var e -> out.u8(Tag.VAR).nat(e.slot());
      case Expr.Const e -> e.value().write(out.u8(Tag.CONST));
      case Expr.Apply e -> {
        int arity = e.op().arity();
        require(arity == Op.ANY_ARITY || arity == e.operands().size(), "a primitive's operands");
        children(e.operands());
        node(Tag.APPLY, e.at()).tag(e.op());
        if (arity == Op.ANY_ARITY) {
          out.nat(e.operands().size());
        }
      }
      case Expr.Matches e -> node(Tag.MATCHES, e.at(), e.target(), e.pattern());
      case Expr.Quote e -> {
        node(Tag.QUOTE, e.at(), e.body().proc()).nat(e.cost());
        captures(e.body());
      }
    }
  }

  private void write(Pattern pattern) {
    switch (pattern) {
      case Pattern.Wildcard _ -> out.u8(Tag.WILDCARD);
      case Pattern.Bind p -> out.u8(Tag.BIND).nat(p.slot());
      case Pattern.Literal p -> p.value().write(out.u8(Tag.LITERAL));
      case Pattern.Same p -> out.u8(Tag.SAME).nat(p.slot());
      case Pattern.Type p -> out.u8(Tag.TYPE).tag(p);
      case Pattern.Compound p -> {
        children(p.items());
        children(p.rest()).u8(Tag.COMPOUND).tag(p.form()).bool(p.rest() != null);
        out.nat(p.items().size());
      }
      case Pattern.And p -> children(p.left(), p.right()).u8(Tag.AND);
      case Pattern.Or p -> children(p.left(), p.right()).u8(Tag.OR);
      case Pattern.Not p -> children(p.negated()).u8(Tag.NOT);
    }
  }

  private Encoder node(int tag, int at, @Nullable Node... children) {
    int kept = keepsPositions ? at : Position.NONE;
    return children(children).u8(tag).nat(Position.line(kept)).nat(Position.column(kept));
  }

  private void fields(List<? extends Node> fields, Shape shape) {
    require(fields.size() == shape.arity(), "a message's fields");
    children(fields);
  }

  private Encoder children(List<? extends Node> children) {
    return children(children.toArray(new Node[0]));
  }

  private Encoder children(@Nullable Node... children) {
    for (Node child : children) {
      switch (child) {
        case null -> {}
        case Proc proc -> write(proc);
        case Expr expr -> write(expr);
        case Pattern pattern -> write(pattern);
      }
    }
    return out;
  }

  private Encoder captures(Body body) {
    return out.list(body.captures(), (slot, _) -> out.nat(slot));
  }

  private static void require(boolean fits, String what) {
    if (!fits) {
      throw new IllegalArgumentException(what + " are not as many as its arity");
    }
  }
}
