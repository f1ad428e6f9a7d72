# A browser calls a proxy's redirect a false answer

- Ids: `browser-calls-a-redirect-a-lie`
- Status: fixed in 0.8.0
- Found by: a model tester, on 0.7.0
- Test: [`peer.test.ts`](../../clients/typescript/test/peer.test.ts)

**Seen.** A 308 gave `false-answer`.

**Cause.** A browser hides the status and the body of a redirect that it does not follow.

**Fix.** Any failure with no body is `unreachable`.
