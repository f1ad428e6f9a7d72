package tollgate.cli.user;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tollgate.cli.Call;
import tollgate.codec.Hash;
import tollgate.codec.TextForm;
import tollgate.node.genesis.Card;
import tollgate.protocol.CommitteeChange;
import tollgate.schema.NetworkFile.Seat;

class SharedAddressTest {
  @TempDir Path dir;

  @Test
  void anHeirMayTakeALeaversPeerAddressButNoTwoMembersShareOne() throws IOException {
    List<Seat> all =
        List.of(seat("a", 1), seat("b", 2), seat("c", 3), seat("d", 4), seat("heir", 4));
    String balances = "purse,balance\n" + TextForm.ADDRESS.format(Hash.ofText("p")) + ",1500000";
    Path sheet = Files.writeString(dir.resolve("b.csv"), balances);
    Call.of(
        "genesis", "--balances", sheet, "--out", dir, card("a"), card("b"), card("c"), card("d"));

    Call approved = approve(List.of(all.get(0), all.get(1), all.get(2), all.get(4)));
    assertThat(approved.out()).as(approved.err()).contains("It has 1 of the 3 approvals");
    Call refused = approve(all);
    assertThat(refused.err()).contains("host:4 repeats another's identity or address");
    assertThat(refused.exitCode()).isNotZero();
  }

  private Seat seat(String name, int port) throws IOException {
    Path own = dir.resolve(name);
    Call.of(
        "validator-key",
        "--dir",
        own,
        "--region",
        "r",
        "--peer",
        "host:" + port,
        "--api",
        "http://host");
    return Card.read(card(name));
  }

  private Path card(String name) {
    return dir.resolve(name).resolve("card.json");
  }

  private Call approve(List<Seat> seats) throws IOException {
    var change = new CommitteeChange(ChangeFile.lineupOf(1, seats, List.of()), List.of());
    Path file =
        Files.writeString(dir.resolve("c.json"), ChangeFile.toText(change, Optional.empty()));
    Path key = dir.resolve("a/validator.key");
    return Call.of("committee", "approve", file, "--network", dir, "--key", key);
  }
}
