# A fast clock's announcement of new rules outlived its validator

- Ids: none
- Status: fixed
- Found by: a model tester, by reading
- Test: [`SwitchCertificateTest.aFastClocksAnnouncementCountsNoLongerThanAnyOther`](../../network/validator/src/test/java/tollgate/validator/rules/SwitchCertificateTest.java)

**Cause.** An announcement lasts 30 s by its signer's clock. With a clock an hour fast, a validator that had gone back to the old release still counted for a switch during that hour. It was not run on real validators.

**Fix.** Whoever hears one also drops it 30 s later by its own clock. What a certificate may hold is unchanged, so a liar could still use such an announcement.
