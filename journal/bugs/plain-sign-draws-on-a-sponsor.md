# `sign --key` lets a file draw on a sponsor, if another pays its fuel

- Ids: `commands/K28-plain-sign-draws-on-a-sponsor`, K28
- Status: fixed
- Found by: a model tester, on 0.6.0
- Test: [`SponsoringTest.norIsItDrawnOnInAnotherRole`](../../tools/cli/src/test/java/tollgate/cli/user/SponsoringTest.java), [`bindings.test.ts`](../../clients/typescript/test/bindings.test.ts)

**Steps.** A user asks for a sponsor's signature on a transfer whose `--payer` is the user, and whose `--from` is the sponsor. The sponsor runs `sign --key`, without `--allow-sponsor-draws`.

**Expected.** `sponsor-gives-more`.

**Seen.** It is signed, and takes 90,000 from the sponsor.

**Cause** in 0.6.0 (read, and borne out by the control). tools/cli/src/main/java/tollgate/cli/user/SponsorLimit.java:18 checks only a key that owns the paying purse.

**Fix.** A file's writer chooses the roles, so no role is trusted. `sign --key`, and both libraries' `signedBy` on a deployment that was read from bytes, give only fuel, and the key's share in a joint purse of the first signer's.

**Cost.** A co-signer who puts up their own money, or is the caller, must add `--allow-draws`, or use `fundedBy`. So must [a file's only signer](sponsor-as-the-only-signer.md).
