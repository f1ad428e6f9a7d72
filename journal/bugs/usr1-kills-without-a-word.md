# SIGUSR1 kills a validator, and its log says nothing

- Ids: `usr1-kills-without-a-word`
- Status: fixed in 0.8.0
- Found by: a model tester, on 0.7.0
- Test: `./tollgate test release` sends it to a network's only validator, and then pays

**Seen.** A rule for rotating logs would have stopped all validators in one night.

**Cause.** Nothing handled the signal.

**Fix.** The launcher ignores it, and so does every process that it starts.
