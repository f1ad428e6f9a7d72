package tollgate.client;

import static java.util.function.UnaryOperator.identity;
import static org.assertj.core.api.Assertions.assertThat;
import static tollgate.client.MockLedger.SUBJECT;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import tollgate.crypto.Votes;
import tollgate.schema.ErrorCode;
import tollgate.schema.History;
import tollgate.schema.Problem;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class BusySubjectsTest {
  private final MockNetwork network = new MockNetwork(4);
  private final MockLedger ledger = new MockLedger(network, 301, 0, 255, 300, 1);
  private final Client client = network.open(Options.DEFAULT.withSilenceMs(600_000));
  private final Set<String> pagesAsked = ConcurrentHashMap.newKeySet();
  private volatile boolean servesCuts = true;

  @BeforeEach
  void serve() {
    for (int i = 0; i < 4; i++) {
      ledger.serve(network.get(i), identity());
      network.get(i).refuseReads(new Problem(ErrorCode.BEHIND, "no such height yet"));
      var routes = network.get(i).routes;
      network.get(i).routes =
          uri -> {
            if (uri.getPath().endsWith("/history")) {
              pagesAsked.add(uri.getQuery().replaceAll(".*cursor=", ""));
            }
            boolean isSpoilt = !servesCuts && uri.getPath().equals("/v1/cuts");
            return isSpoilt ? Optional.of(new byte[] {1}) : routes.apply(uri);
          };
    }
  }

  @AfterEach
  void close() {
    client.close();
    network.close();
  }

  @Test
  void oneFullPageIsFollowedByCutsWhoseProofsHoldAlone() {
    ledger.cutsMax = 3;
    List<History.Item> read = catchUp();

    assertAreTheLedgers(read);
    assertThat(pagesAsked).containsExactlyInAnyOrder("0", "5");
    var committee = client.network().newCommittee();
    Map<Votes, Boolean> known = new HashMap<>();
    Predicate<Votes> areTrue = votes -> known.computeIfAbsent(votes, committee::verifies);
    assertThat(read).allMatch(it -> it.receipt().isValid(areTrue, _ -> false));
  }

  @Test
  void pagesGoOnIfNoOneProvesTheCuts() {
    servesCuts = false;
    assertAreTheLedgers(catchUp());
  }

  private List<History.Item> catchUp() {
    List<History.Item> read = new ArrayList<>();
    History page = new History(List.of(), "0", true, 0);
    while (page.more()) {
      page = client.news(SUBJECT, page.cursor(), 0).join();
      read.addAll(page.items());
    }
    return read;
  }

  private void assertAreTheLedgers(List<History.Item> read) {
    assertThat(read.stream().map(it -> List.of(it.cursor(), it.receipt().receipt())))
        .isEqualTo(
            ledger.items.stream().map(it -> List.of(it.cursor(), it.receipt().receipt())).toList());
  }
}
