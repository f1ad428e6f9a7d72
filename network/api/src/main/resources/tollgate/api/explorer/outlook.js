// What one validator's links and last certificate say of the whole network.
import { count, el } from "./dom.js";

/** @import { Status } from "./api.js" */

const NAMED_MAX = 12;

/** @param {number} validators */
export function quorumOf(validators) {
  return Math.floor((2 * validators) / 3) + 1;
}

/** @param {Status} status */
export const isFollower = (status) => status.validator < 0;

/**
 * A follower has no links to validators, and repeats what its source says, if it has heard.
 * @param {Status} status
 */
export const knowsWhoIsUp = (status) =>
  !isFollower(status) || status.spares !== undefined || status.unlinked.length > 0;

export const FOLLOWER_CANNOT_TELL =
  "A follower cannot tell which validators are up until its source says.";

/**
 * A line for the top of every page, or nothing while all is well.
 * @param {Status | undefined} status absent if this validator does not answer
 * @param {Status | undefined} before the answer to the poll before
 */
export function warning(status, before) {
  if (!status) return banner("refused", "This validator does not answer, so nothing here is live.");
  const { unlinked, phase, height, ageMs } = status;
  const validators = status.regions.length;
  const spare = validators - unlinked.length - quorumOf(validators);
  const [kind, viewer] = isFollower(status)
    ? ["follower", "its source"]
    : ["validator", "this one"];
  const down = unlinked.length === 0 ? "" : `${named(unlinked)} down, or cut off from ${viewer}. `;
  const since = `The last cut is ${count(height)}, ${count(Math.round(ageMs / 1000))} s ago.`;
  const isCurrent = ["ready", "filling"].includes(phase);
  // Only a source that has lost its quorum shows that it is not the follower that is behind.
  if (isFollower(status) && !isCurrent && spare >= 0) {
    const who = knowsWhoIsUp(status) ? down : `${FOLLOWER_CANNOT_TELL} `;
    return banner("faulted", `This follower is behind, or the network is stalled. ${who}${since}`);
  }
  // One that has just started has neither links nor news, which says nothing of the others.
  const isStuck = phase === "stale" && before?.phase === "stale" && before.height === height;
  if (!isStuck && (spare < 0 || !isCurrent)) {
    const what =
      isCurrent || phase === "stale"
        ? "is cut off or behind, or the network has just stopped"
        : "is not keeping up with the network";
    return banner("faulted", `This ${kind} ${what}. ${down}${since}`);
  }
  if (spare < 0)
    return banner(
      "refused",
      `The network is stalled, as seen from here. ${down}A quorum is ${quorumOf(validators)} of ${validators}. ${since}`,
    );
  if (phase === "stale")
    return banner(
      "refused",
      `The network is stalled, as seen from here. ${down}A quorum is linked, so some are paused or behind. ${since}`,
    );
  if (down === "") return undefined;
  return banner("faulted", down + (spare === 0 ? "No more can go." : `${spare} more can go.`));
}

/** @param {number[]} lanes */
function named(lanes) {
  if (lanes.length === 1) return `Validator ${lanes.join()} is`;
  return lanes.length > NAMED_MAX
    ? `${lanes.length} validators are`
    : `Validators ${lanes.join(", ")} are`;
}

/**
 * @param {string} tone
 * @param {string} text
 */
function banner(tone, text) {
  return el(`p.card.banner.${tone}`, text);
}
