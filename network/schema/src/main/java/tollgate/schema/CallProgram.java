package tollgate.schema;

import static tollgate.kernel.Position.NONE;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import tollgate.codec.Hash;
import tollgate.codec.Recent;
import tollgate.kernel.ChannelType;
import tollgate.kernel.Header;
import tollgate.kernel.Linear;
import tollgate.kernel.Measure;
import tollgate.kernel.Program;
import tollgate.kernel.ProgramCodec;
import tollgate.kernel.check.Checker;
import tollgate.kernel.check.Refused;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.kernel.service.Binder;
import tollgate.kernel.service.Direct;
import tollgate.kernel.service.Field;
import tollgate.kernel.service.Primitive;
import tollgate.kernel.service.Routine;
import tollgate.kernel.service.Signature;
import tollgate.kernel.service.Term;
import tollgate.kernel.service.Type;

/**
 * Builds the {@code atomic} block that calls one method. It depends on the signature alone, so
 * services of one kind share it. {@code vectors/calls.txt} pins its bytes for both clients.
 */
public final class CallProgram {
  public static final String IMPORT = Direct.CALLED;
  public static final String PURSE = "wallet";
  public static final String ASSET_SUFFIX = ".asset";

  private static final int JUDGED_MAX = 256;
  private static final Recent<Hash, Optional<Signature>> JUDGED = new Recent<>(JUDGED_MAX);
  private static final int WALLET = 1;

  /** Takes a result apart, and puts it together with a count for each stack. */
  private record Counting(Binder binder, Term value) {}

  private int nextSlot;

  private CallProgram(int firstSlot) {
    nextSlot = firstSlot;
  }

  /** Whether the block has a parameter for this one's asset. Those follow the method's own. */
  public static boolean takesAsset(Field parameter) {
    return parameter.type().hasStack() && !parameter.type().equals(Type.TOKENS);
  }

  /** The method that a program calls, if it is the very block that this class builds for it. */
  public static Optional<Signature> methodOf(VerifiedProgram program) {
    synchronized (JUDGED) {
      return JUDGED.getOrAdd(program.hash(), () -> judge(program));
    }
  }

  private static Optional<Signature> judge(VerifiedProgram program) {
    Direct code = program.program().direct();
    if (code == null || code.imports().size() != 1 || code.imports().getFirst().size() != 1) {
      return Optional.empty();
    }
    try {
      return Optional.of(code.imports().getFirst().getFirst())
          .filter(method -> of(method).hash().equals(program.hash()));
    } catch (Refused _) {
      return Optional.empty();
    }
  }

  public static VerifiedProgram of(Signature method) {
    List<Field> parameters = new ArrayList<>(method.parameters());
    List<Type> drawn = new ArrayList<>();
    List<Header.Draw> draws = new ArrayList<>();
    List<Term> arguments = new ArrayList<>();
    for (int i = 0; i < method.parameters().size(); i++) {
      if (method.parameters().get(i).type().hasStack()) {
        Linear amount = new Linear(0, List.of(new Linear.Term(1, Measure.of(i))));
        arguments.add(apply(Primitive.MOVE, List.of(new Term.Local(draws.size()))));
        draws.add(new Header.Draw(WALLET, new Header.Amount.Money(amount)));
        Field stack = parameters.get(i);
        if (takesAsset(stack)) {
          drawn.add(Type.stack(Type.FIRST_NAMED_ASSET + parameters.size()));
          parameters.add(new Field(stack.name() + ASSET_SUFFIX, Type.ASSET));
        } else {
          drawn.add(Type.TOKENS);
        }
      } else {
        arguments.add(new Term.Input(i));
      }
    }

    Term body = new Term.Invoke(NONE, 0, 0, WALLET, arguments);
    if (method.result().hasStack()) {
      Counting result = new CallProgram(draws.size()).counting(method.result());
      body = new Term.Block(List.of(new Term.Let(result.binder(), body), result.value()));
    }

    Header header =
        new Header(
            parameters.stream()
                .map(it -> new Header.Parameter(it.name(), it.type().counted().sort()))
                .toList(),
            List.of("payer", PURSE),
            List.of(new Header.Import(IMPORT, ChannelType.PLAIN)),
            List.of(),
            List.of(),
            draws);
    Direct block =
        new Direct(
            parameters.stream().map(it -> it.type().counted()).toList(),
            drawn,
            List.of(List.of(method.exported())),
            null,
            new Routine(NONE, Signature.unnamed(method.result().counted()), 0, body),
            List.of());
    return Checker.check(ProgramCodec.encode(Checker.price(new Program(header, block, ""))))
        .orThrow();
  }

  private Counting counting(Type type) {
    if (type.hasStack() && type.kind() == Type.Kind.TUPLE) {
      List<Counting> fields = type.parts().stream().map(this::counting).toList();
      return new Counting(
          new Binder.Fields(fields.stream().map(Counting::binder).toList()),
          apply(Primitive.TUPLE, fields.stream().map(Counting::value).toList()));
    }
    Term local = new Term.Local(nextSlot);
    return new Counting(
        new Binder.Bind(nextSlot++),
        type.hasStack() ? apply(Primitive.COUNT, List.of(local)) : local);
  }

  private static Term apply(Primitive op, List<Term> operands) {
    return new Term.Apply(NONE, op, operands, null);
  }
}
