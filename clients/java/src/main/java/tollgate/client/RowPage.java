package tollgate.client;

import java.util.Optional;
import tollgate.kernel.Data;
import tollgate.schema.RowProof;
import tollgate.schema.ServiceAnswer;

/**
 * A page of a table.
 *
 * @param proof verified. It is absent only while the network has validators of release 0.7.0, and
 *     enough validators have then given the page alike
 */
public record RowPage(ServiceAnswer answer, Optional<RowProof> proof) {
  static RowPage of(RowProof proof) {
    RowProof.Page page = proof.read();
    return new RowPage(
        new ServiceAnswer(
            proof.height(), page.deployment(), new Data.ListOf(page.rows()), page.more()),
        Optional.of(proof));
  }
}
