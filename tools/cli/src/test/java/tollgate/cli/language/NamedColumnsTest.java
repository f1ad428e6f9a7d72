package tollgate.cli.language;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tollgate.cli.Call;
import tollgate.codec.Hash;
import tollgate.kernel.Data;
import tollgate.kernel.service.Type;

/** What only a source says, and no program's bytes, still counts at every boundary. */
class NamedColumnsTest {
  private static final String DESK =
      """
      param first: (buyer: Address, seller: Address)
      purse owner
      import service tariff = "tariff/1"
      service "desk" ends never upgradable by owner after 0 {
        cell last: (low: Nat, high: Nat)
        table deals: (from: Nat, to: Nat) -> List<(payer: Address, payee: Address), 2>
        method book(deal: (buyer: Address, seller: Address)): (broker: Nat, carrier: Nat) {
          emit(deal)
          return (100, 900)
        }
        method settle(fee: Nat, wage: Nat) { emit(fee - wage) }
      }
      """;

  private static final Arguments.Addresses NO_NAMES = _ -> Hash.ZERO;

  @TempDir Path folder;

  @ParameterizedTest
  @CsvSource(
      delimiter = '#',
      textBlock =
          """
          ann: desk.book((ann, bob)) returns (carrier: 100, broker: 900)
          ann: desk.book((seller: ann, buyer: bob))
          let deal = (seller: ann, buyer: bob); ann: desk.book(deal)
          bob: deploy "desk.rho" with first = (seller: ann, buyer: bob)
          ann: desk.book((ann, bob)); expect emit((seller: ann, buyer: bob))
          """)
  void aScenarioHeedsNames(String lines) throws IOException {
    assertThat(
            run("ann: desk.book((buyer: ann, seller: bob)) returns (broker: 100, carrier: 900)")
                .exitCode())
        .isZero();
    Call call = run(lines.replace("; ", "\n"));
    assertThat(call.exitCode()).isOne();
    assertThat(call.out() + call.err()).containsAnyOf("in the place of", "but found", "no names");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '#',
      textBlock =
          """
          low: Nat, high: Nat              # high: Nat, low: Nat              # in `last`
          low: Nat, high: Nat              # Nat, Nat                         # in `last`
          from: Nat, to: Nat               # to: Nat, from: Nat               # in `deals`
          payer: Address, payee: Address   # payee: Address, payer: Address   # in `deals`
          broker: Nat, carrier: Nat        # carrier: Nat, broker: Nat        # in `book`
          first: (buyer: Address, seller   # first: (seller: Address, buyer   # in `first`
          tariff/1                         # tariff/2                         # is pinned to
          """)
  void anUpgradeKeepsNamesAndLabels(String was, String now, String refusal) throws IOException {
    Files.writeString(folder.resolve("next.rho"), DESK.replace(was, now));
    Call call = run("ann: upgrade desk \"desk.rho\"\nann: upgrade desk \"next.rho\"");
    assertThat(call.out() + call.err()).contains(refusal);
  }

  @Test
  void aFromFileMustAgreeWithWhatRuns() throws IOException {
    Files.writeString(
        folder.resolve("copy.rho"),
        "service \"desk\" ends never { method settle(wage: Nat, fee: Nat) { emit(fee - wage) } }");
    Files.writeString(
        folder.resolve("pay.rho"),
        "purse wallet\nimport service desk from \"copy.rho\"\natomic as wallet { desk.settle(9, 1) }");
    Call call = run("bob: deploy \"pay.rho\"");
    assertThat(call.out() + call.err()).contains("`wage` stands in the place of `fee`");
  }

  @Test
  void anArgumentsTextHasTheEscapesOfTheSource() throws IOException {
    Type texts = Type.list(Type.text(16), 2);
    assertThat(TypedArguments.read(texts, "[\"12\\\" \\\\\"]", NO_NAMES))
        .isEqualTo(new Data.ListOf(List.of(new Data.Text("12\" \\"))));
    assertThatThrownBy(() -> TypedArguments.read(texts, "[\"\\q\"]", NO_NAMES))
        .hasMessageContaining("escapes");
  }

  private Call run(String lines) throws IOException {
    Files.writeString(folder.resolve("desk.rho"), DESK);
    Files.writeString(
        folder.resolve("tariff.rho"),
        "param year: String<4>\nservice \"tariff/\" ++ year ends never { }");
    String opening =
        """
        party ann, bob
        ann: deploy "tariff.rho" with year = "1"
        ann: deploy "tariff.rho" with year = "2"
        let desk = ann: deploy "desk.rho" with first = (buyer: ann, seller: bob)
        """;
    return Call.of("scenario", Files.writeString(folder.resolve("a.scenario"), opening + lines));
  }
}
