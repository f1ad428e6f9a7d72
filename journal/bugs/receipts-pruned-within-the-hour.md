# Receipts can be pruned after 20 minutes

- Ids: K5
- Status: fixed
- Found by: a model, reading the records of 0.6.0
- Test: [`ShelfTest.noAmountOfNewerReceiptsShortensTheHour`](../../network/validator/src/test/java/tollgate/validator/history/ShelfTest.java)

**Seen.** Receipts can be pruned after 20 minutes, once 16 GiB of newer ones have come. A paid flood cuts the hour to 57 minutes. docs/cli.md still says "an hour or more".

**Cause.** `historyCeilingMiB` caps the last hour's receipts. See [network/validator/README.md](../../network/validator/README.md).

**Fix.** The ceiling is gone. `historyCeilingMiB` [is refused](history-ceiling-is-ignored.md).

**Cost.** Past 13,000 deployments a second the hour takes over 16 GiB. A disk that cannot hold it slows admission down.
