package tollgate.state;

import java.util.List;
import tollgate.protocol.Checkpoint;
import tollgate.protocol.Receipt;
import tollgate.protocol.ReceiptTree;

/**
 * What one cut came to. An entry with neither a receipt nor a drop is delayed, and gets its receipt
 * in a later cut.
 *
 * @param receipts those of work that ran, in the machine's order, then the refusals in merge order
 * @param hasCarriedWork whether runs or overdue timers are left that only a further cut can take on
 * @param workTicks the work that the machine counted
 */
public record Applied(
    Checkpoint checkpoint,
    List<Receipt> receipts,
    ReceiptTree receiptTree,
    List<Dropped> dropped,
    boolean hasCarriedWork,
    long workTicks,
    QueueLoad queue) {

  /** For rules that do not tell their work. */
  public Applied(
      Checkpoint checkpoint,
      List<Receipt> receipts,
      ReceiptTree receiptTree,
      List<Dropped> dropped,
      boolean hasCarriedWork) {
    this(checkpoint, receipts, receiptTree, dropped, hasCarriedWork, 0, QueueLoad.NONE);
  }

  /** With a checkpoint that shows which rules made it. */
  Applied under(int rules) {
    return new Applied(
        checkpoint.under(rules), receipts, receiptTree, dropped, hasCarriedWork, workTicks, queue);
  }
}
