package tollgate.machine;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;
import tollgate.kernel.Body;
import tollgate.machine.primitive.Operands;
import tollgate.machine.value.Author;
import tollgate.machine.value.Kind;
import tollgate.machine.value.Rope;
import tollgate.machine.value.Value;

/**
 * The party whose call an activation serves. A body that runs later gets it as one more value after
 * its captures, which its code never reads.
 *
 * @param company the joint purse that the signer speaks for, if any
 * @param isKnown false for a send on a name that was handed over, which is from no one
 */
record Caller(Hash signer, @Nullable Hash company, boolean isKnown) {
  static Caller of(Author author) {
    return new Caller(author.deployer(), author.company(), true);
  }

  /** The one that is kept after a body's captures, if any is. */
  static @Nullable Caller after(Body body, Rope values) {
    int captures = body.captures().size();
    if (values.size() <= captures) {
      return null;
    }
    Rope parts = ((Value.Items) values.get(captures)).items();
    return new Caller(
        Operands.address(parts.get(0)),
        parts.get(1) instanceof Value.Nil ? null : Operands.address(parts.get(1)),
        Operands.bool(parts.get(2)));
  }

  Rope keptAfter(Rope captures) {
    Value joint = company == null ? Value.Nil.VALUE : Value.of(company);
    Rope parts = Rope.of(Value.of(signer), joint, Value.of(isKnown));
    return captures.concat(Rope.of(new Value.Items(Kind.TUPLE, parts)));
  }

  Hash address() {
    return Objects.requireNonNullElse(company, signer);
  }
}
