package tollgate.validator;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tollgate.protocol.CertifiedCheckpoint;
import tollgate.protocol.CertifiedReceipt;
import tollgate.protocol.ReceiptTree;
import tollgate.validator.execution.CheckedBlock;
import tollgate.validator.history.CutRecord;

/** A height that has just been certified, as subscribers see it. */
public record CertifiedCut(
    CutRecord record, List<LaneUse> lanes, ReceiptTree receiptTree, CertifiedCheckpoint certified) {

  /** What one lane put into the cut. Invalid entries are not counted. */
  public record LaneUse(int lane, int blocks, int entries, long bytes) {
    private LaneUse plus(LaneUse more) {
      return new LaneUse(lane, blocks + more.blocks, entries + more.entries, bytes + more.bytes);
    }
  }

  /** The cut's receipt at an index, with its proof. */
  public CertifiedReceipt receipt(int index) {
    return new CertifiedReceipt(record.receipts().get(index), receiptTree.path(index), certified);
  }

  static List<LaneUse> lanesOf(List<CheckedBlock> blocks) {
    int lanes = 0;
    for (CheckedBlock block : blocks) {
      lanes = Math.max(lanes, block.lane() + 1);
    }
    @Nullable LaneUse[] byLane = new LaneUse[lanes];
    for (CheckedBlock block : blocks) {
      LaneUse more = new LaneUse(block.lane(), 1, block.count(), block.bytes());
      LaneUse earlier = byLane[block.lane()];
      byLane[block.lane()] = earlier == null ? more : earlier.plus(more);
    }
    List<LaneUse> uses = new ArrayList<>(Math.min(lanes, blocks.size()));
    for (LaneUse use : byLane) {
      if (use != null) {
        uses.add(use);
      }
    }
    return Collections.unmodifiableList(uses);
  }
}
