package tollgate.kernel;

import java.util.Arrays;
import java.util.List;
import tollgate.codec.Decoder;
import tollgate.codec.MalformedException;

/**
 * Reads a term in postfix order. Each node takes its children off the top of a stack, last child
 * first, so input of any depth is read in a loop.
 */
final class TermReader {
  private static final Op[] OPS = Op.values();
  private static final Op[] OPS_BEFORE_VIEWS = Arrays.copyOf(OPS, Op.VIEW.ordinal());
  private static final Pattern.Type[] TYPES = Pattern.Type.values();
  private static final Pattern.Form[] FORMS = Pattern.Form.values();

  private final Decoder in;
  private final TypeCodec types;
  private final Op[] ops;
  // Storing into an array of an interface would test each node's type once more.
  private Object[] nodes = new Object[32];
  private int[] depths = new int[32];
  private int size;

  /** The depth of the deepest child that the node being read has taken. */
  private int childDepth;

  TermReader(Decoder in, TypeCodec types, int version) {
    this.ops = version >= ProgramCodec.VIEWING_VERSION ? OPS : OPS_BEFORE_VIEWS;
    this.in = in;
    this.types = types;
  }

  Proc read() {
    for (int tag = in.u8(); tag != Tag.END; tag = in.u8()) {
      childDepth = 0;
      push(node(tag));
    }
    if (size != 1) {
      throw new MalformedException("a program's body must be one process");
    }
    return proc();
  }

  private Node node(int tag) {
    return switch (tag) {
      case Tag.PAR -> par();
      case Tag.NEW ->
          new Proc.New(slot(), in.list(Limits.SLOTS_MAX, _ -> types.readType()), proc());
      case Tag.SEND -> send(at());
      case Tag.RECEIVE -> receive(at());
      case Tag.IF -> conditional(at(), proc(), proc());
      case Tag.MATCH -> match(at());
      case Tag.EVAL -> new Proc.Eval(at(), expr(), in.nat());
      case Tag.FUND -> fund(at(), slot(), proc());
      case Tag.TRY -> attempt(at(), proc());
      case Tag.SPLIT -> split(at(), proc(), proc(), expr());
      case Tag.DEPOSIT -> deposit(at(), expr());
      case Tag.EMIT -> emit(at(), expr());
      case Tag.RETIRE -> new Proc.Retire(at());
      case Tag.VAR -> new Expr.Var(slot());
      case Tag.CONST -> new Expr.Const(Data.read(in));
      case Tag.APPLY -> apply(at(), in.tag(ops));
      case Tag.MATCHES -> matches(at(), pattern());
      case Tag.QUOTE -> new Expr.Quote(at(), in.nat(), body());
      case Tag.WILDCARD -> Pattern.WILDCARD;
      case Tag.BIND -> new Pattern.Bind(slot());
      case Tag.LITERAL -> new Pattern.Literal(Data.read(in));
      case Tag.SAME -> new Pattern.Same(slot());
      case Tag.TYPE -> in.tag(TYPES);
      case Tag.COMPOUND -> compound(in.tag(FORMS), in.bool());
      case Tag.AND -> and(pattern());
      case Tag.OR -> or(pattern());
      case Tag.NOT -> new Pattern.Not(pattern());
      default -> throw new MalformedException("unknown tag " + tag);
    };
  }

  private Proc par() {
    Proc[] parts = new Proc[in.natUpTo(size)];
    for (int i = parts.length - 1; i >= 0; i--) {
      parts[i] = proc();
    }
    return parts.length == 0 ? Proc.NIL : new Proc.Par(Frozen.of(parts));
  }

  private Proc send(int at) {
    boolean persistent = in.bool();
    Expr timeMs = in.bool() ? expr() : null;
    Shape shape = types.readShape();
    List<Expr> arguments = exprs(shape.arity());
    return new Proc.Send(at, expr(), shape, arguments, persistent, timeMs);
  }

  private Proc receive(int at) {
    boolean persistent = in.bool();
    Proc.Deadline deadline = null;
    if (in.bool()) {
      Proc otherwise = proc();
      deadline = new Proc.Deadline(expr(), otherwise);
    }
    Body body = body();
    Linear reserve = types.readLinear(body.captures().size());
    Proc.Bind[] binds = new Proc.Bind[in.count(Limits.JOIN_MAX)];
    if (binds.length == 0) {
      throw new MalformedException("a receive has no channel");
    }
    for (int i = binds.length - 1; i >= 0; i--) {
      boolean peek = in.bool();
      Shape shape = types.readShape();
      List<Pattern> patterns = patterns(shape.arity());
      binds[i] = new Proc.Bind(expr(), shape, patterns, peek);
    }
    return new Proc.Receive(at, Frozen.of(binds), persistent, reserve, body, deadline);
  }

  private Proc conditional(int at, Proc otherwise, Proc then) {
    return new Proc.If(at, expr(), then, otherwise);
  }

  private Proc match(int at) {
    Proc.Case[] cases = new Proc.Case[in.natUpTo(size)];
    for (int i = cases.length - 1; i >= 0; i--) {
      Proc body = proc();
      cases[i] = new Proc.Case(pattern(), body);
    }
    return new Proc.Match(at, expr(), Frozen.of(cases));
  }

  private Proc fund(int at, int stack, Proc otherwise) {
    Body body = body();
    Linear need = types.readLinear(body.captures().size());
    return new Proc.Fund(at, stack, need, body, otherwise);
  }

  private Proc attempt(int at, Proc otherwise) {
    return new Proc.Try(at, proc(), otherwise);
  }

  private Proc split(int at, Proc tooFew, Proc enough, Expr amount) {
    return new Proc.Split(at, expr(), amount, slot(), enough, tooFew);
  }

  private Proc deposit(int at, Expr address) {
    return new Proc.Deposit(at, expr(), address);
  }

  private Proc emit(int at, Expr value) {
    return new Proc.Emit(at, expr(), value);
  }

  private Expr apply(int at, Op op) {
    int count = op.arity() == Op.ANY_ARITY ? in.natUpTo(Limits.OPERANDS_MAX) : op.arity();
    if (op == Op.MAP && count % 2 != 0) {
      throw new MalformedException("a map has a key without a value");
    }
    return new Expr.Apply(at, op, exprs(count));
  }

  private Expr matches(int at, Pattern pattern) {
    return new Expr.Matches(at, expr(), pattern);
  }

  private Pattern compound(Pattern.Form form, boolean hasRest) {
    int count = in.natUpTo(Limits.OPERANDS_MAX);
    boolean wellFormed =
        switch (form) {
          case LIST, SET, PAR -> true;
          case TUPLE -> !hasRest;
          case MAP -> count % 2 == 0;
          case SEND, PERSISTENT_SEND -> !hasRest && count > 0;
        };
    if (!wellFormed) {
      throw new MalformedException("a " + form + " pattern has the wrong parts");
    }
    Pattern rest = hasRest ? pattern() : null;
    return new Pattern.Compound(form, patterns(count), rest);
  }

  private Pattern and(Pattern right) {
    return new Pattern.And(pattern(), right);
  }

  private Pattern or(Pattern right) {
    return new Pattern.Or(pattern(), right);
  }

  private Body body() {
    Integer[] captures = new Integer[in.count(Limits.SLOTS_MAX)];
    for (int i = 0; i < captures.length; i++) {
      captures[i] = slot();
    }
    return new Body(Frozen.of(captures), proc());
  }

  private int slot() {
    return in.natUpTo(Limits.SLOTS_MAX - 1);
  }

  private int at() {
    return Position.read(in);
  }

  private List<Expr> exprs(int count) {
    Expr[] exprs = new Expr[count];
    for (int i = count - 1; i >= 0; i--) {
      exprs[i] = expr();
    }
    return Frozen.of(exprs);
  }

  private List<Pattern> patterns(int count) {
    Pattern[] patterns = new Pattern[count];
    for (int i = count - 1; i >= 0; i--) {
      patterns[i] = pattern();
    }
    return Frozen.of(patterns);
  }

  private Proc proc() {
    if (pop() instanceof Proc proc) {
      return proc;
    }
    throw new MalformedException("expected a process");
  }

  private Expr expr() {
    if (pop() instanceof Expr expr) {
      return expr;
    }
    throw new MalformedException("expected an expression");
  }

  private Pattern pattern() {
    if (pop() instanceof Pattern pattern) {
      return pattern;
    }
    throw new MalformedException("expected a pattern");
  }

  private Object pop() {
    if (size == 0) {
      throw new MalformedException("a term lacks a part");
    }
    size--;
    childDepth = Math.max(childDepth, depths[size]);
    return nodes[size];
  }

  private void push(Node node) {
    if (childDepth >= Limits.NESTING_MAX) {
      throw new MalformedException("the program is nested over " + Limits.NESTING_MAX + " deep");
    }
    if (size == nodes.length) {
      nodes = Arrays.copyOf(nodes, 2 * size);
      depths = Arrays.copyOf(depths, 2 * size);
    }
    nodes[size] = node;
    depths[size++] = childDepth + 1;
  }
}
