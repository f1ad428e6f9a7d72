# A test of the TypeScript client failed now and then on a busy machine

- Ids: none
- Status: fixed
- Found by: a model developer, after a run of CI failed in its `web` part
- Test: [`liars.test.ts`](../../clients/typescript/test/liars.test.ts), "a liar who is ahead puts no hole in the newest page"

**How it showed.** The end of CI's log named only the part. Eleven runs on a loaded machine passed. With the validators and the test paused at random for up to 2.5 s, this test failed once in nine runs.

**Cause.** The test needs the liar to be a witness. If it took over 200 ms, the client asked two others, which were both behind and rightly agreed.

**Fix.** The client now waits for the liar, and the assertion is unchanged. `tools/test` repeats the end of a failed part's output last.

**Not shown:** that this was the test which failed in CI.
