# The status shows a paused validator as up

- Ids: N53
- Status: fixed
- Found by: a model reviewer
- Test: [`MeshTest.aPausedPeerIsFoundSilentThoughItsLinkStays`](../../network/node/src/test/java/tollgate/node/link/MeshTest.java)

**Cause.** A paused process's kernel acknowledges for it, and links had no heartbeat.

**Fix.** A validator pings its peers in turn, ten a second at most, and lists one in `unlinked` if nothing has come for 4 s since. The link stays, and consensus is not told. Earlier releases ignore a ping, and are never called silent.

Up to 1,000 validators, a round of pings is shorter than the idle time after which the kernel probes. So a lost probe, the entry's second complaint, should no longer break a link; that was reasoned, and not tried.
The third, that a host name is cached for 30 s, breaks no promise: a validator that moves dials everyone itself.

**Cost.** Up to 20 small frames a second each way. On 300 validators a paused peer shows within 34 s, and on four within 5 s.
