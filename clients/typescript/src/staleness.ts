// Whether a validator keeps up with the network, by its own word.
import type { Peer } from "./peer.js";
import { ApiError } from "./problem.js";

/** More than a validator that is current can be behind. */
export const LAG_HEIGHTS_MAX = 200;
const CURRENT_PHASES = ["ready", "filling"];

/**
 * Throws unless the validator says that it has this height. For one that is yet to come, it must
 * say that it keeps up with the network.
 */
export async function demandCurrentOrPast(height: number, peer: Peer, signal: AbortSignal) {
  const status = await (height === Infinity ? peer.lateStatus.get(signal) : peer.status(signal));
  const [phase, own] = [status.get("phase").text(), status.get("height").nat()];
  if (own < height && !(CURRENT_PHASES.includes(phase) && height - own > LAG_HEIGHTS_MAX)) {
    const message = `${peer.base}: it is ${phase} at height ${own}, so it may lack receipts`;
    throw new ApiError("not-ready", message, phase);
  }
}

/** Whether the validator says that it is not current, but is far past this height. */
export async function isStalePast(height: number, peer: Peer, signal: AbortSignal) {
  const status = await peer.lateStatus.get(signal);
  const [phase, own] = [status.get("phase").text(), status.get("height").nat()];
  return !CURRENT_PHASES.includes(phase) && own - height > LAG_HEIGHTS_MAX;
}
