# After a handover, clients with proxy passwords never learn that a payment has expired

- Ids: `clients/no-expiry-behind-proxies-after-handover`
- Status: fixed
- Found by: a model tester, on 0.6.0
- Test: [`HandoverTest`](../../clients/java/src/test/java/tollgate/client/HandoverTest.java), [`testimony.test.ts`](../../clients/typescript/test/testimony.test.ts)

**Steps.** Five validators' public URLs are proxies that want a password. Both clients have it in their own file. While they run, validator 4 is removed. No address changes. Then they submit a payment whose window has closed.

**Expected.** `expired`, as before the handover. All four members say so.

**Seen.** `unknown` in both clients, after all their patience. New payments still run. The manual's advice for `unknown`, which `bidder.ts` and the freight board follow in a loop, is to submit the same one again. So that payment is never settled, and never signed anew.

**Cause** in 0.6.0 (read, and it fits). A handover lists the public URLs, which cannot hold a password. `isSame` in `clients/typescript/src/roster.ts`, and `Peer.holds` in Java, compare whole URLs. So every route that works becomes `moved`, and the `member` routes get 401. `includesAnHonestOne` (`roster.ts:60`, and `Roster.java`) counts only `member`.

**Fix.** Addresses are compared without their passwords. By a route that differs in more, expiry is [proved from the cuts](only-followers-never-say-expired.md), once the public addresses have failed.

**What failed.** The first fix counted a member's word at any of its addresses. `liars.test.ts` forbids that, rightly: strangers who got old addresses could make a sender pay twice.

**Cost.** None for passwords. By other routes, `pruned` and an `invalid` that needs witnesses stay `unknown` until the file is renewed.
