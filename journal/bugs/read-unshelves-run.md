# Asking where a purse's tokens are brought a shelved run back, and made the validator drift

- Ids: none
- Status: fixed
- Found by: a model developer, before any release had it
- Test: [`HoldingsTest`](../../calculus/machine/src/test/java/tollgate/machine/HoldingsTest.java)

Rules 5 keep runs that wait for room on disk, and asking for one takes it off that shelf. The search for a purse's holdings asked, between cuts, so the next cut differed from other validators'.
It now only looks. `RandomProgramsTest` makes such reads between all its cuts.
