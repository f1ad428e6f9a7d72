package tollgate.load.flood;

import java.util.Map;

/**
 * What became of a flood. What was offered was sent, held back or skipped.
 *
 * @param heldBack not sent, because its validator took no new connection in time
 * @param skipped not sent, because the generator had fallen a second behind
 * @param atTheDoor for each kind, how many got each answer
 * @param sampleOfAdmitted for each kind, the receipts of some that a door admitted
 */
public record FloodReport(
    long offered,
    long sent,
    long sentBytes,
    long heldBack,
    long skipped,
    Map<String, Map<String, Long>> atTheDoor,
    Map<String, Map<String, Long>> sampleOfAdmitted) {}
