package tollgate.kernel;

import static org.assertj.core.api.Assertions.assertThat;
import static tollgate.kernel.Terms.shape;

import org.junit.jupiter.api.Test;
import tollgate.kernel.Sort.Basic;

class ShapeTest {
  private static final Shape NUMBERS = shape(Linear.of(5), Basic.NAT);

  @Test
  void aSenderMayOverpayAndAReceiverMayCountOnLess() {
    assertThat(NUMBERS.allowsSend(shape(Linear.of(6), Basic.NAT))).isTrue();
    assertThat(NUMBERS.allowsSend(shape(Linear.of(4), Basic.NAT))).isFalse();
    assertThat(NUMBERS.allowsReceive(shape(Linear.of(4), Basic.NAT))).isTrue();
    assertThat(NUMBERS.allowsReceive(shape(Linear.of(6), Basic.NAT))).isFalse();
  }

  @Test
  void aSenderMayKnowMoreOfAFieldAndAReceiverLess() {
    Shape anything = shape(Linear.of(5), Basic.ANY);
    assertThat(anything.allowsSend(NUMBERS)).isTrue();
    assertThat(NUMBERS.allowsSend(anything)).isFalse();
    assertThat(NUMBERS.allowsReceive(anything)).isTrue();
    assertThat(anything.allowsReceive(NUMBERS)).isFalse();
  }

  @Test
  void aStackNeverPassesForAnyNorAnyForAStack() {
    Shape stacks = shape(Linear.ZERO, Basic.STACK);
    assertThat(stacks.allowsSend(Shape.plain(1))).isFalse();
    assertThat(stacks.allowsReceive(Shape.plain(1))).isFalse();
    assertThat(Shape.plain(1).allowsSend(stacks)).isFalse();
    assertThat(Shape.plain(1).allowsReceive(stacks)).isFalse();
  }

  @Test
  void anArityThatATypeDoesNotListIsPlain() {
    assertThat(ChannelType.of(NUMBERS).shape(1)).isEqualTo(NUMBERS);
    assertThat(ChannelType.of(NUMBERS).shape(2)).isEqualTo(Shape.plain(2));
  }
}
