package tollgate.api;

import java.util.List;
import java.util.Optional;
import tollgate.api.http.Exchange;
import tollgate.api.http.Request;
import tollgate.api.http.Router;
import tollgate.api.http.Weight;
import tollgate.codec.Hash;
import tollgate.codec.MalformedException;
import tollgate.kernel.service.AssetAccount;
import tollgate.protocol.AssetProof;
import tollgate.protocol.Movements;
import tollgate.protocol.Name;
import tollgate.runtime.asset.Issue;
import tollgate.schema.Asset;
import tollgate.schema.AssetBalances;
import tollgate.schema.ErrorCode;
import tollgate.state.Contracts;

/** Assets, and what purses have of them. */
final class AssetRoutes {
  private static final long PROOF_BYTES = 4 << 10;
  private static final long PROOF_MICROS = 20;

  private final LedgerReads reads;

  private record Page(List<AssetProof> proofs, boolean more) {}

  AssetRoutes(LedgerReads reads) {
    this.reads = reads;
  }

  void addTo(Router router) {
    router
        .get("/v1/assets/{id}", this::asset)
        .takingHeight()
        .get("/v1/purses/{address}/assets", this::accounts)
        .takingHeight();
  }

  private void asset(Request request, Exchange exchange) {
    Hash id = request.hash("id");
    reads.<Optional<Issue>>readContracts(
        request,
        exchange,
        LedgerRoutes.LOOKUP,
        () -> ledger -> ledger.asset(id),
        reading ->
            reading
                .value()
                .map(it -> assetOf(it, reading.certified().checkpoint().height()))
                .ifPresentOrElse(
                    it -> exchange.reply(Replies.json(Weight.of(PROOF_BYTES, 0), it::toJson)),
                    () -> exchange.fail(ErrorCode.UNKNOWN, "no service issues asset " + id)));
  }

  private static Asset assetOf(Issue issue, long height) {
    return new Asset(
        issue.asset().name(),
        issue.asset().isFreezable(),
        new Name(issue.publisher(), issue.label()),
        issue.issuer(),
        issue.issuerAddress(),
        issue.supply(),
        issue.held(),
        height);
  }

  private void accounts(Request request, Exchange exchange) {
    Hash purse = request.address("address");
    Optional<Hash> only = request.find("asset", Hash::fromHex);
    Hash after = request.find("after", Hash::fromHex).orElse(Hash.ZERO);
    if (only.equals(Optional.of(Movements.TOKEN))) {
      throw new MalformedException("that is the token, whose balance is at /v1/purses/" + purse);
    }
    reads.<Page>readContracts(
        request,
        exchange,
        new LedgerReads.Cost(
            PROOF_MICROS, PROOF_BYTES * (only.isPresent() ? 1 : AssetBalances.ASSETS_MAX)),
        () ->
            ledger ->
                proved(
                    ledger,
                    only.isPresent()
                        ? List.of(ledger.account(only.get(), purse))
                        : ledger.accounts(purse, after, AssetBalances.ASSETS_MAX + 1)),
        reading -> {
          Page page = reading.value();
          AssetBalances all = new AssetBalances(page.proofs(), page.more(), reading.certified());
          long bytes = PROOF_BYTES * (1 + page.proofs().size());
          Replies.reply(request, exchange, Weight.of(bytes, 2 * bytes), all::encode, all::toJson);
        });
  }

  private static Page proved(Contracts ledger, List<AssetAccount> accounts) {
    return new Page(
        accounts.stream().limit(AssetBalances.ASSETS_MAX).map(ledger::prove).toList(),
        accounts.size() > AssetBalances.ASSETS_MAX);
  }
}
