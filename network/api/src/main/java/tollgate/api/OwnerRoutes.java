package tollgate.api;

import tollgate.api.http.Exchange;
import tollgate.api.http.Request;
import tollgate.api.http.Router;
import tollgate.api.http.Weight;
import tollgate.codec.Hash;
import tollgate.protocol.OwnersProof;
import tollgate.schema.CertifiedOwners;

/** Who signs for an address. */
final class OwnerRoutes {
  private static final long PROOF_BYTES = 8 << 10;

  private final LedgerReads reads;

  OwnerRoutes(LedgerReads reads) {
    this.reads = reads;
  }

  void addTo(Router router) {
    router.get("/v1/purses/{address}/owners", this::owners);
  }

  private void owners(Request request, Exchange exchange) {
    Hash address = request.address("address");
    reads.<OwnersProof>readContracts(
        request,
        exchange,
        LedgerRoutes.LOOKUP,
        () -> ledger -> ledger.proveOwners(address),
        reading -> {
          CertifiedOwners found = new CertifiedOwners(reading.value(), reading.certified());
          Weight weight = Weight.of(PROOF_BYTES, 2 * PROOF_BYTES);
          Replies.reply(request, exchange, weight, found::encode, found::toJson);
        });
  }
}
