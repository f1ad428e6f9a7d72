package tollgate.validator;

import java.util.List;
import tollgate.protocol.CertifiedReceipt;

/**
 * What one validator knows of an id. Having no receipt for it proves nothing.
 *
 * @param receipts the final one and then the newest follow-ups, or else the latest
 * @param isPending whether it is on its way here, and awaits a cut or a certificate
 * @param retainedFromMs the cut time from which this validator has every receipt
 */
public record Trail(List<CertifiedReceipt> receipts, boolean isPending, long retainedFromMs) {}
