package tollgate.protocol;

import java.util.List;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;

/** The way from one receipt up to a receipts root. */
public record ReceiptPath(List<Step> steps) {
  public static final int STEPS_MAX = 64;

  public record Step(boolean siblingIsLeft, Hash sibling) {}

  public static ReceiptPath decode(Decoder in) {
    return new ReceiptPath(in.list(STEPS_MAX, next -> new Step(next.bool(), next.hash())));
  }

  public Encoder encode(Encoder out) {
    return out.list(steps, (step, next) -> next.bool(step.siblingIsLeft()).hash(step.sibling()));
  }

  public Hash rootAbove(Hash leaf) {
    Hash node = leaf;
    for (Step step : steps) {
      node =
          step.siblingIsLeft()
              ? ReceiptTree.join(step.sibling(), node)
              : ReceiptTree.join(node, step.sibling());
    }
    return node;
  }
}
