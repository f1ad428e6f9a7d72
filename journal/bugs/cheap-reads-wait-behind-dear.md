# A cheap read waits behind a whole crowd of dear ones

- Ids: none
- Status: fixed
- Found by: a model developer
- Test: [`FloodTest.aCheapReadOvertakesACrowdOfDearOnesThatCameTogether`](../../network/api/src/test/java/tollgate/api/http/FloodTest.java)

**How it showed.** Beside 2,000 readers of large pages, or 1,000 dry runs, a balance took 5 to 7 s, though the manual says that cheap reads go first.

**Cause.** A budget's clock jumped to the due time of the turn that it served. Those who came together shared one due time, so once the first was served, every newcomer stood behind all the rest.

**Fix.** The clock moves by each turn's cost over the number that wait, as if all were served at once.

**Cost.** None.
