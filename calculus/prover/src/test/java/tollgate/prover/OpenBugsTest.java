package tollgate.prover;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class OpenBugsTest {
  @Test
  void aRecursionThatItsAnswersSteerHasABound() {
    String source =
        """
        param items: List
        new tail, walk in {
          contract tail(@xs, ret) = { match xs { [_ ...rest] => ret!(rest) } } |
          contract walk(@xs) = { new ret in { tail!(xs, *ret) | for (@rest <- ret) { walk!(rest) } } } |
          walk!(items)
        }""";
    assertThat(Prover.prove(source)).isInstanceOf(Proof.class);
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/valid-rholang-refused.md",
      withExceptions = AssertionError.class)
  void soHasQuicksort() {
    String source =
        """
        param items: List
        new part, sort, out(`rho:io:stdout`) in {
          contract part(@p, @xs, @lo, @hi, ret) = { match xs {
            [] => ret!(lo, hi)
            [x ...rest] =>
              if (x < p) { part!(p, rest, lo ++ [x], hi, *ret) } else { part!(p, rest, lo, hi ++ [x], *ret) } } } |
          contract sort(@xs, ret) = { match xs {
            [] => ret!([])
            [p ...rest] => new r, a, b in {
              part!(p, rest, [], [], *r) |
              for (@lo, @hi <- r) { sort!(lo, *a) | sort!(hi, *b) | for (@l <- a & @h <- b) { ret!(l ++ [p] ++ h) } } } } } |
          sort!(items, *out)
        }""";
    assertThat(Prover.prove(source)).isInstanceOf(Proof.class);
  }
}
