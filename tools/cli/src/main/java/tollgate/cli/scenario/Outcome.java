package tollgate.cli.scenario;

import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import tollgate.kernel.Data;
import tollgate.kernel.service.Type;
import tollgate.protocol.Effects;
import tollgate.protocol.Receipt;
import tollgate.protocol.Refusal;

/**
 * The receipts of a step.
 *
 * @param own those of its deployment, or of a wait's timers and ends
 * @param later those of the messages that a deployment sent, and of the timers that came due
 * @param lackOfAuthority why its keys could not sign it, and so it has none
 */
record Outcome(List<Receipt> own, List<Receipt> later, Optional<String> lackOfAuthority) {
  private static final String NOT_AUTHORIZED = "not-authorized";

  record Event(Data topic, Data value) {}

  Outcome(List<Receipt> own) {
    this(own, List.of(), Optional.empty());
  }

  Step.Ending ending() {
    if (refusal().isPresent() || lackOfAuthority.isPresent()) {
      return Step.Ending.REFUSED;
    } else if (own.stream().anyMatch(it -> !it.effects().faults().isEmpty())) {
      return Step.Ending.ABORTS;
    }
    return fault().isPresent() ? Step.Ending.FAULTS : Step.Ending.RETURNS;
  }

  /** A refusal's code, or an abort's text. */
  String reason() {
    return lackOfAuthority
        .map(_ -> NOT_AUTHORIZED)
        .or(() -> refusal().map(Refusal::code))
        .or(() -> fault().map(Effects.Fault::message))
        .orElse("");
  }

  /** The last value that the deployment returned or printed, or else {@code ()}. */
  Data result() {
    return own.stream()
        .filter(it -> it.status() != Receipt.Status.FOLLOW_UP)
        .map(Receipt::effects)
        .flatMap(it -> it.stdout().stream().map(line -> dataOf(it, line)))
        .reduce(new Data.Tuple(List.of()), (_, last) -> last);
  }

  List<Event> events() {
    return effects()
        .flatMap(
            all ->
                all.events().stream()
                    .map(it -> new Event(Value.of(it.topic()).data(), dataOf(all, it.value()))))
        .toList();
  }

  String describe(Stage stage, Type type) {
    return refusal()
        .map(it -> "refused " + it.code() + ": " + it.message())
        .or(() -> lackOfAuthority.map(it -> "refused " + NOT_AUTHORIZED + ": " + it))
        .or(
            () ->
                fault()
                    .map(
                        it ->
                            (ending() == Step.Ending.FAULTS ? "faults " : "aborts ")
                                + stage.show(new Data.Text(it.message()))
                                + (it.line() == 0 ? "" : ", at the contract's line " + it.line())))
        .orElseGet(
            () ->
                "returns "
                    + (type.admits(result())
                        ? stage.show(new Value(result(), type))
                        : stage.show(result())));
  }

  private Optional<Refusal> refusal() {
    return own.stream().map(Receipt::refusal).filter(Objects::nonNull).findFirst();
  }

  private Optional<Effects.Fault> fault() {
    return effects().flatMap(it -> it.faults().stream()).findFirst();
  }

  private Stream<Effects> effects() {
    return Stream.concat(own.stream(), later.stream()).map(Receipt::effects);
  }

  /** A name or a process has only its text. */
  private static Data dataOf(Effects effects, String text) {
    return effects.dataOf(text).orElse(new Data.Text(text));
  }
}
