# A change of committee stops receipts for over 2 s in a large network

- Ids: N22
- Status: open
- Found by: a model developer, on real validators
- Test: none yet
- Exposed: large or busy networks, at a change of committee
- Meanwhile: change the committee at a quiet time; clients retry by themselves

**How it shows.** Silences of 3.6 and 4.2 s on 300 validators with about a core each, and of 1.8 to 3.1 s on 13. A model tester later saw at most 1.2 s on 4 to 13, and this release gave 0.9 to 1.8 s on 8 and 13 under a light load.

**Cause.** Not confirmed. A handover is a restart inside the process: it saves the state, closes the API, and opens the ledger with empty caches. Links come up before consensus takes frames. An epoch's first cut [went through relays](first-cut-relayed.md), and no longer does. Checking all keys again was a wrong guess: the cache of 0fc48bb9 gained nothing.

**Next.** Compare the times of "epoch … ended", "ready in view" and "voting to skip term 0" in a large network's logs. Then start the links after consensus.
The simulator charges nothing for opening a ledger, so it does not show the pause.
