# A restored joiner with a slow clock and a stale source got a launch token, and forked history

- Ids: none
- Status: fixed
- Found by: a model tester, on real processes
- Test: [`RunbooksTest.aFollowerThatFormatsItselfIsNeverPresumedNew`](../../tools/cli/src/test/java/tollgate/cli/network/RunbooksTest.java)

**Seen.** Two joiners of four rebooted, were restored from before their first start, and followed a stale source with clocks 47 s slow. With a member that had been paused, they certified a second history.

**Cause.** [An earlier fix](restored-joiner-formats-itself.md) took a follower's readiness as proof that its epoch was the present one, and issued the token then. Against a stale or lying source, that readiness rests on the wall clock alone.

**Fix.** Only an operator's `format` or `--format` issues a token.

**The tester's script** timed out after the fix. By reading, its setup meets the cost below, as it grows from two to four with a founder paused. With `--format` at the joiners' true first start, and not after the restore, it runs, and the restored joiners get no token.

**Not tried.** Demanding new heights for some seconds would stop a stale source, but not one that replays old cuts at their pace.

**Cost.** [Many joiners waited for an absent member](many-joiners-wait-for-an-absent-member.md), until a later fix.
