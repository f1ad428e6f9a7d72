package tollgate.machine;

import tollgate.codec.Hash;

/**
 * The id of a deployment that was judged long before its window closes. It is kept, so that no copy
 * is judged again, and its payer has a deposit held for as long.
 *
 * @param untilMs the last time at which a copy could be judged
 * @param tokens 0 for a mark that another id's deposit pays for. It takes no room, and has no
 *     receipt
 */
public record KeptId(Hash id, long untilMs, Hash payer, long tokens) {
  public static final long UNITS = 1;
}
