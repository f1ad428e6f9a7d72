package tollgate.cli.user;

import java.util.List;
import java.util.stream.Collectors;
import tollgate.cli.ReceiptText;
import tollgate.codec.Hash;
import tollgate.codec.TextForm;
import tollgate.protocol.Effects;
import tollgate.protocol.Name;
import tollgate.protocol.Receipt;

/** Names the service whose line a fault gives. A receipt has only its program's hash. */
final class FaultSites {
  private FaultSites() {}

  /** A row for each service that the deployment reaches and that runs a faulted program. */
  static String of(Receipt receipt, Session session) {
    List<Hash> programs =
        receipt.effects().faults().stream()
            .filter(it -> it.line() > 0 && !it.program().equals(receipt.program()))
            .map(Effects.Fault::program)
            .toList();
    List<Name> names = programs.isEmpty() ? List.of() : receipt.effects().names();
    return LiveService.reachedFrom(names, session).entrySet().stream()
        .filter(
            it ->
                it.getValue().running().filter(code -> programs.contains(code.hash())).isPresent())
        .map(it -> "\n" + row(it.getKey()))
        .collect(Collectors.joining());
  }

  private static String row(Name service) {
    String publisher = TextForm.ADDRESS.format(service.publisher());
    return ReceiptText.row(
        "in", "the code of service " + Shown.quoted(service.label()) + " of " + publisher);
  }
}
