# Histories leave out old payments while a follower archive says `not-ready`

- Ids: `clients/follower-archive-not-ready-is-skipped`
- Status: fixed
- Found by: a model tester, on 0.6.0
- Test: [`inquiries.txt`](../../vectors/inquiries.txt), [`InquiryTest`](../../clients/java/src/test/java/tollgate/client/InquiryTest.java), [`inquiry.test.ts`](../../clients/typescript/test/inquiry.test.ts)

**Steps.** Pay a purse three times, let the validators prune, and pay it once more. The archive is a follower, as the manual advises, and the clients name it. Restart it. Read only once it answers again, as `starting` or `catching-up`. libfaketime stands in for two hours.

**Expected.** Four payments, or `not-ready`.

**Seen.** One payment, and no error. In both clients `history` ends with `more: false`, and `events` from `0.0` goes straight to the newest. The archive is up, so this is not the known case of one that is down.

**Cause** in 0.6.0 (read, and it fits). `clients/typescript/src/inquiry.ts:103` and `clients/java/src/main/java/tollgate/client/Inquiry.java:249` wait after `not-ready` or `internal` only for a witness. That was meant to leave out those who have left, but it leaves out followers too. So the fix of `archive-not-ready-is-skipped` covers only voting archives.

**Fix.** A follower that the client names is awaited in any state, even down.

**Cost.** While one is down or not ready, a history's last page takes all of the client's patience, and has `more`. To pass over it, stop naming it.
