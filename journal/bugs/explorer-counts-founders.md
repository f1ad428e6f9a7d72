# After a change of committee, the explorer counts the founders

- Ids: `clients6/explorer-counts-founders`
- Status: fixed
- Found by: a model tester
- Test: [`explorer.test.ts`](../../network/api/src/test/browser/explorer.test.ts), "the count follows a change of committee, in an open page too"

**Showed.** With seven founders, one removed and one dead, it said "1 more can go". The network stalled when one did.

**Cause.** It read `validators` of the network file, which are the founders, and read it only once. The later committees' regions are there only in binary.

**Fix.** `GET /v1/status?regions=1` lists the present committee's regions, so each poll has the committee that its numbers refer to. The page no longer reads the network file.

**Left.** For a minute after a handover, the marks of earlier cuts keep their old lane numbers.
