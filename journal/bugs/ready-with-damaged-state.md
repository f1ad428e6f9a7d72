# A validator says `ready` with damaged state, and after a fetch never looks

- Ids: `storage/scrub-abandoned-after-fetch`, B, N25
- Status: fixed
- Found by: a model tester
- Test: [`StateOnDiskTest.aSlowDiskIsNotCalledReadyWithDamageInItWhetherItReplaysOrFetches`](../../tools/sim/src/test/java/tollgate/sim/stories/StateOnDiskTest.java)

**How it showed.** One flipped bit lay behind `ready` for 15 to 25 s, and for good after an outage that ended in a fetch of changes.

**Cause.** Readiness did not wait for the scrub. A fetch stopped the scrub, and linked the old pages unread.

**Fix.** The state counts as checked once this process has read it all, built it from the genesis, or fetched it whole. That carries over a handover, and ends at damage. Every opening of an unchecked state scrubs it.
Until then `/v1/ready` answers 503, and the status says `filling`. The validator votes and answers meanwhile, since any read checks what it touches. Once it has reached the present, the scrub takes half of a thread and not a tenth.

**Cost.** `ready` comes one read of the state later. Damage that comes after the scrub, or lies in history, still shows only when it is read.
