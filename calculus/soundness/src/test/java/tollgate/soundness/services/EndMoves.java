package tollgate.soundness.services;

import java.util.List;
import java.util.stream.Stream;
import tollgate.kernel.service.Direct;
import tollgate.kernel.service.Primitive;
import tollgate.kernel.service.Routine;
import tollgate.kernel.service.Subterms;
import tollgate.kernel.service.Term;

/** What can move a service's end. The model works this out for itself, to check the machine. */
final class EndMoves {
  private EndMoves() {}

  static boolean afterStart(Direct code) {
    return code.service().upgrading() != null
        || code.service().methods().stream().anyMatch(it -> reachesEndAt(it, code));
  }

  static boolean byATimer(Direct code) {
    List<Routine> methods = code.service().methods();
    Stream<Routine> others =
        Stream.concat(
            Stream.of(code.entry()),
            Stream.ofNullable(code.service().ending()).map(it -> it.onEnd()));
    return Stream.concat(methods.stream(), others)
        .flatMap(it -> Subterms.of(it.body()).stream())
        .anyMatch(
            term ->
                term instanceof Term.Schedule it && reachesEndAt(methods.get(it.method()), code));
  }

  private static boolean reachesEndAt(Routine routine, Direct code) {
    return Subterms.of(routine.body()).stream()
        .anyMatch(
            term ->
                term instanceof Term.Call call
                    ? reachesEndAt(code.service().methods().get(call.method()), code)
                    : term instanceof Term.Apply it && it.op() == Primitive.END_AT);
  }
}
