package tollgate.consensus;

import java.util.List;

/** A final cut with its blocks, in the cut's order. Within a lane, that is the order proposed. */
public record FinalCut(Anchor anchor, List<Block> blocks) {
  public Cut cut() {
    return anchor.cut();
  }
}
