# A validator called a deployment `unknown` while it was still fetching its receipt

- Ids: none
- Status: fixed, before any release had it
- Found by: a model developer, by reading
- Test: [`LeapsTest.whatWasLeaptOverIsNeverDeniedAndItsCutComesFromOthers`](../../tools/sim/src/test/java/tollgate/sim/stories/LeapsTest.java)

**How it showed.** Asked for the intent of a deployment that it had leapt over, a validator said `unknown`, until the receipt had come. The clients asked another, but a plain reader of the API could take it for a denial.

**Cause.** The search read history directly, and not through the rules that all other questions about history pass.

**Fix.** It passes them too, and says `not-ready`. Once the receipt is there it says `pruned`, until [it has fetched the cut](skipped-cuts-were-never-fetched.md).
