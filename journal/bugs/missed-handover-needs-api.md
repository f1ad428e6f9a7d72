# A validator that misses a handover hangs unless it can reach its peers' APIs

- Ids: N54
- Status: fixed
- Found by: a model developer, by reading
- Test: [`MissedHandoverTest`](../../tools/cli/src/test/java/tollgate/cli/network/MissedHandoverTest.java)

**How it showed.** By design: links join only one epoch, so the handover came over HTTP. Behind a firewall, or with a private authority, it never came.

**Fix.** A validator that refuses a hello looks whether a present member signed it in one of the last 16 epochs. If so it sends that epoch's handover before it hangs up.
The caller keeps a refused connection open for one frame, and verifies that like any other handover. Release 0.4.0 hangs up at once, as before.

**Cost.** A refused hello may cost 16 signature checks, within the strangers' allowance.
