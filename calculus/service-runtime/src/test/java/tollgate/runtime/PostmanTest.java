package tollgate.runtime;

import static java.util.Collections.nCopies;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import tollgate.kernel.Limits;
import tollgate.kernel.Linear;
import tollgate.kernel.Shape;
import tollgate.kernel.Sort;
import tollgate.kernel.Steps;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.kernel.service.Prices;
import tollgate.kernel.service.ServiceLimits;

class PostmanTest {
  /** A service's author chooses the shape, and a refusal here would halt the ledger. */
  @Test
  void everyShapeThatAServiceMaySendChecksAndIsWithinItsPrice() {
    for (Sort sort : Sort.Basic.values()) {
      for (int arity : List.of(0, 1, Limits.ARITY_MAX)) {
        Shape shape = new Shape(nCopies(arity, sort), Linear.of(ServiceLimits.COUNT_MAX));
        VerifiedProgram program = Postman.of(shape);
        long bytes = 255 + (long) Limits.NODE_BYTES * arity;
        assertThat(
                Steps.unwrap(program.bytes().length + bytes) + program.program().fuel().constant())
            .isLessThanOrEqualTo(Prices.letter(shape, bytes).steps());
      }
    }
  }
}
