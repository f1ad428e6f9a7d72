package tollgate.api;

import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import tollgate.api.http.Exchange;
import tollgate.api.http.Request;
import tollgate.api.http.Router;
import tollgate.api.http.Weight;
import tollgate.consensus.Warnings;
import tollgate.crypto.Votes;
import tollgate.kernel.Tariff;
import tollgate.protocol.Checkpoint;
import tollgate.schema.BaseUrl;
import tollgate.schema.ErrorCode;
import tollgate.schema.Json;
import tollgate.schema.MediaType;
import tollgate.schema.NetworkFile;
import tollgate.schema.Status;
import tollgate.state.StorageUse;
import tollgate.validator.Phase;
import tollgate.validator.ValidatorStatus;
import tollgate.validator.history.Gap;

/** What a validator says of itself and its network, once or live. None of it is proved. */
final class StatusRoutes {
  private static final int OK = 200;

  private final ValidatorProxy validator;
  private final LiveCuts live;

  StatusRoutes(ValidatorProxy validator, Watchers watchers) {
    this.validator = validator;
    this.live = new LiveCuts(validator, watchers);
  }

  void addTo(Router router) {
    router
        .get("/v1/health", (_, exchange) -> exchange.asProbe().replyJson(Json.object("ok", true)))
        .get("/v1/ready", (_, exchange) -> ready(exchange.asProbe()))
        .get("/v1/status", (request, exchange) -> status(request, exchange.asStatus()))
        .get("/v1/network", (_, exchange) -> describe(exchange))
        .get("/v1/live", (_, exchange) -> live.follow(exchange));
  }

  private void describe(Exchange exchange) {
    NetworkFile network = validator.network();
    long bytes =
        CommitteeRoutes.SEAT_BYTES * network.validators().size() * (1 + network.handovers().size());
    exchange.reply(
        Replies.json(Weight.of(network, bytes, bytes), () -> network.withoutLogins().toJson()));
  }

  private void ready(Exchange exchange) {
    Phase phase = validator.status().forOperators(validator.phase());
    if (phase == Phase.READY) {
      exchange.replyJson(Json.object("ok", true));
    } else {
      exchange.fail(Replies.notReady(phase));
    }
  }

  /**
   * A validator that has yet to catch up answers 503, lest its height pass for current. One that
   * had caught up and then saw the network stall does not: its height is what people come to ask.
   */
  private void status(Request request, Exchange exchange) {
    boolean listsRegions = request.number("regions", 0, 1) == 1;
    Phase phase = validator.phase();
    ValidatorProxy.Copy copy = validator.copy();
    ValidatorStatus status = copy.status();
    boolean hasCaughtUp =
        phase == Phase.READY || (phase == Phase.STALE && status.checkpoint() != null);
    int code = hasCaughtUp ? OK : ErrorCode.NOT_READY.httpStatus();
    Status summary = summarize(status, copy.setting(), status.forOperators(phase), listsRegions);
    exchange.reply(code, MediaType.JSON, Json.toBytes(summary));
  }

  private Status summarize(
      ValidatorStatus status, ApiServer.Setting setting, Phase phase, boolean listsRegions) {
    NetworkFile network = setting.network();
    List<String> regions = setting.regions();
    Optional<Checkpoint> checkpoint = Optional.ofNullable(status.checkpoint());
    return new Status(
        network.networkId(),
        status.index(),
        status.isFollower() ? "" : regions.get(status.index()),
        Optional.of(sourcesOf(status, setting.sources())).filter(_ -> status.isFollower()),
        Json.word(phase),
        phase == Phase.READY,
        status.height(),
        checkpoint.map(Checkpoint::stateRoot),
        status.ageMs(),
        status.executedHeight(),
        status.history().low(),
        shown(status.history().gaps()),
        Optional.of(shown(status.cutGaps())).filter(it -> !it.isEmpty()),
        status.unlinked(),
        status.spares(),
        Optional.of(regions).filter(_ -> listsRegions),
        status.mempool(),
        status.rules().inForce(),
        status.rules().supported(),
        status.rules().awaited(),
        status.storage().map(StatusRoutes::summarize),
        warningsOf(status),
        phase == Phase.READY ? Optional.empty() : Optional.of(Replies.notReady(phase)));
  }

  private static List<Status.Gap> shown(List<Gap> gaps) {
    return gaps.stream().map(gap -> new Status.Gap(gap.fromHeight(), gap.toHeight())).toList();
  }

  private static List<Status.Source> sourcesOf(ValidatorStatus status, List<URI> sources) {
    return IntStream.range(0, status.sources().size())
        .mapToObj(
            i -> new Status.Source(BaseUrl.of(sources.get(i)), Json.word(status.sources().get(i))))
        .toList();
  }

  private static Status.Storage summarize(StorageUse use) {
    Tariff tariff = use.tariff();
    return new Status.Storage(
        use.usedBytes(),
        use.unpaidBytes(),
        tariff.nearlyFullBytes(),
        tariff.capacityBytes(),
        Tariff.UNIT_BYTES,
        tariff.tokensPerUnit());
  }

  private static List<Status.Warning> warningsOf(ValidatorStatus status) {
    List<Status.Warning> all = new ArrayList<>();
    status.falseShortCertificate().map(StatusRoutes::warningOf).ifPresent(all::add);
    List<Integer> twins = status.warnings().twins();
    if (!twins.isEmpty()) {
      all.add(new Status.Warning("twin", "these validators' keys run in two places", twins));
    }
    List<Integer> awaited = status.warnings().awaited();
    if (!awaited.isEmpty()) {
      all.add(new Status.Warning("waiting", Warnings.AWAITED_ADVICE, awaited));
    }
    if (!status.cutGaps().isEmpty()) {
      String message = "this archive lacks the deployments of cutGaps, until a source has them";
      all.add(new Status.Warning("missing-cuts", message, List.of()));
    }
    long leadMs = status.warnings().clockLeadMs();
    if (leadMs != 0) {
      String message =
          "this validator's clock is %d s %s the time of new cuts"
              .formatted(Math.abs(leadMs) / 1000, leadMs > 0 ? "ahead of" : "behind");
      all.add(new Status.Warning("clock", message, List.of(status.index())));
    }
    List<Integer> clocks = status.warnings().differingClocks();
    if (!clocks.isEmpty()) {
      all.add(
          new Status.Warning("clock", "these validators' clocks differ from this one's", clocks));
    }
    return all;
  }

  private static Status.Warning warningOf(Votes falseShortCertificate) {
    return new Status.Warning(
        "false-short-receipt",
        "these validators, as they were numbered at height %d, signed a wrong result there, and are enough for a short receipt"
            .formatted(falseShortCertificate.ballot().number()),
        falseShortCertificate.voters().stream().boxed().toList());
  }
}
