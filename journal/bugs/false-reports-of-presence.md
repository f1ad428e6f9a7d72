# Liars' reports of who is present are believed

- Ids: N32
- Status: open
- Found by: a model developer, in the simulator
- Test: none yet
- Exposed: networks of 12 or more with many liars
- Meanwhile: remove them from the committee

**How it showed.** Twelve liars of 40 held the median wait at 1.2 to 3.1 s, in the simulator of an older release.

**Cause.** `Attendance.onReport` takes any member's word for its region, and the leader draws relays from those named. That is unchanged.

**What was tried.** `BoundsUnderFaultsTest.liarsWhoReportThatOnlyTheyArePresentSlowNoPaymentPastTwoSeconds` has twelve of 40 send such reports and nothing else. It passes, so it does not show the bug. It is one seed and one way of lying, and no proof that none works.
