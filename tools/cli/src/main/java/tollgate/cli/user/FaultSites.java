package tollgate.cli.user;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import tollgate.cli.ReceiptText;
import tollgate.client.Published;
import tollgate.codec.Hash;
import tollgate.codec.TextForm;
import tollgate.kernel.service.ServiceLimits;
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
    List<Name> names = new ArrayList<>(programs.isEmpty() ? List.of() : receipt.effects().names());
    StringBuilder rows = new StringBuilder();
    for (int i = 0; i < Math.min(names.size(), ServiceLimits.FOOTPRINT_MAX); i++) {
      Name name = names.get(i);
      Optional<Published> found = TollProbe.published(name, session.client());
      var service = found.flatMap(Published::running).filter(it -> it.program().service() != null);
      if (service.isEmpty()) {
        continue;
      }
      if (programs.contains(service.get().hash())) {
        String publisher = TextForm.ADDRESS.format(name.publisher());
        rows.append('\n')
            .append(
                ReceiptText.row(
                    "in",
                    "the code of service " + Shown.quoted(name.label()) + " of " + publisher));
      }
      found.flatMap(Published::intent).stream()
          .flatMap(it -> it.imports().stream())
          .filter(it -> !names.contains(it.name()))
          .forEach(it -> names.add(it.name()));
    }
    return rows.toString();
  }
}
